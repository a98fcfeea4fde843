package logreader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// holder is a scripted log node.
type holder struct {
	delay, pacedDelay        time.Duration
	lacksBatches, hasFailure bool
	readyTime                time.Time
	requestedCount           atomic.Int64
}

func (h *holder) handlePull(ctx context.Context, payload []byte) (response []byte, err error) {
	request, err := wire.DecodePullRequest(payload)
	h.requestedCount.Add(int64(len(request.IDs)))
	wait.Sleep(ctx, h.delay)
	if h.hasFailure {
		return nil, errors.New("injected failure")
	}
	for i := 0; i < len(request.IDs) && !h.lacksBatches; i++ {
		response = (&wire.Slice{ID: request.IDs[i]}).Append(response)
	}
	return response, err
}

// startHolders returns a reader in the zone of the first holder, and slices that all holders are listed for.
func startHolders(t *testing.T, sliceCount int, holders ...*holder) (*Reader, []Slice) {
	network, topology := simnet.New(1), &wire.Topology{LastNodeID: wire.NodeID(len(holders))}
	var ids []wire.NodeID
	for index, h := range holders {
		name := fmt.Sprint("log-", index)
		node := wire.Node{ID: wire.NodeID(index + 1), Address: name + ":1", Zone: name}
		topology.Nodes, ids = append(topology.Nodes, node), append(ids, node.ID)
		server := rpc.NewServer(network.NewHost(name).Listen(node.Address))
		t.Cleanup(server.Close)
		server.HandleBlocking(wire.MethodPullSlices, h.handlePull)
		server.HandleBlocking(wire.MethodReplaySlices, func(ctx context.Context, payload []byte) ([]byte, error) {
			if time.Now().Before(h.readyTime) {
				return nil, errors.New("the log is not open")
			}
			wait.Sleep(ctx, h.pacedDelay)
			return h.handlePull(ctx, payload)
		})
	}
	client := rpc.NewClient(network.NewHost("reader").Dial)
	t.Cleanup(client.Close)
	requested, keys := make([]Slice, sliceCount), &spanset.Set{{End: kv.MaxKey}}
	for i := range requested {
		requested[i] = Slice{Batch: &wire.OrderedBatch{ID: wire.BatchID{Sequence: uint64(i)}, Holders: ids}, Keys: keys}
	}
	getTopology := func() *wire.Topology { return topology }
	return New(Config{Client: client, Location: wire.Location{Zone: "log-0"}, GetTopology: getTopology, Holders: &peerhealth.Tracker{}, MinTimeout: 20 * time.Millisecond}), requested
}

func TestPacedPullsUseEveryHolderAndAreNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{{pacedDelay: time.Second}, {pacedDelay: time.Second}, {pacedDelay: time.Second}}
		r, requested := startHolders(t, 6*minSlicesPerPacedPull, holders...)
		if err := r.PullAll(t.Context(), requested); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		for index, h := range holders {
			if count := h.requestedCount.Load(); count != 2*minSlicesPerPacedPull {
				t.Errorf("holder %d served %d slices, expected %d", index, count, 2*minSlicesPerPacedPull)
			}
		}
	})
}

func TestReplayUsesAHolderThatStartsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late := &holder{pacedDelay: time.Second, readyTime: time.Now().Add(time.Second / 2)}
		r, requested := startHolders(t, 20*minSlicesPerPacedPull, late, &holder{pacedDelay: time.Second})
		err := errors.Join(r.PullAll(t.Context(), requested[:1]), r.PullAll(t.Context(), requested[1:]))
		if count := int(late.requestedCount.Load()); err != nil || count < len(requested)/3 {
			t.Errorf("the late holder served %d of %d slices, error %v", count, len(requested), err)
		}
	})
}

func TestSlowHoldersGetFewDuplicatePulls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		holders := []*holder{{delay: time.Second}, {delay: time.Second}, {delay: time.Second}}
		r, requested := startHolders(t, 20, holders...)
		r.Mode = wire.PullUnpaced
		for i := range requested {
			if err := r.PullAll(t.Context(), requested[i:i+1]); err != nil {
				t.Fatal(err)
			}
		}
		var count int64
		for _, h := range holders {
			count += h.requestedCount.Load()
		}
		if expected := int64(len(requested) + 2); count != expected {
			t.Errorf("%d slices were requested, expected %d with the two hedges of the first", count, expected)
		}
	})
}

func TestPullFromASilentHolderIsHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, requested := startHolders(t, 1, &holder{delay: time.Hour}, &holder{delay: time.Hour}, &holder{})
		r.Mode = wire.PullUnpaced
		ctx, cancel := context.WithTimeout(t.Context(), 3*r.config.MinTimeout)
		defer cancel()
		if err := r.PullAll(ctx, requested); err != nil {
			t.Error(err)
		}
	})
}

func TestChangeOfModeTakesEffectAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &holder{pacedDelay: time.Hour}
		r, requested := startHolders(t, 1, h)
		for _, mode := range []wire.PullMode{wire.PullSuspended, wire.PullPaced} {
			r.Mode = mode
			if isRequested := r.Request(&requested[0], time.Now()); isRequested != (mode == wire.PullPaced) {
				t.Fatalf("Request returned %t in mode %d", isRequested, mode)
			}
			r.Send(time.Now(), time.Second)
		}
		r.Mode = wire.PullUnpaced
		ctx, cancel := context.WithTimeout(t.Context(), roundInterval)
		defer cancel()
		if err := r.PullAll(ctx, requested); err != nil {
			t.Errorf("an unpaced reader waited for its paced pull: %v", err)
		}
	})
}

func TestBatchIsLostOnlyIfEveryHolderSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		second              *holder
		isCollected, isLost bool
	}{
		"has it":   {&holder{}, true, false},
		"lacks it": {&holder{lacksBatches: true}, false, true},
		"fails":    {&holder{hasFailure: true}, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, requested := startHolders(t, 1, &holder{lacksBatches: true}, test.second, &holder{lacksBatches: true})
			if err := r.PullAll(t.Context(), requested); (err == nil) != test.isCollected || errors.Is(err, ErrLost) != test.isLost {
				t.Errorf("the second holder %s: error %v", name, err)
			}
		})
	}
}

func TestOnlyCommittedMutationsAreVisited(t *testing.T) {
	s := Slice{Batch: &wire.OrderedBatch{Committed: wire.Bitmap{0b101}}}
	for position, key := range []string{"first", "aborted", "third"} {
		s.Mutations = s.Mutations.Append(position, new(kv.Set([]byte(key), nil)))
	}
	var keys []string
	err := s.VisitCommitted(func(mutation kv.Mutation) error {
		keys = append(keys, string(mutation.Key))
		return nil
	})
	if err != nil || !slices.Equal(keys, []string{"first", "third"}) {
		t.Errorf("visited %q, error %v", keys, err)
	}
}
