package relay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const testPartBytes = 100

// subscriberGroup has subscribers to an order whose records have consecutive versions, and testPartBytes each.
type subscriberGroup struct {
	subscriptions Subscriptions
	lastVersion   kv.Version
	// partCounts has the parts that each subscriber has received.
	partCounts []int
}

func startSubscribers(t *testing.T, lastVersion kv.Version, startVersions ...kv.Version) *subscriberGroup {
	const address = "voter:1"
	host := simnet.New(1).NewHost("voter")
	server, client := rpc.NewServer(host.Listen(address)), rpc.NewClient(host.Dial)
	t.Cleanup(func() { client.Close(); server.Close() })
	replies := make(chan rpc.Reply)
	server.Handle(wire.MethodSubscribeOrder, func(_ []byte, reply rpc.Reply) { replies <- reply })
	g := &subscriberGroup{lastVersion: lastVersion, partCounts: make([]int, len(startVersions))}
	for index, after := range startVersions {
		client.StartStream(address, wire.MethodSubscribeOrder, nil, func([]byte) { g.partCounts[index]++ }, func([]byte, error) {})
		g.subscriptions.Add(wire.SubscribeRequest{After: after}, <-replies)
	}
	return g
}

// serveParts returns once the subscribers have received what one call of Serve has sent.
func (g *subscriberGroup) serveParts(maxPartCount int) (hasBacklog bool) {
	hasBacklog = g.subscriptions.Serve(func(after kv.Version) (Part, error) {
		if after == g.lastVersion {
			return Part{}, nil
		}
		return Part{Records: rpc.NewSharedPayload(make([]byte, testPartBytes)), Version: after + 1}, nil
	}, maxPartCount*testPartBytes)
	time.Sleep(100 * time.Millisecond)
	synctest.Wait()
	return hasBacklog
}

func TestServeStopsAtItsLimitAndPrefersCurrentSubscribers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := startSubscribers(t, 10, 2, 9, 6)
		for turn, expected := range [][]int{{2, 1, 1}, {4, 1, 3}, {7, 1, 4}, {8, 1, 4}} {
			if hasBacklog := group.serveParts(4); !slices.Equal(group.partCounts, expected) || hasBacklog != (turn < 3) {
				t.Errorf("turn %d: parts %v and hasBacklog %t, expected %v", turn, group.partCounts, hasBacklog, expected)
			}
		}
	})
}

// The current subscriber was added last, so only its version can give it the first part.
func TestServeSendsToTheCurrentSubscriberBeforeThoseThatWaitedLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := startSubscribers(t, 10, 2, 6, 9)
		group.serveParts(2)
		if expected := []int{1, 0, 1}; !slices.Equal(group.partCounts, expected) {
			t.Errorf("parts %v, expected %v", group.partCounts, expected)
		}
	})
}

// The new records of each turn would take the whole limit of Serve for the current subscribers alone.
func TestSaturatedVoterServesEverySubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxPartCount, roundCount = 4, 3
		group := startSubscribers(t, 100, 100, 100, 100, 100, 50, 20, 0)
		for round := range roundCount {
			previousCounts := slices.Clone(group.partCounts)
			for range group.partCounts {
				group.lastVersion++
				group.serveParts(maxPartCount)
			}
			for index, count := range group.partCounts {
				if count == previousCounts[index] {
					t.Errorf("round %d: subscriber %d got no part in %d turns", round, index, len(group.partCounts))
				}
			}
		}
	})
}
