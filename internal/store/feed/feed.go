// Package feed implements kv.ChangeFeed on the built-in store.
//
// It reads what storage nodes read: order records from a sequencer, and batches
// from their holders. It takes whole batches, so the range map does not matter to
// it, and readers share the work by dividing the versions among them.
package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// callTimeout is the time after which another node is asked.
const callTimeout = time.Second

// Feed is safe for concurrent use.
type Feed struct {
	// transport has its own connections, so that large replies do not delay commits.
	transport *rpc.Client
	locator   *locator.Locator
	location  wire.Location
	peers     peerhealth.Tracker

	mu sync.Mutex
	// holdsInFlight has the addresses with an unanswered HoldLog call.
	holdsInFlight map[string]bool
	holdCalls     sync.WaitGroup
}

var _ kv.ChangeFeed = (*Feed)(nil)

// New returns a Feed that prefers the nodes near location. It connects on first use, through a sibling of client.
func New(client *rpc.Client, cluster *locator.Locator, location wire.Location) *Feed {
	return &Feed{transport: client.NewSiblingOnPrivateLoop(), locator: cluster, location: location, holdsInFlight: map[string]bool{}}
}

// Close fails the calls in progress.
func (f *Feed) Close() {
	f.transport.Close()
	f.holdCalls.Wait()
}

// HoldChanges implements kv.ChangeFeed. It tells every node, because any can become a voter.
func (f *Feed) HoldChanges(version kv.Version) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, node := range f.locator.GetTopology().Nodes {
		if f.holdsInFlight[node.Address] {
			continue
		}
		f.holdsInFlight[node.Address] = true
		f.holdCalls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
			defer cancel()
			_, _ = wire.HoldLog.Call(ctx, f.transport, node.Address, version) // the caller repeats it
			f.mu.Lock()
			defer f.mu.Unlock()
			delete(f.holdsInFlight, node.Address)
		})
	}
}

// ListBoundaries implements kv.ChangeFeed.
func (f *Feed) ListBoundaries() [][]byte {
	var boundaries [][]byte
	for _, keyRange := range f.locator.GetTopology().Ranges {
		boundaries = append(boundaries, keyRange.Begin)
	}
	return boundaries
}

// ListOrderRecordHeaders implements kv.ChangeFeed.
func (f *Feed) ListOrderRecordHeaders(ctx context.Context, after kv.Version) ([]kv.OrderRecordHeader, error) {
	records, response, err := f.readOrder(ctx, after, math.MaxUint64)
	headers := make([]kv.OrderRecordHeader, len(records))
	for i, record := range records {
		headers[i] = kv.OrderRecordHeader{
			Version: record.Version, WallTime: time.UnixMicro(response.WallTimesMicros[i]), ClockOffset: response.ClockOffsets[i],
		}
		for j := range record.Batches {
			headers[i].CommitCount += countCommits(&record.Batches[j])
		}
	}
	return headers, err
}

func countCommits(batch *wire.OrderedBatch) (commitCount int) {
	for i := 0; i < len(batch.Committed) && len(batch.Holders) > 0; i++ {
		commitCount += bits.OnesCount8(batch.Committed[i])
	}
	return commitCount
}

// ReadChanges implements kv.ChangeFeed.
func (f *Feed) ReadChanges(ctx context.Context, after, until kv.Version, visit func(kv.Version, []kv.Mutation) error) error {
	for after < until {
		records, response, err := f.readOrder(ctx, after, until)
		if err != nil {
			return err
		}
		if len(records) == 0 { // the sequencer that answered is a little behind
			wait.Sleep(ctx, locator.RetryInterval)
			continue
		}
		mode := choosePullMode(time.Since(time.UnixMicro(response.WallTimesMicros[0])))
		if err := f.visitRecords(ctx, records, mode, visit); err != nil {
			return err
		}
		after = records[len(records)-1].Version
	}
	return nil
}

// readOrder asks one voter after another, the leader last. Voters trim at different
// times, so the records are lost only if every voter that answers says so.
func (f *Feed) readOrder(ctx context.Context, after, until kv.Version) ([]wire.OrderRecord, *wire.ReadOrderResponse, error) {
	topology, leader, voters := f.locator.GetTopology(), f.locator.GetLeader(), slices.Clone(f.locator.GetVoters())
	rankVoter := func(address string) int64 {
		distance := wire.SameRegion
		if node := topology.FindNodeByAddress(address); node != nil {
			distance = f.location.GetDistance(node)
		}
		return f.peers.RankPeer(address, distance == wire.OtherRegion, address == leader, distance != wire.SameZone)
	}
	slices.SortStableFunc(voters, func(a, b string) int { return cmp.Compare(rankVoter(a), rankVoter(b)) })
	lastError, lostCount := errors.New("no voter is known"), 0
	for _, address := range voters {
		var response wire.ReadOrderResponse
		err := f.callNode(ctx, address, func(ctx context.Context) (err error) {
			response, err = wire.ReadOrder.Call(ctx, f.transport, address, wire.ReadOrderRequest{After: after, Until: until, GroupID: f.locator.GetGroupID()})
			return err
		})
		switch {
		case err != nil:
			lastError = err
		case response.IsLost:
			lostCount++
		default:
			records, err := wire.DecodeOrderRecords(response.Records)
			if err != nil || len(records) != len(response.WallTimesMicros) || len(records) != len(response.ClockOffsets) {
				return nil, nil, fmt.Errorf("order records from %s: %w", address, wire.ErrMalformed)
			}
			return records, &response, nil
		}
	}
	if lostCount > len(voters)/2 {
		return nil, nil, fmt.Errorf("%w: the sequencer has no order record that follows version %d", kv.ErrHistoryLost, after)
	}
	return nil, nil, fmt.Errorf("%w: reading the order after version %d: %w", kv.ErrUnavailable, after, lastError)
}

// callNode runs call under callTimeout, and records a failure that is the node's.
func (f *Feed) callNode(ctx context.Context, address string, call func(context.Context) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := call(callContext)
	if err == nil {
		f.peers.ForgetFailure(address)
	} else if ctx.Err() == nil {
		f.peers.RecordFailure(address)
	}
	return err
}
