package capture

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// blockingStore answers no read of a snapshot's page while isBlocked is set, as if the range had no live replica.
type blockingStore struct {
	kv.Store
	isBlocked atomic.Bool
}

func (s *blockingStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	if reads[0].ByteLimit == pageBytes && s.isBlocked.Load() {
		<-ctx.Done()
		return nil, kv.ErrUnavailable
	}
	return s.Store.GetRanges(ctx, version, reads)
}

func TestSnapshotWhoseReadIsUnansweredIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const runDuration = 45 * time.Second
		store := &blockingStore{Store: kvtest.NewModel()}
		err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.Write(kv.Set(keys.ItemPrefix(1), []byte("value")))
			return jobs.Add(transaction, keys.SnapshotJobPrefix(), snapshotPart{ChainID: "chain", Remaining: kv.Range{End: kv.MaxKey}})
		})
		if err != nil {
			t.Fatal(err)
		}
		runner := NewRunner(Config{Store: store, Feed: singleReplicaFeed{}, Location: blob.NewDirectory(vfs.NewMem(), "/backup"), Logger: slog.New(slog.DiscardHandler)})
		if err := archive.InitializeLocation(t.Context(), runner.config.Location); err != nil {
			t.Fatal(err)
		}
		if err := archive.WriteCheckpoint(t.Context(), runner.config.Location, archive.Checkpoint{Chain: archive.Chain{ID: "chain"}}); err != nil {
			t.Fatal(err)
		}
		for _, isBlocked := range []bool{true, false} {
			store.isBlocked.Store(isBlocked)
			ctx, cancel := context.WithTimeout(t.Context(), runDuration)
			runner.snapshots.Run(ctx)
			cancel()
			at, err := store.GetReadVersion(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			// The model's versions count commits, where the store's count microseconds.
			status := Status{State: State{Copying: &copyProgress{}}, version: at.Version + kv.Version(runDuration.Microseconds())}
			if problem, err := status.findStalledSnapshot(t.Context(), store); err != nil || strings.Contains(problem.Message, "no progress") != isBlocked {
				t.Errorf("isBlocked is %v, but the problem is %q with the error %v", isBlocked, problem.Message, err)
			}
		}
		if files, err := jobs.ListResults[archive.File](t.Context(), store, keys.SnapshotFilePrefix()); err != nil || len(files) != 1 {
			t.Errorf("the snapshot has the files %v, with the error %v; expected one", files, err)
		}
	})
}
