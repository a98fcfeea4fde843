package storage

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/pacing"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Nodes 1, 2 and 6 run storage. The others are scripted sequencers that also hold every batch.
const (
	localFollower  wire.NodeID = 3
	remoteFollower wire.NodeID = 4
	leaderID       wire.NodeID = 5
)

var allKeys = kv.Range{End: kv.MaxKey}

// harness runs real storage nodes against a scripted commit order.
type harness struct {
	t       *testing.T
	network *simnet.Network
	client  *rpc.Client

	mu              sync.Mutex
	topology        *wire.Topology
	version         kv.Version
	trimVersion     kv.Version
	recoveryVersion kv.Version
	records         []wire.OrderRecord
	batches         map[wire.BatchID]wire.Mutations
	streams         map[*rpc.Reply]bool
	subscriptions   []wire.NodeID
	// stalePosition, if not nil, is what the sequencers report as their position.
	stalePosition atomic.Pointer[wire.OrderPosition]
}

func getHostName(id wire.NodeID) string { return fmt.Sprintf("node-%d", id) }
func getAddress(id wire.NodeID) string  { return getHostName(id) + ":1" }

func getZone(id wire.NodeID) string {
	if id == remoteFollower {
		return "remote"
	}
	return "local"
}

// runScenario runs scenario in a synctest bubble, with node 1 as the only replica of all keys.
func runScenario(t *testing.T, scenario func(h *harness, first *testNode)) {
	synctest.Test(t, func(t *testing.T) {
		h := &harness{t: t, network: simnet.New(1), topology: &wire.Topology{}, batches: map[wire.BatchID]wire.Mutations{}, streams: map[*rpc.Reply]bool{}}
		h.client = rpc.NewClient(h.network.NewHost("client").Dial)
		t.Cleanup(h.client.Close)
		genesis := []wire.Change{{Initialize: 1}}
		for id := wire.NodeID(1); id <= leaderID; id++ {
			genesis = append(genesis, wire.Change{PutNode: &wire.Node{ID: id, Name: getHostName(id), Address: getAddress(id), Zone: getZone(id)}})
			if id >= localFollower {
				h.startSequencer(id)
			}
		}
		h.changeTopology(append(genesis, newAssignChange("", []wire.NodeID{1}))...)
		scenario(h, h.startNode(1, vfs.NewCrashableMem()))
	})
}

func newAssignChange(begin string, replicas []wire.NodeID, learners ...wire.NodeID) wire.Change {
	return wire.Change{Assign: &wire.KeyRange{Begin: []byte(begin), Replicas: replicas, Learners: learners}}
}

func (h *harness) startSequencer(id wire.NodeID) {
	server := rpc.NewServer(h.network.NewHost(getHostName(id)).Listen(getAddress(id)))
	h.t.Cleanup(server.Close)
	wire.DescribeNode.Handle(server, func(context.Context, struct{}) (wire.NodeDescription, error) {
		return wire.NodeDescription{HasJoined: true, Sequencers: []string{getAddress(id)}}, nil
	})
	wire.GetOrderPosition.Handle(server, func(context.Context, struct{}) (wire.OrderPosition, error) { return h.getPosition(), nil })
	wire.WatchTopology.Handle(server, func(ctx context.Context, request wire.WatchRequest) (wire.WatchResponse, error) {
		if request.Epoch > 0 {
			wait.Sleep(ctx, 50*time.Millisecond)
		}
		voters := []wire.Voter{{Address: getAddress(leaderID)}, {Address: getAddress(remoteFollower)}, {Address: getAddress(localFollower)}}
		return wire.WatchResponse{Topology: h.getPosition().Topology, Term: 1, Leader: getAddress(leaderID), Voters: voters}, nil
	})
	server.Handle(wire.MethodSubscribeOrder, func(payload []byte, reply rpc.Reply) { h.handleSubscribe(id, payload, &reply) })
	server.Handle(wire.MethodPullSlices, h.handlePull)
	server.Handle(wire.MethodReplaySlices, h.handlePull)
}

