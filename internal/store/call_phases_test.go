package store_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/calltrace"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestTraceNamesThePhaseAndTheNodeThatDelayedACall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const replyDelay = 300 * time.Millisecond
		cluster := storetest.Start(t, storetest.Options{NodeCount: 9, GetRoles: func(index int) []wire.Role {
			return []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage}[index/3:][:1]
		}})
		client := cluster.Connect("client", storetest.GetZone(0))
		leader, logNode, nearestReplica := cluster.FindLeader(), cluster.Machines[3], cluster.Machines[6]
		var at kv.ReadVersion
		readFresh := func(ctx context.Context) { _, _, _ = client.GetFresh(ctx, [][]byte{[]byte("key")}) }
		readAtVersion := func(ctx context.Context) { _, _ = client.Get(ctx, at.Version, [][]byte{[]byte("key")}) }
		getVersion := func(ctx context.Context) { _, _ = client.GetReadVersion(ctx) }
		commit := func(mutations ...kv.Mutation) func(context.Context) {
			return func(ctx context.Context) {
				_, _ = client.Commit(ctx, &kv.CommitRequest{ReadVersion: at.Version, Mutations: mutations})
			}
		}
		write := commit(kv.Set([]byte("key"), []byte("value")))
		for _, test := range []struct {
			name          string
			call          func(context.Context)
			slow          *storetest.Machine
			timeout       time.Duration
			expectedPhase calltrace.Phase
		}{
			{"fresh read", readFresh, leader, time.Second, calltrace.Version},
			{"fresh read that times out", readFresh, leader, replyDelay / 10, calltrace.Version},
			{"version", getVersion, leader, time.Second, calltrace.Version},
			{"hedged fresh read", readFresh, nearestReplica, time.Second, calltrace.Read},
			{"hedged read", readAtVersion, nearestReplica, time.Second, calltrace.Read},
			{"write", write, logNode, time.Second, calltrace.Append},
			{"write", write, leader, time.Second, calltrace.Verdict},
			{"write that times out", write, leader, replyDelay / 10, calltrace.Verdict},
			{"commit without mutations", commit(), leader, time.Second, calltrace.Verdict},
		} {
			var slowHost atomic.Value
			cluster.Network.SetLatencyModel(func(packet simnet.Packet) time.Duration {
				if packet.Source == slowHost.Load() && packet.Destination == "client" {
					return replyDelay
				}
				return 50 * time.Microsecond
			})
			time.Sleep(5 * time.Second) // The client stops avoiding the previous slow node.
			writeKey(t, client, "key")
			expectKey(t, client, "key", true)
			at, _ = client.GetReadVersion(t.Context())
			slowHost.Store(test.slow.Host)

			trace, startTime := new(calltrace.Trace), time.Now()
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), calltrace.ContextKey{}, trace), test.timeout)
			test.call(ctx)
			cancel()
			summary, total := trace.Summarize(0, time.Since(startTime)), time.Duration(0)
			if phase, peer := summary.FindMainCause(); phase != test.expectedPhase || peer != test.slow.Address {
				t.Errorf("%s: the cause is %v on %q, expected %v on %q; phases %v",
					test.name, phase, peer, test.expectedPhase, test.slow.Address, summary.Durations)
			}
			for _, duration := range summary.Durations[:calltrace.Other] {
				total += duration
			}
			if total != time.Since(startTime) {
				t.Errorf("%s: the phases %v do not add up to %v", test.name, summary.Durations, time.Since(startTime))
			}
		}

		cluster.Network.SetIsolated(leader.Host, true)
		trace := new(calltrace.Trace)
		readFresh(context.WithValue(t.Context(), calltrace.ContextKey{}, trace))
		summary := trace.Summarize(0, 0)
		if phase, peer := summary.FindMainCause(); phase != calltrace.Version || peer != leader.Address {
			t.Errorf("across a failover, the cause is %v on %q, expected version on the former leader", phase, peer)
		}
	})
}
