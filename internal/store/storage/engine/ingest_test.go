package engine

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// The bottom level has one table around the ingested keys, and each flush has writes on both sides of them.
func TestIngestedFilesReachTheBottomLevelUnchanged(t *testing.T) {
	db, expected := openTestDB(t, vfs.NewMem()), model{}
	writes := slices.Concat(newSets('a', 0, 0, 1), newSets('z', 0, 0, 1))
	db.flushMutations(writes...)
	for begin := 0; begin < 3000; begin += 1000 {
		ingestion := newIngestion(getSpan(begin, begin+1000), newSets('i', 0, begin, begin+1000))
		db.flushMutations(append(writes, ingestion)...)
		expected.apply(append(writes, ingestion)...)
		if !slices.Contains(slices.Collect(maps.Values(readFiles(t, db.config.FS))), string(ingestion.GetFile())) {
			t.Errorf("no table equals the file with the rows from index %d", begin)
		}
	}
	db.expectRows(allKeys, expected)
	if bottomBytes := db.tree.Metrics().Levels[6].TablesSize; bottomBytes < 300_000 {
		t.Errorf("the bottom level has %d bytes, expected all 3,000 rows", bottomBytes)
	}
}

func TestFlushedFileHidesTheOlderRowsOfItsSpan(t *testing.T) {
	db, sets := openTestDB(t, vfs.NewMem()), newSets('i', 0, 3, 6)
	db.flushMutations(newSets('i', 0, 0, 10)...)
	db.flushMutations(newIngestion(getSpan(0, 10), sets))
	db.expectRows(allKeys, model{}.apply(sets...))
}

func TestFullFileFitsInACommit(t *testing.T) {
	for _, test := range []struct{ valueSize, fileBytes int }{
		{0, ingestedFileBytes}, {kv.MaxValueSize, ingestedFileBytes}, {0, largeFileBytes}, {kv.MaxValueSize, largeFileBytes},
	} {
		builder, random, value := NewFileBuilder(), rand.NewChaCha8([32]byte{}), make([]byte, test.valueSize)
		if test.fileBytes == largeFileBytes {
			builder.UseLargeFiles()
		}
		for _, maxBytes := range []int{kv.MaxTransactionSize * 9 / 10, test.fileBytes * 11 / 10} {
			for index := uint32(0); !builder.IsFull(); index++ {
				_, _ = random.Read(value)
				requireNoError(t, builder.AddRow(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, index), random.Uint64()), value))
			}
			ingestion, err := builder.Finish(allKeys)
			if err != nil || ingestion.Size() > maxBytes || ingestion.Size() < test.fileBytes*9/10 {
				t.Errorf("%+v: error %v and size %d, expected at most %d", test, err, ingestion.Size(), maxBytes)
			}
		}
	}
}
