package engine

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestFlushOfAStoppingNodeWritesItsPartsConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := openTestDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
				time.Sleep(time.Second)
			}
			return nil
		})))
		expected := model{}
		for index, expectedDuration := range []time.Duration{3 * time.Second, 2 * time.Second} { // a run, a table and the engine's keys
			mutations := slices.Concat(newSets(kv.AppendClass, index, 0, 10), newSets('i', index, 0, 10))
			startTime := time.Now()
			db.flushMutations(mutations...)
			if time.Since(startTime) != expectedDuration {
				t.Errorf("flush %d took %v, expected %v", index, time.Since(startTime), expectedDuration)
			}
			db.expectRows(allKeys, expected.apply(mutations...))
			db.config.OnFailure(nil) // it ends the context
		}
	})
}

func TestOpenMakesTheStateThatItReturnsDurable(t *testing.T) {
	var losesSyncs atomic.Bool
	disk := vfs.NewCrashableMem()
	db := openTestDB(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if losesSyncs.Load() && operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") {
			return errorfs.ErrInjected
		}
		return nil
	})))
	requireNoError(t, db.Flush(Layer{}, []byte("old")))
	losesSyncs.Store(true)
	if db.Flush(Layer{}, []byte("new")) == nil {
		t.Fatal("a flush succeeded without a sync of the manifest")
	}
	db.close()
	visible, err := openTestDB(t, disk).ReadState()
	requireNoError(t, err)
	durable, err := openTestDB(t, disk.CrashClone(vfs.CrashCloneCfg{})).ReadState()
	if err != nil || string(visible) != "new" || string(durable) != "new" {
		t.Errorf("state %q after the restart, and %q with error %v after a power loss; expected the new one", visible, durable, err)
	}
}
