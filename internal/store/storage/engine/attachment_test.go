package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestAttachmentIsStoredWithAFlushAndSurvivesAnExcise(t *testing.T) {
	for _, isSingleTable := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		db := openTestDB(t, disk)
		db.SetSingleTableFlushes(isSingleTable)
		expectDurable := func(expected string) {
			t.Helper()
			reopened := openTestDB(t, disk.CrashClone(vfs.CrashCloneCfg{}))
			if actual, err := reopened.ReadAttachment(); err != nil || string(actual) != expected {
				t.Fatalf("attachment %q and error %v after a power loss, expected %q", actual, err, expected)
			}
		}
		db.SetAttachment([]byte("first"))
		expectDurable("")
		for range 2 {
			db.flushMutations(kv.Set([]byte("key"), nil))
			expectDurable("first")
		}
		requireNoError(t, db.exciseSpan(ownKeys))
		expectDurable("first")
		db.SetAttachment([]byte("second"))
		db.flushMutations()
		expectDurable("second")
	}
}
