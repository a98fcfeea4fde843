package engine

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/storage/writebuffer"
)

func applyChanges(rows *Rows, stale model, since kv.Version, byteLimit int) error {
	for span := allKeys; !span.IsEmpty(); {
		var writes []kv.Mutation
		cleared, end, err := rows.VisitChanges(span, since, byteLimit, func(write writebuffer.Write) {
			if write.IsClear {
				writes = append(writes, kv.Clear(bytes.Clone(write.Key)))
			} else {
				writes = append(writes, kv.Set(bytes.Clone(write.Key), bytes.Clone(write.Value)))
			}
		})
		if err != nil {
			return err
		}
		for _, keys := range cleared {
			stale.apply(kv.ClearRange(keys))
		}
		stale.apply(writes...)
		span.Begin = end
	}
	return nil
}

func newCompleteLayer(after kv.Version, mutations ...kv.Mutation) Layer {
	layer := newLayer(mutations...)
	layer.After, layer.Complete = after, spanset.Set{allKeys}
	return layer
}

func TestChangesMakeTheRowsOfAnyEarlierVersionCurrent(t *testing.T) {
	for seed := range uint64(40) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		db, states := openTestDB(t, fs), []model{{}}
		var unflushed []kv.Mutation
		var flushedVersion kv.Version
		for version := range 80 {
			class, sequence, index := []byte{1, kv.AppendClass, 9}[random.IntN(3)], random.IntN(2), max(0, 10*version-random.IntN(40))
			mutations := newSets(class, sequence, index, index+1+random.IntN(30))
			switch random.IntN(6) {
			case 0:
				mutations = []kv.Mutation{kv.Clear(getKey(class, sequence, index))}
			case 1:
				mutations = []kv.Mutation{kv.ClearRange(kv.Range{Begin: getKey(class, sequence, index/2), End: getKey(class, sequence, index+1)})}
			case 2:
				mutations[0].Value[0] = byte(version)
				mutations = []kv.Mutation{newIngestion(kv.Range{Begin: mutations[0].Key, End: getKey(class, sequence, index+20)}, mutations)}
			default:
				mutations[0].Value[0] = byte(version)
			}
			unflushed, states = append(unflushed, mutations...), append(states, maps.Clone(states[version]).apply(mutations...))
			if random.IntN(8) == 0 {
				requireNoError(t, db.Flush(newCompleteLayer(flushedVersion, unflushed...), []byte("state")))
				unflushed, flushedVersion = nil, kv.Version(version+1)
				if random.IntN(3) == 0 {
					db.close()
					db = openTestDB(t, fs)
				}
			}
		}
		rows := Rows{Layers: [layerCount]Layer{newCompleteLayer(flushedVersion, unflushed...)}, Base: db.AcquireSnapshot()}
		expected := maps.Clone(states[len(states)-1])
		for since, stale := range states {
			requireNoError(t, applyChanges(&rows, stale, kv.Version(since), 1+random.IntN(20000)))
			if !maps.Equal(stale, expected) {
				t.Errorf("seed %d, since %d: %d rows differ from the expected %d", seed, since, len(stale), len(expected))
			}
		}
		rows.Base.Release()
		db.close()
	}
}

type linklessFS struct{ vfs.FS }

func (linklessFS) Link(string, string) error { return syscall.EOPNOTSUPP }

func TestFlushKeepsItsHistoryWithoutHardLinks(t *testing.T) {
	db, sets, changed := openTestDB(t, linklessFS{vfs.NewMem()}), newSets(1, 0, 0, 5), model{}
	requireNoError(t, db.Flush(newCompleteLayer(10, sets...), []byte("state")))
	rows := Rows{Base: db.AcquireSnapshot()}
	defer rows.Base.Release()
	requireNoError(t, applyChanges(&rows, changed, 10, 1<<20))
	if expected := (model{}).apply(sets...); !maps.Equal(changed, expected) {
		t.Errorf("the history has %d rows, expected %d", len(changed), len(expected))
	}
}

func TestChangesBeforeTheHistoryVersionAreRefused(t *testing.T) {
	db := openTestDB(t, vfs.NewMem())
	db.SetHistoryVersion(15)
	for _, after := range []kv.Version{0, 10, 20} {
		requireNoError(t, db.Flush(newCompleteLayer(after, newSets(1, 0, 0, 5)...), []byte("state")))
	}
	rows := Rows{Base: db.AcquireSnapshot()}
	defer rows.Base.Release()
	for since, expected := range map[kv.Version]error{9: ErrNoHistory, 10: nil} {
		if err := applyChanges(&rows, model{}, since, 1<<20); !errors.Is(err, expected) {
			t.Errorf("since %d: error %v, expected %v", since, err, expected)
		}
	}
	if files := listFiles(t, db.config.FS, testDirectory+"/"+historyDirectory, "-"); len(files) != 2 {
		t.Errorf("history files %q, expected those of 2 flushes", files)
	}
}
