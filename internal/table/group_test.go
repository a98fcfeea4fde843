package table

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

// The simulated store takes about 12 ms from a read to its commit's reply.
const (
	simulatedReadDelay   = 3 * time.Millisecond
	simulatedLogDelay    = 5 * time.Millisecond
	simulatedReplyDelay  = 4 * time.Millisecond
	simulatedOneWayDelay = time.Millisecond
)

// simulatedCluster is several API nodes and a store with delays, in fake time.
// The store ignores reservations, as FoundationDB does.
type simulatedCluster struct {
	*kvtest.Model
	senderCount                               int // sendWrites uses nodes[:senderCount].
	nodes                                     []*Service
	requests                                  sync.Map // Body to *WriteRequest.
	requestCount, conflictCount, forwardCount atomic.Int64
	splitCount                                atomic.Int64
	dropsReplies                              atomic.Bool
	extraCommitDelay                          atomic.Int64
	extraForwardDelay                         time.Duration
	commitCounts                              []*commitCounts        // By node.
	failedAddress                             atomic.Pointer[string] // That node's replies are lost.
	isFirstNodeCutOff                         atomic.Bool            // Its reads of items then get no reply.
}

// simulatedNodeStore is one node's connection to the store of a simulatedCluster.
type simulatedNodeStore struct {
	*simulatedCluster
	nodeIndex int
}

func (s simulatedNodeStore) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	if s.nodeIndex == 0 && s.isFirstNodeCutOff.Load() && slices.ContainsFunc(keys, func(key []byte) bool { return key[0] == keyClassOfItems }) {
		<-ctx.Done()
		return nil, kv.ErrUnavailable
	}
	return s.simulatedCluster.Get(ctx, version, keys)
}

func sleepAbout(delay time.Duration) { time.Sleep(delay*3/4 + rand.N(delay/2)) }

func (c *simulatedCluster) Get(ctx context.Context, version kv.Version, keys [][]byte) ([][]byte, error) {
	sleepAbout(simulatedReadDelay)
	return c.Model.Get(ctx, version, keys)
}

func (c *simulatedCluster) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	delay := simulatedLogDelay
	if request.Priority != kv.PriorityCleanup { // A late heartbeat rightly moves a node's queues.
		delay += time.Duration(c.extraCommitDelay.Load())
	}
	sleepAbout(delay)
	defer sleepAbout(simulatedReplyDelay)
	stamp, err := c.Model.Commit(ctx, request)
	if errors.Is(err, kv.ErrConflict) {
		c.conflictCount.Add(1)
	}
	return stamp, err
}

func (c *simulatedCluster) GetCapabilities() kv.Capabilities { return kv.Capabilities{Splitter: c} }

func (c *simulatedCluster) WaitUntilSpread(context.Context, [][]byte) {}

func (c *simulatedCluster) SplitAt(_ context.Context, keys [][]byte) error {
	c.splitCount.Add(int64(len(keys)))
	return nil
}

func (c *simulatedCluster) forward(ctx context.Context, address string, message []byte) ([]byte, error) {
	c.forwardCount.Add(1)
	sleepAbout(simulatedOneWayDelay + c.extraForwardDelay)
	defer sleepAbout(simulatedOneWayDelay + c.extraForwardDelay)
	ownerContext := context.WithoutCancel(ctx)
	if c.isFirstNodeCutOff.Load() { // A sender does not wait for a call that it has cancelled.
		ownerContext = ctx
	}
	reply, err := c.nodes[must(strconv.Atoi(address))].HandleForward(ownerContext, message)
	if failed := c.failedAddress.Load(); failed != nil && *failed == address {
		return nil, io.ErrUnexpectedEOF
	}
	if c.dropsReplies.Load() {
		<-ctx.Done()
	}
	return reply, errors.Join(err, ctx.Err())
}

func (c *simulatedCluster) decodeWrite(_ WriteOperation, body []byte) (*WriteRequest, error) {
	request, _ := c.requests.Load(string(body))
	return request.(*WriteRequest), nil
}

