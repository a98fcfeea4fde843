package client_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

const partitionPrefix = "partition/"

func (f *fixture) writeThroughAdmin(changesMetadata bool, mutation kv.Mutation) {
	_, err := f.Admin.Commit(f.newContext(5*time.Second), &kv.CommitRequest{
		ReadVersion: f.getVersion(), ChangesMetadata: changesMetadata, Mutations: []kv.Mutation{mutation.WithoutConflict()},
	})
	if err != nil {
		f.t.Fatal(err)
	}
}

// requireFreshRows compares a fresh scan with a plain one at the version that it reports.
func (f *fixture) requireFreshRows(scanned kv.Range, expectedRowCount int) {
	f.t.Helper()
	minVersion, reads := f.getVersion(), []kv.RangeRead{{Range: scanned}}
	actual, at, err := f.client.GetCapabilities().FreshReader.GetFreshRanges(f.newContext(5*time.Second), reads)
	if err != nil || at.Version < minVersion {
		f.t.Fatalf("version %d, error %v; expected at least version %d", at.Version, err, minVersion)
	}
	expected, err := f.Admin.GetRanges(f.newContext(5*time.Second), at.Version, reads)
	if err != nil || len(actual[0].Rows) != expectedRowCount || !reflect.DeepEqual(actual, expected) {
		f.t.Fatalf("result %v, expected %v with %d rows; error %v", actual, expected, expectedRowCount, err)
	}
}

func TestFreshScanSeesEveryKindOfWrite(t *testing.T) {
	key, partition := []byte(partitionPrefix+"a"), kv.PrefixRange([]byte(partitionPrefix))
	shortStampedKey := append([]byte("partiti"), make([]byte, kv.VersionstampSize)...)
	shortStampedKey[7] = 0xFF // the stamp replaces it with 0
	for name, test := range map[string]struct {
		scanned                       kv.Range
		mutation                      kv.Mutation
		rowCountBefore, rowCountAfter int
	}{
		"set":                       {partition, kv.Set([]byte(partitionPrefix+"b"), key), 1, 2},
		"clear":                     {partition, kv.Clear(key), 1, 0},
		"clear of one prefix":       {partition, kv.ClearRange(partition), 1, 0},
		"clear of several prefixes": {partition, kv.ClearRange(kv.PrefixRange([]byte("pa"))), 1, 0},
		"clear across first bytes":  {partition, kv.ClearRange(kv.Range{Begin: []byte("g"), End: []byte("pb")}), 1, 0},
		"stamp after the prefix":    {partition, kv.SetVersionstampedKey([]byte(partitionPrefix+"0123456789"), len(partitionPrefix), key), 1, 2},
		"stamp inside the prefix":   {kv.PrefixRange([]byte("partiti\x00\x00")), kv.SetVersionstampedKey(shortStampedKey, 7, key), 0, 1},
		"scan of several prefixes":  {kv.PrefixRange([]byte("p")), kv.Set([]byte("payment"), key), 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, storetest.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
				f.writeThroughAdmin(false, kv.Set(key, key))
				f.requireFreshRows(test.scanned, test.rowCountBefore)
				f.writeThroughAdmin(false, test.mutation)
				f.requireFreshRows(test.scanned, test.rowCountAfter)
			})
		})
	}
}

func TestFreshScanSeesAWriteOfThePreviousLeader(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6}, func(_ *testing.T, f *fixture) {
		partition := kv.PrefixRange([]byte(partitionPrefix))
		f.requireFreshRows(partition, 0)
		f.requireCommit(f.Admin, partitionPrefix+"a")
		f.leader.Crash()
		f.requireFreshRows(partition, 1)
	})
}

func TestFreshReadIsRepeatedOnlyAfterAWrite(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		const delay = 10 * time.Millisecond
		f.Network.SetDelay(clientHost, delay)
		readKey := func() (isPresent bool, virtualDuration time.Duration) {
			start := time.Now()
			values, _, err := f.client.GetCapabilities().FreshReader.GetFresh(f.newContext(time.Second), [][]byte{[]byte("key")})
			if err != nil {
				t.Fatal(err)
			}
			return values[0] != nil, time.Since(start)
		}
		readKey() // opens the connections
		f.requireCommit(f.Admin, "other key")
		wasPresent, unchangedDuration := readKey()
		f.requireCommit(f.Admin, "key")
		if isPresent, changedDuration := readKey(); wasPresent || !isPresent || changedDuration < unchangedDuration+delay/2 {
			t.Errorf("before the write: present=%t in %v; after it: present=%t in %v", wasPresent, unchangedDuration, isPresent, changedDuration)
		}
	})
}

func TestSnapshotRunsAgainAfterAMetadataChange(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for _, readsKey := range []bool{true, false} {
			ctx := f.newContext(time.Second)
			before, _ := f.client.GetReadVersion(ctx)
			f.writeThroughAdmin(true, kv.Set([]byte("schema"), nil))
			var usedVersion kv.Version
			err := kv.ReadSnapshot(ctx, f.client, func(snapshot *kv.Snapshot) (err error) {
				usedVersion = snapshot.At.MetadataVersion
				if readsKey {
					_, err = snapshot.Get(ctx, [][]byte{[]byte("first")})
				}
				return err
			})
			if err != nil || usedVersion <= before.Version {
				t.Errorf("readsKey=%t: metadata version %d, error %v; expected one above %d", readsKey, usedVersion, err, before.Version)
			}
		}
	})
}

func TestRepeatedReadEndsWithItsCall(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3}, func(t *testing.T, f *fixture) {
		registry := prometheus.NewRegistry()
		f.client.(*store.Connection).RegisterMetrics(registry)
		countMessages := func() (messageCount uint64) {
			families, _ := registry.Gather()
			for _, family := range families {
				for _, metric := range family.GetMetric() {
					messageCount += metric.GetHistogram().GetSampleCount()
				}
			}
			return messageCount
		}
		f.requireCommit(f.Admin, "key")
		for _, machine := range f.Machines[3:] {
			machine.Crash()
		}
		if _, _, err := f.client.GetCapabilities().FreshReader.GetFresh(f.newContext(time.Second), [][]byte{[]byte("key")}); !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("error %v without storage nodes, expected %v", err, kv.ErrUnavailable)
		}
		time.Sleep(30 * time.Second) // the messages in flight fail
		expected := countMessages()
		time.Sleep(30 * time.Second)
		if expected == 0 || countMessages() != expected {
			t.Errorf("the message count rose from %d to %d with no call in progress", expected, countMessages())
		}
	})
}

// The client's newest version has left the storage nodes' history.
func TestFreshReadOfAnIdleClientSucceeds(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		partition := kv.PrefixRange([]byte(partitionPrefix))
		f.requireCommit(f.client, partitionPrefix+"a")
		for _, idleDuration := range []time.Duration{time.Second, kv.TransactionLifetime, 3 * kv.TransactionLifetime} {
			for range idleDuration / time.Second {
				f.requireCommit(f.Admin, "other key")
				time.Sleep(time.Second)
			}
			results, _, err := f.client.GetCapabilities().FreshReader.GetFreshRanges(f.newContext(time.Second), []kv.RangeRead{{Range: partition}})
			if err != nil || len(results[0].Rows) != 1 {
				t.Errorf("after %v: results %v and error %v, expected one row", idleDuration, results, err)
			}
		}
	})
}
