package commitlog

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/relay"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const logAddress = "log:1"

// fixture is one log node. Storage node 1 owns the keys below "m", and is
// served by the same rpc.Server; node 2 owns the others.
type fixture struct {
	t      testing.TB
	disk   *vfs.MemFS
	log    *Log
	server *rpc.Server
	client *rpc.Client
	// workerLoops applies from the next start.
	workerLoops []*eventloop.Loop

	logOutput strings.Builder
}

func runWithLog(t *testing.T, body func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, disk: vfs.NewCrashableMem()}
		f.start()
		defer f.stop()
		body(t, f)
	})
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) start() {
	topology := new(wire.Topology).Apply([]wire.Change{
		{Initialize: 1},
		{PutNode: &wire.Node{ID: 1, Address: logAddress}},
		{PutNode: &wire.Node{ID: 2, Address: "other:1"}},
		{Assign: &wire.KeyRange{Replicas: []wire.NodeID{1}}},
		{Split: []byte("m")},
		{Assign: &wire.KeyRange{Begin: []byte("m"), Replicas: []wire.NodeID{2}}},
	})
	host := simnet.New(1).NewHost("log")
	f.server, f.client = rpc.NewServer(host.Listen(logAddress)), rpc.NewClient(host.Dial)
	var err error
	f.log, err = Open(Config{
		ID: 1, FS: f.disk, Directory: "/", Server: f.server, Client: f.client, WorkerLoops: f.workerLoops,
		GetRelayLayout: func() *relay.Layout { return relay.NewLayout(topology, false) },
		GetTopology:    func() *wire.Topology { return topology }, Logger: slog.New(slog.NewTextHandler(&f.logOutput, nil)),
	})
	f.requireNoError(err)
}

func (f *fixture) stop() {
	f.server.Close()
	f.client.Close()
	f.requireNoError(f.log.Close())
}

func (f *fixture) crashAndRestart() {
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.stop()
	f.start()
}

func (f *fixture) appendBatch(sequence uint64, expiry kv.Version, mutations ...kv.Mutation) wire.AppendResponse {
	batch := wire.Batch{ID: wire.BatchID{Sequence: sequence}, Expiry: expiry}
	for i := range mutations {
		batch.Mutations = batch.Mutations.Append(0, &mutations[i])
	}
	payload, err := f.client.Call(f.t.Context(), logAddress, wire.MethodAppend, wire.AppendPushTargets(batch.Append(nil), wire.Bitmap{1 << 1}))
	f.requireNoError(err)
	response, err := wire.DecodeAppendResponse(payload)
	f.requireNoError(err)
	return response
}

func (f *fixture) requireKeys(payload []byte, expected ...string) {
	f.t.Helper()
	decoded, err := wire.DecodeSlices(payload)
	f.requireNoError(err)
	var actual []string
	for _, slice := range decoded {
		f.requireNoError(visitEntries(&wire.Batch{Mutations: slice.Mutations}, func(_ []byte, extent kv.Range) {
			actual = append(actual, string(extent.Begin))
		}))
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("keys %q, expected %q", actual, expected)
	}
}

// requirePulledKeys pulls batches 1 to 3 for the keys in ["b", "m").
func (f *fixture) requirePulledKeys(expected ...string) {
	f.t.Helper()
	request := wire.PullRequest{
		Holder: 1,
		IDs:    []wire.BatchID{{Sequence: 1}, {Sequence: 2}, {Sequence: 3}},
		Spans:  []kv.Range{{Begin: []byte("b"), End: []byte("m")}},
	}
	payload, err := f.client.Call(f.t.Context(), logAddress, wire.MethodPullSlices, request.Encode())
	f.requireNoError(err)
	f.requireKeys(payload, expected...)
}

func setKey(key string) kv.Mutation { return kv.Set([]byte(key), []byte("value")) }

func clearRange(begin, end string) kv.Mutation {
	return kv.ClearRange(kv.Range{Begin: []byte(begin), End: []byte(end)})
}

func TestAcknowledgedBatchesSurvivePowerLoss(t *testing.T) {
	runWithLog(t, func(_ *testing.T, f *fixture) {
		f.appendBatch(1, 10, setKey("a"), setKey("b"), setKey("m"))
		f.appendBatch(2, 10, clearRange("0", "b"), clearRange("1", "z"))
		f.crashAndRestart()
		f.requirePulledKeys("b", "1")
	})
}

func TestSlicesGoToTheOwnersOfTheirKeys(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *fixture) {
		pushed := make(chan []byte, 1)
		f.server.Handle(wire.MethodPushSlices, func(payload []byte, _ rpc.Reply) { pushed <- payload })
		if touched := f.appendBatch(1, 10, setKey("x")).Routing.Touched; touched.Contains(1) || !touched.Contains(2) {
			t.Fatalf("touched nodes %08b, expected only node 2", touched)
		}
		f.appendBatch(2, 10, setKey("x"), setKey("a"), clearRange("b", "z"))
		f.requireKeys(<-pushed, "a", "b")
	})
}

func TestBatchIsKeptUntilTheTrimVersionPassesItsExpiry(t *testing.T) {
	runWithLog(t, func(_ *testing.T, f *fixture) {
		f.appendBatch(1, 10, setKey("b"))
		f.appendBatch(2, 5, setKey("c"))
		f.crashAndRestart()
		f.log.Trim(9)
		f.requirePulledKeys("b", "c")
		f.log.Trim(10)
		f.requirePulledKeys()

		// The recycled file still has batch 2, exactly where batch 3 ends.
		f.appendBatch(3, 20, setKey("d"))
		f.crashAndRestart()
		f.requirePulledKeys("d")
	})
}

func TestCorruptBatchIsNeverServed(t *testing.T) {
	runWithLog(t, func(_ *testing.T, f *fixture) {
		f.appendBatch(1, 10, setKey("b"))
		f.appendBatch(2, 10, setKey("c"))
		f.crashAndRestart() // the batches of an unsealed segment are served from memory
		at, _ := f.log.segments.findBatch(wire.BatchID{Sequence: 1})
		file, err := f.disk.OpenReadWrite(at.segment.path, vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		_, err = file.WriteAt([]byte{0}, at.offset+int64(at.size)-1)
		f.requireNoError(err)
		f.requireNoError(file.Sync())
		f.requirePulledKeys("c")
		f.crashAndRestart()
		f.requirePulledKeys("c")
	})
}

// An empty response would tell storage that the other node has lost the batch.
func TestPullForAnotherNodeIsRefused(t *testing.T) {
	runWithLog(t, func(t *testing.T, f *fixture) {
		request := wire.PullRequest{Holder: 2, IDs: []wire.BatchID{{Sequence: 1}}}
		if _, err := f.client.Call(t.Context(), logAddress, wire.MethodPullSlices, request.Encode()); err == nil {
			t.Error("log node 1 has answered a request for node 2")
		}
	})
}