func (h *harness) getPosition() wire.OrderPosition {
	if stale := h.stalePosition.Load(); stale != nil {
		return *stale
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return wire.OrderPosition{Version: h.version, Topology: h.topology, TrimVersion: h.trimVersion, RecoveryVersion: h.recoveryVersion}
}

func (h *harness) handleSubscribe(id wire.NodeID, payload []byte, reply *rpc.Reply) {
	request, _ := wire.DecodeSubscribeRequest(payload)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.subscriptions = append(h.subscriptions, id)
	if request.After < h.trimVersion {
		reply.Send(wire.SubscribeEnd{IsTrimmed: true}.Encode())
		return
	}
	for _, record := range h.records {
		if record.Version > request.After {
			reply.SendPartial(record.Append(nil))
		}
	}
	h.streams[reply] = true
}

func (h *harness) handlePull(payload []byte, reply rpc.Reply) {
	request, _ := wire.DecodePullRequest(payload)
	h.mu.Lock()
	defer h.mu.Unlock()
	var response []byte
	for _, id := range request.IDs {
		if mutations, isFound := h.batches[id]; isFound && len(response) < wire.MaxPullBytes {
			response = (&wire.Slice{ID: id, Mutations: mutations}).Append(response)
		}
	}
	reply.Send(response)
}

// appendRecord commits record one step after the last, with its batch at the same version.
func (h *harness) appendRecord(record wire.OrderRecord, mutations wire.Mutations) kv.Version {
	h.mu.Lock()
	defer h.mu.Unlock()
	record.PreviousVersion, record.Version = h.version, h.version+wire.VersionsIn(stepInterval)
	for i := range record.Batches {
		record.Batches[i].Version, h.batches[record.Batches[i].ID] = record.Version, mutations
	}
	h.version, h.topology, h.records = record.Version, h.topology.Apply(record.Changes), append(h.records, record)
	for stream := range h.streams {
		stream.SendPartial(record.Append(nil))
	}
	return h.version
}

// newBatch returns a batch for all storage nodes whose transactions 0 and 2 commit.
func (h *harness) newBatch() wire.OrderedBatch {
	position := h.getPosition()
	return wire.OrderedBatch{
		ID: wire.BatchID{Client: 1, Sequence: uint64(position.Version)}, Holders: []wire.NodeID{localFollower, remoteFollower},
		Routing: wire.Routing{Epoch: position.Topology.Epoch, Touched: wire.Bitmap{0b11000110, 0b11}}, Committed: wire.Bitmap{0b101},
	}
}

func (h *harness) orderBatch(batch wire.OrderedBatch, mutations wire.Mutations) kv.Version {
	return h.appendRecord(wire.OrderRecord{Batches: []wire.OrderedBatch{batch}}, mutations)
}

// commitMutations commits one transaction, whose slices are not pushed.
func (h *harness) commitMutations(mutations ...kv.Mutation) kv.Version {
	return h.orderBatch(h.newBatch(), encodeMutations(mutations...))
}

func (h *harness) pushSlice(id wire.NodeID, slice wire.Slice) {
	slice.Recipient = id
	_, err := h.client.Call(h.t.Context(), getAddress(id), wire.MethodPushSlices, slice.Append(nil))
	requireNoError(h.t, err)
}

func (h *harness) changeTopology(changes ...wire.Change) kv.Version {
	return h.appendRecord(wire.OrderRecord{Changes: changes}, nil)
}

func (h *harness) trimLog() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.trimVersion, h.records = h.version, nil
	clear(h.batches)
}

// runIdleTicks commits empty records for duration, and returns the last version.
func (h *harness) runIdleTicks(duration time.Duration) (version kv.Version) {
	for range max(1, duration/wire.IdleTickInterval) {
		version = h.changeTopology()
		time.Sleep(wire.IdleTickInterval)
	}
	return version
}

// The connections of a testNode keep moving between its own loop and readLoopCount others.
const readLoopCount = 3

type testNode struct {
	*Storage
	h    *harness
	stop func()
}

func (h *harness) startNode(id wire.NodeID, fs vfs.FS) *testNode {
	host := h.network.NewHost(getHostName(id))
	loop, readLoops := eventloop.NewPortable(), rpc.StartPortableBalancedLoops(readLoopCount)
	server, client := rpc.NewServerOnLoops(loop, readLoops, host.Listen(getAddress(id))), rpc.NewClient(host.Dial)
	l := locator.New(client, []string{getAddress(leaderID)})
	s, err := Open(Config{
		ID: id, Zone: getZone(id), FS: fs, Directory: "/storage", CacheBytes: 4 << 20,
		Server: server, Client: client, Locator: l, Pacer: pacing.NewPacer(), Logger: slog.New(slog.DiscardHandler),
	})
	requireNoError(h.t, err)
	s.ObserveReportResponse(wire.ReportResponse{PullMode: wire.PullUnpaced})
	n := &testNode{s, h, sync.OnceFunc(func() {
		server.Close()
		l.Close()
		client.Close()
		err := s.Close()
		readLoops.Close()
		loop.Close()
		requireNoError(h.t, err)
	})}
	h.t.Cleanup(n.stop)
	h.runIdleTicks(100 * time.Millisecond)
	return n
}

// cutPower stops the node and returns its disk without the unsynced writes.
func (n *testNode) cutPower() *vfs.MemFS {
	defer n.stop()
	return n.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func (n *testNode) runRead(operation wire.ReadOperation) wire.ReadResult {
	response, err := n.h.client.Call(n.h.t.Context(), getAddress(n.config.ID), wire.MethodRead, operation.Append(nil))
	requireNoError(n.h.t, err)
	result, _, err := wire.DecodeReadResult(response)
	requireNoError(n.h.t, err)
	return result
}

// expectRows checks a scan of keys, and a point read of each row, against "key=value" strings.
func (n *testNode) expectRows(version kv.Version, keys kv.Range, expected ...string) {
	n.h.t.Helper()
	result := n.runRead(newScan(version, keys, 0, false))
	if actual := formatRows(result.Rows); result.Status != wire.ReadRows || !slices.Equal(actual, expected) {
		n.h.t.Fatalf("node %d at version %d: status %d, rows %q, expected %q", n.config.ID, version, result.Status, actual, expected)
	}
	for _, row := range result.Rows {
		if value := n.runRead(newGet(version, row.Key)).Value; string(value) != string(row.Value) {
			n.h.t.Fatalf("point read of %q returned %q, the scan %q", row.Key, value, row.Value)
		}
	}
}

func (n *testNode) expectStatus(version kv.Version, key string, expected wire.ReadStatus) {
	n.h.t.Helper()
	if actual := n.runRead(newGet(version, []byte(key))).Status; actual != expected {
		n.h.t.Fatalf("node %d, key %q at version %d: status %d, expected %d", n.config.ID, key, version, actual, expected)
	}
}

func formatRows(rows []kv.Row) (formatted []string) {
	for _, row := range rows {
		formatted = append(formatted, string(row.Key)+"="+string(row.Value))
	}
	return formatted
}

// parseSet returns the mutation for a "key=value" string.
func parseSet(row string) kv.Mutation {
	key, value, _ := strings.Cut(row, "=")
	return kv.Set([]byte(key), []byte(value))
}
