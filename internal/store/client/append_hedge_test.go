package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	appendClientCount = 20
	appendValueBytes  = 4 << 10
	// Each client starts a commit every commitInterval, whatever their latency.
	commitInterval = 12 * time.Millisecond
)

// appendFixture is a cluster whose log nodes process the clients' bytes in order, at a fixed rate.
type appendFixture struct {
	*storetest.Cluster
	t       *testing.T
	clients []*store.Connection
	// appendedBytes counts the bytes that the clients have sent to log nodes.
	appendedBytes atomic.Int64
}

// startAppendFixture returns a cluster whose log nodes runCommits keeps busy for busyPercent of the time.
func startAppendFixture(t *testing.T, logNodeCount, busyPercent int) *appendFixture {
	getRoles := func(index int) []wire.Role {
		if index < 3 {
			return []wire.Role{wire.RoleSequencer, wire.RoleStorage}
		}
		return []wire.Role{wire.RoleLog}
	}
	f := &appendFixture{t: t}
	f.Cluster = storetest.Start(t, storetest.Options{NodeCount: 3 + logNodeCount, GetRoles: getRoles, Seed: 1})
	for i := range appendClientCount {
		f.clients = append(f.clients, f.Connect(fmt.Sprint("api-", i), storetest.GetZone(i)))
	}
	bytesPerInterval := 3 * appendValueBytes * appendClientCount / logNodeCount
	timePerByte := commitInterval * time.Duration(busyPercent) / 100 / time.Duration(bytesPerInterval)
	var mutex sync.Mutex
	idleTimes := map[string]time.Time{}
	for _, machine := range f.Machines[3:] {
		idleTimes[machine.Name] = time.Now()
	}
	f.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		idleTime, isLogNode := idleTimes[packet.Destination]
		if !isLogNode || !strings.HasPrefix(packet.Source, "api-") {
			return time.Millisecond
		}
		f.appendedBytes.Add(int64(packet.ByteCount))
		delay := max(time.Until(idleTime), 0) + time.Duration(packet.ByteCount)*timePerByte
		idleTimes[packet.Destination] = time.Now().Add(delay)
		return time.Millisecond + delay
	})
	return f
}

// runCommits returns the longest latency of the commits that start within duration, and their mean count of appends.
func (f *appendFixture) runCommits(duration time.Duration) (maxLatency time.Duration, copyCount float64) {
	var commits sync.WaitGroup
	var mutex sync.Mutex
	commitCount := int(duration / commitInterval * appendClientCount)
	f.appendedBytes.Store(0)
	for i := range commitCount {
		time.Sleep(commitInterval / appendClientCount)
		commits.Go(func() {
			unique := make([]byte, appendValueBytes) // so that a batch does not compress
			_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(unique)
			startTime := time.Now()
			err := commitValue(f.t.Context(), f.clients[i%appendClientCount], fmt.Append(nil, "key", i), unique)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && !f.t.Failed() {
				f.t.Errorf("commit %d failed: %v", i, err)
			}
			maxLatency = max(maxLatency, time.Since(startTime))
		})
	}
	commits.Wait()
	return maxLatency, float64(f.appendedBytes.Load()) / float64(commitCount*appendValueBytes)
}

func commitValue(ctx context.Context, client kv.Store, key, value []byte) error {
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	version, err := client.GetReadVersion(ctx)
	if err == nil {
		mutations := []kv.Mutation{{Kind: kv.KindSet, Key: key, Value: value}}
		_, err = client.Commit(ctx, &kv.CommitRequest{ReadVersion: version.Version, Mutations: mutations})
	}
	return err
}

// The backlog of a failover delays every append. Hedging them all would overload the log nodes.
func TestFailoverCausesNoAppendHedgeStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startAppendFixture(t, 15, 66)
		f.runCommits(time.Second) // opens the connections
		f.runCommits(time.Second) // lets the hedge delay forget their latency
		f.FindLeader().Crash()
		maxLatency, copyCount := f.runCommits(time.Second)
		t.Logf("the longest commit took %v, and one had %.1f appends on average", maxLatency, copyCount)
		if copyCount > 4.5 {
			t.Errorf("a commit had %.1f appends on average, expected at most 4.5", copyCount)
		}
		if maxLatency > 500*time.Millisecond {
			t.Errorf("a commit took up to %v, expected at most 500ms", maxLatency)
		}
	})
}

func TestAppendHedgeBudgetCoversASilentZone(t *testing.T) {
	// A zone of the second cluster has more log nodes than the budget has hedges.
	for _, logNodeCount := range []int{15, 60} {
		synctest.Test(t, func(t *testing.T) {
			f := startAppendFixture(t, logNodeCount, 10)
			f.runCommits(300 * time.Millisecond)
			f.isolateLogNodesOfOneZone()
			maxLatency, _ := f.runCommits(300 * time.Millisecond)
			t.Logf("%d log nodes: the longest commit took %v", logNodeCount, maxLatency)
			if maxLatency > 100*time.Millisecond {
				t.Errorf("%d log nodes: a commit took up to %v, expected at most 100ms", logNodeCount, maxLatency)
			}
		})
	}
}

// With one batch in progress, a client learns of the silent nodes only from that batch.
func TestIdleClientLeavesASilentZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startAppendFixture(t, 60, 10)
		f.runCommits(300 * time.Millisecond)
		f.isolateLogNodesOfOneZone()
		startTime := time.Now()
		err := commitValue(t.Context(), f.clients[0], []byte("key"), nil)
		if latency := time.Since(startTime); err != nil || latency > 100*time.Millisecond {
			t.Errorf("the commit took %v with error %v, expected at most 100ms", latency, err)
		}
	})
}

func (f *appendFixture) isolateLogNodesOfOneZone() {
	for i := 3; i < len(f.Machines); i += 3 {
		f.Network.SetIsolated(f.Machines[i].Name, true)
	}
}