func startSimulatedCluster(t *testing.T, nodeCount int) *simulatedCluster {
	cluster := &simulatedCluster{Model: kvtest.NewModel(), senderCount: nodeCount}
	storePaymentDescriptors(t, cluster)
	for i := range nodeCount {
		cluster.nodes = append(cluster.nodes, NewService(Config{Store: cluster.countCommits(simulatedNodeStore{cluster, i}), PeerAddress: strconv.Itoa(i), Forward: cluster.forward, DecodeWrite: cluster.decodeWrite}))
	}
	var tasks sync.WaitGroup
	for _, node := range cluster.nodes {
		tasks.Go(func() { node.heartbeats.Run(t.Context(), nil, node.config.Logger) })
		tasks.Go(func() { node.peers.ProbePeers(t.Context(), node.config.Logger, node.SendProbe) })
		tasks.Go(func() { node.growBuckets(t.Context()) })
	}
	t.Cleanup(tasks.Wait)
	time.Sleep(3 * time.Second)
	return cluster
}

func (c *simulatedCluster) tryWrite(t *testing.T, node *Service, request *WriteRequest) error {
	_, err := c.tryWriteWithResponse(t, node, request)
	return err
}

func (c *simulatedCluster) tryWriteWithResponse(t *testing.T, node *Service, request *WriteRequest) (WriteResponse, error) {
	request.Body = strconv.AppendInt(nil, c.requestCount.Add(1), 10)
	c.requests.Store(string(request.Body), request)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	return node.Write(ctx, request)
}

func (c *simulatedCluster) sendWrite(t *testing.T, node *Service, request *WriteRequest) (latency time.Duration) {
	start := time.Now()
	if err := c.tryWrite(t, node, request); err != nil && !t.Failed() {
		t.Errorf("write %s: %v", request.Body, err)
	}
	return time.Since(start)
}

// sendWrites sends count writes in an open loop, and returns their sorted latencies.
func (c *simulatedCluster) sendWrites(t *testing.T, count, perSecond int, makeRequest func(i int) *WriteRequest) []time.Duration {
	latencies := make([]time.Duration, count)
	var calls sync.WaitGroup
	for i := range count {
		request := makeRequest(i)
		calls.Go(func() { latencies[i] = c.sendWrite(t, c.nodes[i%c.senderCount], request) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	calls.Wait()
	slices.Sort(latencies)
	t.Logf("%d writes: p50 %v, p99 %v, maximum %v; so far %d conflicts and %d forwards",
		count, latencies[count/2], latencies[count*99/100], latencies[count-1], c.conflictCount.Load(), c.forwardCount.Load())
	return latencies
}

func TestContendedItemsNeitherFailNorLoseUpdates(t *testing.T) {
	for name, chooseAccounts := range map[string]func(i int, random *rand.Rand) []string{
		"one hot item":      func(i int, _ *rand.Rand) []string { return []string{formatID("payer", i), "hot"} },
		"changing hot item": func(i int, _ *rand.Rand) []string { return []string{formatID("payer", i), formatID("hot", i/500)} },
		"fee account and hot merchants": func(i int, random *rand.Rand) []string {
			return []string{formatID("payer", i), formatID("merchant", random.IntN(1+random.IntN(20))), "fees"}
		},
		"transfers among hot items": func(_ int, random *rand.Rand) []string {
			order := random.Perm(5)
			return []string{formatID("hot", order[0]), formatID("hot", order[1])}
		},
		"hot items that often meet": func(_ int, random *rand.Rand) []string {
			order := random.Perm(3)
			return []string{formatID("hot", order[0]), formatID("hot", order[1])}[:1+random.IntN(3)/2]
		},
		"two hot items that rarely meet": func(i int, random *rand.Rand) []string {
			if i%100 == 0 {
				return []string{formatID("hot", 0), formatID("hot", 1)}
			}
			return []string{formatID("payer", i), formatID("hot", random.IntN(2))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startSimulatedCluster(t, 4)
				random, expected := rand.New(rand.NewPCG(1, 2)), map[string]int{}
				latencies := cluster.sendWrites(t, 4000, 2000, func(i int) *WriteRequest {
					request := &WriteRequest{Operation: TransactWriteItems}
					for _, account := range chooseAccounts(i, random) {
						request.Actions = append(request.Actions, makeCredit(account, 1))
						expected[account]++
					}
					return request
				})
				if slowest := slices.Max(latencies); slowest > time.Second {
					t.Errorf("a write starved for %v of simulated time", slowest)
				}
				for account, balance := range expected {
					checkBalance(t, cluster.nodes[0], account, balance)
				}
			})
		})
	}
}

func TestUnrelatedUpdateOfAHotItemDoesNotStarve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 4)
		// This node has never seen the hot item.
		idleNode := cluster.nodes[3]
		cluster.senderCount = 3
		var update sync.WaitGroup
		update.Go(func() {
			time.Sleep(300 * time.Millisecond)
			request := makeSingleWrite(Action{Kind: ActionUpdate, TableName: "accounts", Item: makeItem("account_id", "hot"), Update: compileUpdate("SET note = :0", "x")})
			if latency := cluster.sendWrite(t, idleNode, request); latency > 100*time.Millisecond {
				t.Errorf("the update took %v of simulated time", latency)
			}
		})
		cluster.sendWrites(t, 2000, 2000, func(int) *WriteRequest { return makeSingleWrite(makeCredit("hot", 1)) })
		update.Wait()
		if actual := mustGetItem(t, idleNode, "accounts", makeItem("account_id", "hot")); !actual.Equal(makeItem("account_id", "hot", "balance", 2000, "note", "x")) {
			t.Errorf("the item is %v", actual)
		}
	})
}

func TestUnansweredForwardAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 4)
		cluster.sendWrites(t, 600, 1000, func(i int) *WriteRequest {
			cluster.dropsReplies.Store(i >= 300)
			return makeSingleWrite(makeCredit("hot", 1))
		})
		if count := cluster.forwardCount.Load(); count < 300 {
			t.Errorf("only %d writes were forwarded", count)
		}
		checkBalance(t, cluster.nodes[0], "hot", 600)
	})
}

func TestTimeoutOnTheOwnerDoesNotSplitTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, 12)
		cluster.sendWrites(t, 1500, 300, func(i int) *WriteRequest {
			switch i {
			case 300: // One group takes longer than forwardedCallTimeout.
				cluster.conflictCount.Store(0)
				cluster.extraCommitDelay.Store(int64(3200 * time.Millisecond))
			case 320:
				cluster.extraCommitDelay.Store(int64(80 * time.Millisecond))
			}
			return makeSingleWrite(makeCredit("hot", 1))
		})
		if count := cluster.conflictCount.Load(); count > 0 {
			t.Errorf("%d commits conflicted, expected only the owner's groups", count)
		}
		checkBalance(t, cluster.nodes[0], "hot", 1500)
	})
}

func TestQueueSurvivesAPanic(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		hasPanicked := false
		f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			if !hasPanicked {
				hasPanicked = true
				panic("injected")
			}
			return kvtest.NoFault
		})
		service := NewService(Config{Store: f.faults, router: groupingRouter})
		_, err := service.Write(t.Context(), makeSingleWrite(makeCredit("payer", 1)))
		_ = requireErrorCode(t, err, CodeOutcomeUnknown)
		mustWrite(t, service, makeSingleWrite(makeCredit("payer", 1)))
		checkBalance(t, f.service, "payer", 101)
	})
}

func TestGroupMembersSeeEarlierItemsAndTokens(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f, _ := newModelPaymentFixture(t)
		requests := []*WriteRequest{
			makePayment("a", "payer", "shop", 60),
			makePayment("a", "payer", "shop", 60), // A retry.
			makePayment("a", "payer", "shop", 1),  // The same token for another request.
			makePayment("b", "payer", "shop", 60), // Declined because of the first payment.
			makePayment("c", "payer", "shop", 45), // Declined until the outside credit.
		}
		var headCounts []int
		f.faults.SetCommitHook(func(_ context.Context, commit *kv.CommitRequest) kvtest.Fault {
			if commit.CallCount <= 1 {
				return kvtest.NoFault
			}
			if headCounts == nil { // This aborts the group, so every member is evaluated again.
				mustWrite(t, f.otherNode, makeSingleWrite(makeCredit("payer", 10)))
			}
			heads := slices.DeleteFunc(slices.Clone(commit.Mutations), func(mutation kv.Mutation) bool { return mutation.SkipConflict })
			headCounts = append(headCounts, len(heads))
			return kvtest.NoFault
		})
		outcomes := writeAsGroup(t, Config{Store: f.faults}, absentAccountDeletion, requests)
		for i, expected := range []ErrorCode{"", "", CodeTokenMismatch, CodeTransactionCanceled, ""} {
			if outcome := outcomes[i]; expected != "" {
				_ = requireErrorCode(t, outcome.err, expected)
			} else if outcome.err != nil || outcome.response.IsReplay != (i == 1) {
				t.Errorf("call %d: response %+v, error %v", i, outcome.response, outcome.err)
			}
		}
		checkBalance(t, f.service, "payer", 5)
		checkBalance(t, f.service, "shop", 105)
		if !slices.Equal(headCounts, []int{3, 4}) {
			t.Errorf("the groups wrote %v heads, expected one for each of 3 and then 4 items", headCounts)
		}
	})
}
