package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// runBulkScans runs scanCount concurrent scans and returns the count of read messages that they took.
func (f *fixture) runBulkScans(scanCount int, timeout time.Duration) (messageCount int) {
	registry := prometheus.NewRegistry()
	f.client.(*store.Connection).RegisterMetrics(registry)
	countMessages := func() (count int) {
		families, _ := registry.Gather()
		for _, family := range families {
			for _, metric := range family.Metric {
				if len(metric.Label) == 1 && metric.Label[0].GetValue() == "read" {
					count += int(metric.Histogram.GetSampleCount())
				}
			}
		}
		return count
	}
	countBefore, version := countMessages(), f.getVersion()
	var scans sync.WaitGroup
	for range scanCount {
		scans.Go(func() {
			results, err := f.client.GetRanges(f.newContext(timeout), version, []kv.RangeRead{{Range: kv.PrefixRange([]byte("first"))}})
			if err != nil || len(results[0].Rows) != 1 {
				f.t.Errorf("results %v, error %v; expected one row", results, err)
			}
		})
	}
	scans.Wait()
	time.Sleep(2 * time.Second) // lets the replies to hedged messages arrive
	return countMessages() - countBefore
}

func TestBulkReadsAreNotHedgedWhileTheirNodeAnswers(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.runBulkScans(1, time.Second) // opens the connection
		f.Network.SetDelay(clientHost, 20*time.Millisecond)
		start := time.Now()
		if count := f.runBulkScans(600, 5*time.Second); count != 600 {
			t.Errorf("600 scans took %d messages", count)
		}
		if duration := time.Since(start) - 2*time.Second; duration < 500*time.Millisecond {
			t.Errorf("the scans took %v, so they did not wait for a window", duration)
		}
	})
}

func TestHedgesOfASlowStoreStayWithinTheirBudget(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.Network.SetDelay(clientHost, 60*time.Millisecond)
		if count := f.runBulkScans(300, 5*time.Second); count > 450 {
			t.Errorf("300 scans took %d messages", count)
		}
	})
}

func TestBulkReadsLeaveASilentNode(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for _, machine := range f.Machines {
			f.Network.Block(machine.Name, clientHost)
			f.runBulkScans(100, 500*time.Millisecond)
			f.Network.Heal()
		}
	})
}
