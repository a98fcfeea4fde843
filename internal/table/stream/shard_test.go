package stream

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// FindNumberAfter orders the shards of two restores by the times in their ids. On FoundationDB,
// WallTime is the backup's time after both.
func TestLabelAndShardIDsIncludeWallTimeLag(t *testing.T) {
	backupTime, store, table := time.Unix(1_800_000_000, 0), kvtest.NewModel(), &catalog.Table{Name: "orders"}
	runWithLag := func(lag time.Duration, change func(*kv.Transaction) error) *Descriptor {
		var descriptors []*Descriptor
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			transaction.At.WallTime, transaction.At.WallTimeLag = backupTime, lag
			return change(transaction)
		}))
		laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
			descriptors, err = ListDescriptors(t.Context(), transaction, table.Name, nil, 1)
			return err
		}))
		return descriptors[0]
	}
	created := runWithLag(time.Minute, func(transaction *kv.Transaction) error {
		return Enable(t.Context(), transaction, table, 1, catalog.ViewKeysOnly, 1)
	})
	laminatest.RequireEqual(t, "the stream's label", created.FormatLabel(), "2027-01-15T08:01:00.000")
	for index, test := range []struct {
		lag        time.Duration
		expectedID string
	}{
		{time.Hour, "shardId-00000001800003600000-00000003"},
		{0, "shardId-00000001800003600000-00000005"}, // The time in an id never falls.
	} {
		split := runWithLag(test.lag, func(transaction *kv.Transaction) error {
			return Split(t.Context(), transaction, table, []uint16{uint16(index + 1)})
		})
		laminatest.RequireEqual(t, "the newest shard's id", split.NewestShard.FormatID(), test.expectedID)
	}
}
