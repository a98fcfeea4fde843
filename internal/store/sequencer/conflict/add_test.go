package conflict

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newAddTransaction(key []byte, readVersion kv.Version, add kv.Add) *wire.Transaction {
	transaction := &wire.Transaction{ReadVersion: readVersion, Reads: wire.Conflicts{}.Append(key, nil), Adds: []kv.Add{add}}
	if add.IsWrite() {
		transaction.Writes = transaction.Reads
	}
	return transaction
}

func newAdd(fields ...kv.Field) kv.Add { return kv.Add{Fields: kv.EncodeFields(fields...)} }

func TestAddConflictsOnceItsStateIsDropped(t *testing.T) {
	const constantSize = kv.MaxFieldsSize / 2
	const keysPerSegment = maxAddSegmentBytes / constantSize
	table, add := NewTable(1, ampleBytes), newAdd(kvtest.NewConstant("a", strings.Repeat("x", constantSize)))
	for key := range keysPerSegment * 5 / 2 {
		decideTransaction(table, newAddTransaction(encodeKey(key), 1, add), 2)
	}
	for segment, expected := range []Verdict{Conflicted, Committed, Committed} {
		test := newAddTransaction(encodeKey(segment*keysPerSegment), 1, newAdd(kvtest.NewCounter("b", 0, 10)))
		if actual, _ := decideTransaction(table, test, 3); actual != expected {
			t.Errorf("segment %d: verdict %d, expected %d", segment, actual, expected)
		}
	}
}

// Each edit is at the version 10 plus its index. A state keeps the last edit, and the two newest others.
func TestAddConflictsIfItsCorrectionNeedsADroppedField(t *testing.T) {
	for _, paths := range []string{"dcba", "abcd", "bdac"} {
		table, key, text := NewTable(1, ampleBytes), encodeKey(1), strings.Repeat("x", kv.MaxCarriedSize*2/5)
		for i, path := range paths {
			edit := newAddTransaction(key, 1, newAdd(kvtest.NewConstant(string(path), text)))
			if verdict, _ := decideTransaction(table, edit, kv.Version(10+i)); verdict != Committed {
				t.Fatalf("paths %s: the edit of %c has the verdict %d", paths, path, verdict)
			}
		}
		for readVersion, expected := range map[kv.Version]Verdict{9: Conflicted, 10: Committed} {
			test := newAddTransaction(key, readVersion, newAdd(kvtest.NewCounter("e", 0, 10)))
			if actual, _ := decideTransaction(table, test, 20); actual != expected {
				t.Errorf("paths %s, read version %d: verdict %d, expected %d", paths, readVersion, actual, expected)
			}
		}
	}
}

// The fields of the key far exceed kv.MaxCarriedSize, and several adds may share a version.
func TestAddCommitsIfTheWritesAfterItsReadFitInAState(t *testing.T) {
	const stepCount, pathCount = 20_000, 60
	random, table, key, m := rand.New(rand.NewPCG(1, 2)), NewTable(1, ampleBytes), encodeKey(0), model{}
	version, sizesByVersion, verdictCounts := kv.Version(100), map[kv.Version]int{}, map[Verdict]int{}
	for step := range stepCount {
		version += kv.Version(random.IntN(3) / 2)
		path := string(rune('0' + random.IntN(pathCount)))
		field := kvtest.NewConstant(path, strings.Repeat(string(rune('a'+step%26)), 1+random.IntN(1<<random.IntN(10))))
		add, readVersion, unseenSize := newAdd(field), version-1-kv.Version(random.IntN(8)), 0
		for unseenVersion := readVersion + 1; unseenVersion <= version; unseenVersion++ {
			unseenSize += sizesByVersion[unseenVersion]
		}
		added, expected, _ := kvtest.ResolveAdd(&add, m.listUnseenWrites(0, readVersion))
		verdict, _ := decideTransaction(table, newAddTransaction(key, readVersion, add), version)
		verdictCounts[verdict]++
		if verdict != Committed {
			if unseenSize <= kv.MaxCarriedSize {
				t.Fatalf("step %d: verdict %d, but only %d bytes were written after the read", step, verdict, unseenSize)
			}
			continue
		}
		if actual := wire.Corrections(table.AppendCorrections(nil, 0)).Find(0, 1); !bytes.Equal(actual, expected) {
			t.Fatalf("step %d: correction %q, expected %q", step, actual, expected)
		}
		m[0] = append(m[0], modelWrite{version, added})
		sizesByVersion[version] += writtenHeaderSize + len(field.Path) + len(field.Constant)
	}
	if min(verdictCounts[Committed], verdictCounts[Conflicted]) < 100 {
		t.Errorf("verdict counts %v, expected at least 100 commits and 100 conflicts", verdictCounts)
	}
}

func TestAddDoesNotContinueTheStateOfACollidingKey(t *testing.T) {
	const sharedHash = 1
	table, add := NewTable(1, ampleBytes), newAdd(kvtest.NewCounter("a", 1, 100))
	for key, expected := range []Verdict{Committed, Conflicted} {
		prepared := Seed(1).PrepareTransactions([]wire.Transaction{*newAddTransaction(encodeKey(key), 1, add)})[0]
		prepared.readHashes[0], prepared.writeHashes[0], prepared.adds[0].hash = sharedHash, sharedHash, sharedHash
		if actual, _ := table.Decide(&prepared, 2); actual != expected {
			t.Errorf("key %d: verdict %d, expected %d", key, actual, expected)
		}
	}
}
