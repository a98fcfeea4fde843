package capture

import (
	"context"
	"log/slog"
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

// slowStore takes a second for each page of a snapshot.
type slowStore struct{ kv.Store }

func (s slowStore) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	if reads[0].ByteLimit == pageBytes {
		time.Sleep(time.Second)
	}
	return s.Store.GetRanges(ctx, version, reads)
}

// singleReplicaFeed confirms every page.
type singleReplicaFeed struct{ kv.ChangeFeed }

func (singleReplicaFeed) ConfirmRows(context.Context, kv.Version, kv.Range, []kv.Row) error {
	return nil
}

func TestSlowSnapshotSavesItsProgressEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := slowStore{kvtest.NewModel()}
		err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			for index := range 100 {
				transaction.Write(kv.Set(keys.AppendOrdinals(keys.ItemPrefix(1), index), make([]byte, pageBytes/4)))
			}
			return jobs.Add(transaction, keys.SnapshotJobPrefix(), snapshotPart{ChainID: "chain", IsUrgent: true, Remaining: kv.Range{End: kv.MaxKey}})
		})
		if err != nil {
			t.Fatal(err)
		}
		runner := NewRunner(Config{Store: store, Feed: singleReplicaFeed{}, Location: blob.NewDirectory(vfs.NewMem(), "/backup"), Logger: slog.Default()})
		if err := archive.InitializeLocation(t.Context(), runner.config.Location); err != nil {
			t.Fatal(err)
		}
		if err := archive.WriteCheckpoint(t.Context(), runner.config.Location, archive.Checkpoint{Chain: archive.Chain{ID: "chain"}}); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		runner.snapshots.Run(ctx)
		if files, err := jobs.ListResults[archive.File](t.Context(), store, keys.SnapshotFilePrefix()); err != nil || len(files) != 1 {
			t.Errorf("a node that ran for 6 s has saved the files %v, with the error %v; expected one", files, err)
		}
	})
}
