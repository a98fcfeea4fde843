package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

const (
	regionRoundTrip = 30 * time.Millisecond
	regionalHost    = "api"
)

// regionalFixture has three store nodes in each of three regions. Region 0 leads.
type regionalFixture struct {
	*storetest.Cluster
	client        *store.Connection
	wideAreaBytes *atomic.Int64
}

func runInRegion(t *testing.T, region int, run func(*testing.T, *regionalFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &regionalFixture{Cluster: storetest.Start(t, storetest.Options{NodeCount: 9, RegionCount: 3, Seed: 1})}
		f.wideAreaBytes = f.SetRoundTrips(storetest.RoundTrips{regionRoundTrip, regionRoundTrip, regionRoundTrip})
		f.client = f.Connect(regionalHost, f.ChooseZone(region))
		time.Sleep(3 * time.Second)
		if err := writeValue(t.Context(), f.client, "first", nil); err != nil {
			t.Fatal(err)
		}
		run(t, f)
	})
}

func writeValue(ctx context.Context, client kv.Store, key string, value []byte) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return kv.RunTransaction(ctx, client, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Set([]byte(key), value))
		return nil
	})
}

// The client still reaches the leader, which still reaches every voter. Those may have the batch forwarded, which the client cannot see.
func TestBatchInOneRegionDoesNotCommit(t *testing.T) {
	runInRegion(t, 0, func(t *testing.T, f *regionalFixture) {
		at, err := f.client.GetReadVersion(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, machine := range f.Machines {
			if machine.Region != storetest.GetRegion(0) {
				f.Network.Block(regionalHost, machine.Host)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		request := &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{kv.Set([]byte("key"), nil)}}
		if _, err := f.client.Commit(ctx, request); err == nil {
			t.Error("a batch committed with copies in only three zones of one region")
		}
	})
}

func TestValuesCrossEachLinkOnceAndAreReadLocally(t *testing.T) {
	runInRegion(t, 1, func(t *testing.T, f *regionalFixture) {
		const valueCount, valueBytes = 40, 50_000
		source := rand.NewChaCha8([32]byte{})
		checkTransfers := func(action string, expectedCount float64, call func(key string) error) {
			f.wideAreaBytes.Store(0)
			for index := range valueCount {
				if err := call(fmt.Sprint("key-", index)); err != nil {
					t.Fatal(err)
				}
			}
			// The margin covers Raft and the reports.
			if count := float64(f.wideAreaBytes.Load()) / valueCount / valueBytes; count > expectedCount+0.4 {
				t.Errorf("%s sent each value across regions %.2f times, expected %v", action, count, expectedCount)
			}
		}
		checkTransfers("writing", 2, func(key string) error {
			value := make([]byte, valueBytes)
			_, _ = source.Read(value) // never fails
			return writeValue(t.Context(), f.client, key, value)
		})
		f.Network.SetDelay(f.Machines[1].Host, 10*time.Millisecond) // the local replica is slower than usual
		checkTransfers("reading", 0, func(key string) error {
			_, _, err := f.client.GetFresh(t.Context(), [][]byte{[]byte(key)})
			return err
		})
		f.Network.SetIsolated(f.Machines[1].Host, true)
		checkTransfers("reading without the local replica", 1, func(key string) error {
			_, _, err := f.client.GetFresh(t.Context(), [][]byte{[]byte(key)})
			return err
		})
	})
}

func TestIdleClientTakesARecentVersionFromALocalVoter(t *testing.T) {
	runInRegion(t, 2, func(t *testing.T, f *regionalFixture) {
		// getVersion also returns whether the call waited for another region.
		getVersion := func() (kv.Version, bool) {
			startTime := time.Now()
			at, err := f.client.GetRecentReadVersion(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return at.Version, time.Since(startTime) >= regionRoundTrip/2
		}
		time.Sleep(time.Second)
		if _, isRemote := getVersion(); isRemote {
			t.Error("the version came from another region")
		}
		voter := f.Machines[2].Host
		for _, machine := range f.Machines {
			f.Network.Block(machine.Host, voter)
		}
		time.Sleep(100 * time.Millisecond)
		earlier, err := f.Admin.GetReadVersion(t.Context())
		time.Sleep(200 * time.Millisecond)
		if version, _ := getVersion(); err != nil || version < earlier.Version {
			t.Errorf("version %d precedes %d, which is 200 ms old; error %v", version, earlier.Version, err)
		}
	})
}
