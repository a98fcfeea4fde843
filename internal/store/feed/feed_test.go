package feed_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func getVersion(t *testing.T, connection *store.Connection) kv.Version {
	t.Helper()
	at, err := connection.GetReadVersion(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return at.Version
}

func commitMutations(t *testing.T, connection *store.Connection, mutations ...kv.Mutation) {
	t.Helper()
	err := kv.RunTransaction(t.Context(), connection, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Write(mutations...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// readFeed returns the rows that the sets in (after, until] leave.
func readFeed(ctx context.Context, connection *store.Connection, after, until kv.Version) (map[string]string, error) {
	rows := map[string]string{}
	return rows, connection.Feed.ReadChanges(ctx, after, until, func(_ kv.Version, mutations []kv.Mutation) error {
		for _, mutation := range mutations {
			rows[string(mutation.Key)] = string(mutation.Value)
		}
		return nil
	})
}

func checkFeedEqualsStore(t *testing.T, connection *store.Connection, after kv.Version, expectedRowCount int) {
	t.Helper()
	until := getVersion(t, connection)
	results, err := connection.GetRanges(t.Context(), until, []kv.RangeRead{{Range: kv.Range{End: kv.MaxKey}}})
	if err != nil {
		t.Fatal(err)
	}
	expected := map[string]string{}
	for _, row := range results[0].Rows {
		expected[string(row.Key)] = string(row.Value)
	}
	actual, err := readFeed(t.Context(), connection, after, until)
	if err != nil || len(expected) != expectedRowCount || !maps.Equal(actual, expected) {
		t.Fatalf("the feed has %q and error %v; the store has %q, expected %d rows", actual, err, expected, expectedRowCount)
	}
}

func TestFeedHasStampsAndCorrectionsButNoAborts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 3})
		connection, counter := cluster.Admin, []byte("counter")
		start := getVersion(t, connection)
		commitMutations(t, connection, kv.SetVersionstampedKey([]byte("log/0123456789"), 4, []byte("record")))
		readVersion := getVersion(t, connection)
		for i := range 2 {
			mutation := kv.Set(counter, []byte{byte(i)})
			mutation.AddNumber = 1
			request := &kv.CommitRequest{ReadVersion: readVersion, ReadKeys: [][]byte{counter}, Mutations: []kv.Mutation{mutation}}
			request.Adds = []kv.Add{{Fields: kv.EncodeFields(kv.Field{Flags: kv.FieldIsCounter, Counter: kv.Counter{Delta: 5, Max: 100}})}}
			if _, err := connection.Commit(t.Context(), request); err != nil {
				t.Fatal(err)
			}
		}
		aborted := &kv.CommitRequest{ReadVersion: readVersion, ReadKeys: [][]byte{counter}, Mutations: []kv.Mutation{kv.Set([]byte("aborted"), nil)}}
		if _, err := connection.Commit(t.Context(), aborted); !errors.Is(err, kv.ErrConflict) {
			t.Fatalf("the stale commit returned %v, expected a conflict", err)
		}
		cluster.Machines[0].Crash()
		time.Sleep(3 * time.Second)
		checkFeedEqualsStore(t, connection, start, 2)
	})
}

func TestHoldSurvivesRestartAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 1})
		connection := cluster.Admin
		commitMutations(t, connection, kv.Clear([]byte("absent")))
		time.Sleep(time.Second)
		start := getVersion(t, connection)
		connection.Feed.HoldChanges(start)
		for i := range 2 {
			commitMutations(t, connection, kv.Set(fmt.Appendf(nil, "key-%d", i), []byte("value")))
			cluster.Machines[0].Shutdown()
			cluster.Machines[0].Start()
			time.Sleep(wire.MaxHoldAge / 3)
		}
		checkFeedEqualsStore(t, connection, start, 2)

		time.Sleep(wire.MaxHoldAge)
		if _, err := readFeed(t.Context(), connection, start, getVersion(t, connection)); !errors.Is(err, kv.ErrHistoryLost) {
			t.Fatalf("ReadChanges returned %v after the hold's maximum age, expected ErrHistoryLost", err)
		}
	})
}

func TestVersionsStartAboveFirstVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstVersion := wire.VersionsIn(1000 * time.Hour)
		cluster := storetest.Start(t, storetest.Options{NodeCount: 3, FirstVersion: firstVersion})
		start := getVersion(t, cluster.Admin)
		if actual, err := cluster.Admin.GetFirstVersion(t.Context()); err != nil || actual != firstVersion || start <= firstVersion {
			t.Fatalf("first version %d, error %v, read version %d; expected %d and a higher read version", actual, err, start, firstVersion)
		}
		commitMutations(t, cluster.Admin, kv.Set([]byte("key"), []byte("value")))
		for range 20 {
			time.Sleep(wire.ReportInterval)
			if status := cluster.GetStatus(); status.MovingRangeCount > 0 {
				t.Fatalf("placement rebuilds a replica of the new cluster: %+v", status)
			}
		}
		checkFeedEqualsStore(t, cluster.Admin, start, 1)
	})
}
