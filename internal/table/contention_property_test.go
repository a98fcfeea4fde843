package table

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/index"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// This file sends random writes to a few items through several nodes, and compares everything that
// clients see with a serial execution. Each write that applies sets the attribute "writer" of some
// item to its index, so the stream's one shard gives the commit order.

const contendedItemCount, contendedCallCount int = 6, 900

// contendedCall is a write and all answers to it.
type contendedCall struct {
	request *WriteRequest
	// startTime precedes its first attempt, and endTime follows its first answer.
	startTime, endTime time.Time
	outcomes           []writeOutcome
	// position is the number of writes that applied before it, or -1 if it did not apply.
	position int
}

type contendedRun struct {
	propertyRun
	cluster *simulatedCluster
	// exclusivePercents holds, for each item, the share of its actions that are not adds of one shape.
	// pathPercents, which takes precedence, holds the share from generatePathAction.
	exclusivePercents, pathPercents []int
	// avoidsQueues means that most calls are on different paths, and so commit on the node that received them.
	avoidsQueues bool

	// mutex guards the outcomes and end times of calls, and indexScans.
	mutex      sync.Mutex
	calls      []contendedCall
	indexScans map[string][][]item.Item
	// states holds the contended items before each write that applied, and after the last.
	states []map[string]item.Item
}

func (r *contendedRun) generateItem(id, writer int) item.Item {
	return makePathItem(id, writer, 300)
}

// isRarelyInConflict reports whether action only adds to numbers and sets texts, on a condition that reads neither.
func isRarelyInConflict(action Action) bool {
	updateAccesses, _ := action.Update.ListAccesses()
	conditionAccesses, _ := action.Condition.ListAccesses()
	isText := func(access expr.Access) bool {
		return slices.Contains([]string{"note", "label", "writer"}, access.Names[len(access.Names)-1])
	}
	return !action.ReturnOldOnFailure && !slices.ContainsFunc(updateAccesses, func(access expr.Access) bool {
		return access.Kind == expr.AccessRead || (access.Kind == expr.AccessSet && !isText(access))
	}) && !slices.ContainsFunc(conditionAccesses, func(access expr.Access) bool { return access.Kind != expr.AccessExists })
}

// generateContendedAction returns an action on item id. It sets "writer", unless isInTransaction.
func (r *contendedRun) generateContendedAction(id, writer int, isInTransaction bool) Action {
	random, amount := r.random, r.random.IntN(41)-20
	action := makeCounterUpdate(id, writer, ", note = :1 ADD balance :2", strings.Repeat("n", random.IntN(3)), amount)
	if random.IntN(2) == 0 {
		action.Condition = compileCondition("balance >= :0", pickOne(random, -amount, -amount, -amount, 290, 1e6))
	}
	if random.IntN(100) < r.pathPercents[id] {
		if isInTransaction && !r.avoidsQueues {
			writer = -1
		}
		for {
			action = generatePathAction(random, id, writer, 300, 100)
			if !r.avoidsQueues || random.IntN(500) == 0 || isRarelyInConflict(action) {
				return action
			}
		}
	}
	if random.IntN(100) >= r.exclusivePercents[id] {
		return action
	}
	action.ReturnOldOnFailure = random.IntN(2) == 0
	switch kind := random.IntN(9); {
	case kind == 0:
		action.Kind, action.Update, action.Item = ActionPut, nil, r.generateItem(id, writer)
	case kind == 1 && isInTransaction:
		action.Kind, action.Update = ActionDelete, nil
	case kind <= 3 && isInTransaction:
		action.Kind, action.Update, action.Condition = ActionConditionCheck, nil, compileCondition("kind = :0", "a")
	default:
		action.Update = pickOne(random,
			makeCounterUpdate(id, writer, " ADD hits :1", 1),
			makeCounterUpdate(id, writer, " ADD balance :1, hits :2", amount, -1),
			makeCounterUpdate(id, writer, ", kind = :1 ADD balance :2", pickOne(random, "a", "b"), amount),
			makeCounterUpdate(id, writer, ", hits = if_not_exists(balance, :1)", 0),
			makeCounterUpdate(id, writer, ", address = :1", "moves every attribute index"),
			makeCounterUpdate(id, writer, " REMOVE address, note"),
			makeCounterUpdate(id, writer, " ADD hits :1", must(item.ParseNumber("0.00001"))),
		).Update
	}
	return action
}

// appendEntry may append an action that records the new "writer" of an earlier one, and its
// new balance if it sets one. Item 1 stays free for adds.
func (r *contendedRun) appendEntry(request *WriteRequest, writer int) {
	sourceIndex := 1 + r.random.IntN(len(request.Actions)-1)
	source := request.Actions[sourceIndex]
	id, _ := source.Item.Get("id")
	setsWriter := source.Kind == ActionPut || slices.Contains(source.Update.AttributeNames(), "writer")
	if r.random.IntN(4) > 0 || id == toValue(1) || !setsWriter || r.avoidsQueues {
		return
	}
	// The reference may also be in an update of a contended item, which could otherwise be an add.
	last := &request.Actions[len(request.Actions)-1]
	if sourceIndex < len(request.Actions)-1 && last.Kind == ActionUpdate && r.random.IntN(2) == 0 {
		text := "SET writer = new_value(%[1]d, writer), hits = if_not_exists(hits, :0) + new_value(%[1]d, writer) ADD balance :0"
		last.Update = compileUpdate(fmt.Sprintf(text, sourceIndex), 1)
		return
	}
	text := "SET is_marker = :0, writer = new_value(%[1]d, writer)"
	if source.Kind == ActionPut || slices.Contains(source.Update.AttributeNames(), "balance") {
		text += ", balance_after = new_value(%[1]d, balance)"
	}
	request.Actions = append(request.Actions, Action{
		Kind: ActionUpdate, TableName: "counters", Item: makeItem("id", -1-writer),
		Update: compileUpdate(fmt.Sprintf(text, sourceIndex), 1),
	})
}

func (r *contendedRun) generateContendedRequest(writer int) *WriteRequest {
	ids := r.random.Perm(contendedItemCount)[:1+r.random.IntN(3)]
	request := makeSingleWrite(r.generateContendedAction(ids[0], writer, false))
	if request.Operation == UpdateItem {
		request.ReturnValues = ReturnValues(r.random.IntN(5))
	}
	if len(ids) > 1 {
		marker := Action{TableName: "counters"}
		marker.Item = makeItem("id", contendedItemCount+writer, "writer", writer, "is_marker", 1)
		request = &WriteRequest{Operation: TransactWriteItems, Actions: []Action{marker}}
		for _, id := range ids {
			request.Actions = append(request.Actions, r.generateContendedAction(id, writer, true))
		}
		r.appendEntry(request, writer)
	}
	request.Identity.ClientToken = formatID("token", writer)
	return request
}

// sendUntilAnswered repeats a call on successive nodes until it has a result.
func (r *contendedRun) sendUntilAnswered(call *contendedCall, nodeIndex int) {
	for ; ; nodeIndex++ {
		response, err := r.cluster.tryWriteWithResponse(r.T, r.nodes[nodeIndex%len(r.nodes)], new(*call.request))
		failure, _ := errors.AsType[*Error](err)
		retryableCodes := []ErrorCode{CodeUnavailable, CodeThrottling, CodeOutcomeUnknown}
		if failure != nil && slices.Contains(retryableCodes, failure.Code) {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		call.outcomes = append(call.outcomes, writeOutcome{call.request, response, err})
		if len(call.outcomes) == 1 {
			call.endTime = time.Now()
		}
		return
	}
}

func (r *contendedRun) scanIndex(name string) {
	if page, err := r.nodes[0].Scan(r.Context(), &PageRequest{TableName: "counters", IndexName: name}); err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.indexScans[name] = append(r.indexScans[name], page.Items)
	}
}

// failNode cuts an API node off from the store and loses its replies, for long enough to move its queues.
func (r *contendedRun) failNode(backend *storetest.Cluster, nodeIndex int) {
	setFailed := func(address *string) {
		r.cluster.failedAddress.Store(address)
		backend.Network.SetPaused(fmt.Sprint("api-", nodeIndex), address != nil)
	}
	setFailed(new(strconv.Itoa(nodeIndex)))
	time.Sleep(300 * time.Millisecond)
	setFailed(nil)
}

// findBusiestNode returns the index of the node that has committed the most calls.
func (r *contendedRun) findBusiestNode() int {
	return slices.Index(r.cluster.commitCounts, slices.MaxFunc(r.cluster.commitCounts, func(x, y *commitCounts) int {
		return int(x.committedCount.Load() - y.committedCount.Load())
	}))
}

func (r *contendedRun) sendCalls(backend *storetest.Cluster) {
	var tasks sync.WaitGroup
	leader := backend.FindLeader()
	for i := range r.calls {
		call, nodeIndex := &r.calls[i], r.random.IntN(len(r.nodes))
		call.request, call.startTime, call.position = r.generateContendedRequest(i), time.Now(), -1
		tasks.Go(func() { r.sendUntilAnswered(call, nodeIndex) })
		if delay := time.Duration(r.random.IntN(300)) * time.Millisecond; delay < 30*time.Millisecond {
			tasks.Go(func() {
				time.Sleep(delay)
				r.sendUntilAnswered(call, nodeIndex+1)
			})
		}
		switch {
		case i == contendedCallCount/3:
			tasks.Go(func() { r.failNode(backend, r.findBusiestNode()) })
		case i == contendedCallCount*3/4:
			leader.Crash()
		case i%5 == 0:
			name := pickOne(r.random, r.table.Indexes...).Name
			tasks.Go(func() { r.scanIndex(name) })
		}
		time.Sleep(time.Duration(r.random.IntN(3000)) * time.Microsecond)
	}
	tasks.Wait()
}

// executeInStreamOrder applies the calls to r.naive in the order of their stream records, and compares their responses.
func (r *contendedRun) executeInStreamOrder(iterator string) {
	var records []stream.Record
	for hasMore := true; hasMore; {
		request := parseRequest[schema.GetRecordsRequest](`{"ShardIterator": %q}`, iterator)
		page := must(r.nodes[0].GetRecords(r.Context(), request))
		records, iterator, hasMore = append(records, page.Records...), page.NextShardIterator, len(page.Records) > 0
	}
	var latestStart time.Time
	for r.saveState(); len(r.naive.changes) < len(records); r.saveState() {
		value, _ := records[len(r.naive.changes)].NewImage.Get("writer")
		writer, _ := value.Int64()
		call := &r.calls[writer]
		change, isApplied := r.naive.applyActions(r.table.KeySchema, call.request.Actions)
		if !isApplied || call.position >= 0 || call.endTime.Before(latestStart) {
			r.Fatalf("call %d has a stream record, but fails its condition, is repeated or is out of order", writer)
		}
		call.position = len(r.states) - 1
		if call.startTime.After(latestStart) {
			latestStart = call.startTime
		}
		var expected item.Item
		if call.request.Operation == UpdateItem {
			expected = selectAttributes(call.request, change[0], change[1])
		}
		for _, outcome := range call.outcomes {
			if outcome.err != nil || !outcome.response.Attributes.Equal(expected) {
				r.Fatalf("call %d returned %v and %v, expected %v",
					writer, outcome.response.Attributes, outcome.err, expected)
			}
		}
	}
}

func (r *contendedRun) saveState() {
	maps.DeleteFunc(r.naive.items, func(_ string, it item.Item) bool { return it.Index("is_marker") >= 0 })
	r.states = append(r.states, maps.Clone(r.naive.items))
}

// isInvalidUpdate reports whether action is an update that cannot apply to old, which may be nil.
func isInvalidUpdate(action Action, old item.Item) bool {
	if old == nil {
		old = action.Item
	}
	_, err := action.Update.Apply(old)
	return err != nil && action.Update.ListReferences() == nil
}

// isFailureOf reports whether err is the answer of request in state.
func isFailureOf(err error, request *WriteRequest, state map[string]item.Item) (isEqual bool) {
	failure, hasFailed := errors.AsType[*Error](err)
	for i, action := range request.Actions {
		old := state[encodeItem(keepAttributes(action.Item, func(name string) bool { return name == "id" }))]
		var expectedItem item.Item
		isMet := action.Condition.Matches(old)
		if !isMet && action.ReturnOldOnFailure {
			expectedItem = old
		}
		expectedReason := apierror.ReasonNone
		if !isMet {
			expectedReason = apierror.ReasonConditionFailed
		} else if isInvalidUpdate(action, old) {
			expectedReason = apierror.ReasonValidation
		}
		switch {
		case !hasFailed:
			return false
		case request.Operation != TransactWriteItems && isMet:
			return expectedReason == apierror.ReasonValidation && failure.Code == CodeValidation
		case request.Operation != TransactWriteItems:
			return failure.Code == CodeConditionFailed && failure.Item.Equal(expectedItem)
		case len(failure.Reasons) <= i || failure.Reasons[i].Code != expectedReason:
			return false
		case !failure.Reasons[i].Item.Equal(expectedItem):
			return false
		}
	}
	return true
}

// checkFailures requires that each call with no stream record fails in a state between its start and its end.
func (r *contendedRun) checkFailures() {
	for i, call := range r.calls {
		if call.position >= 0 {
			continue
		}
		first, last := 0, len(r.states)-1
		for _, other := range r.calls {
			if other.position >= 0 && other.endTime.Before(call.startTime) {
				first = max(first, other.position+1)
			} else if other.position >= 0 && other.startTime.After(call.endTime) {
				last = min(last, other.position)
			}
		}
		if !slices.ContainsFunc(r.states[first:last+1], func(state map[string]item.Item) bool {
			isWrong := func(outcome writeOutcome) bool { return !isFailureOf(outcome.err, call.request, state) }
			return !slices.ContainsFunc(call.outcomes, isWrong)
		}) {
			r.Errorf("call %d has no stream record, and no state explains its answers, such as %#v", i, call.outcomes[0].err)
		}
	}
}

// checkIndex requires that each scan of an index equals some state, and a final one the last state.
func (r *contendedRun) checkIndex(descriptor *catalog.Index) {
	encodeEntries := func(entries []item.Item) string {
		var encoded []string
		for _, entry := range entries {
			if projected := index.Project(r.table, descriptor, entry); projected != nil {
				encoded = append(encoded, encodeItem(projected))
			}
		}
		slices.Sort(encoded)
		return strings.Join(encoded, "")
	}
	var expected []string
	for _, state := range r.states {
		expected = append(expected, encodeEntries(slices.Collect(maps.Values(state))))
	}
	r.scanIndex(descriptor.Name)
	scans := r.indexScans[descriptor.Name]
	for i, entries := range scans {
		if i == len(scans)-1 {
			expected = expected[len(expected)-1:]
		}
		if !slices.Contains(expected, encodeEntries(entries)) {
			r.Errorf("scan %d of index %s returned %v, which no state has", i, descriptor.Name, entries)
		}
	}
}

func runContendedWrites(t *testing.T, seed uint64, avoidsQueues bool) (mergedAddCount int64) {
	cluster, backend := startBuiltInCluster(t)
	r := &contendedRun{cluster: cluster, calls: make([]contendedCall, contendedCallCount), avoidsQueues: avoidsQueues}
	r.indexScans = map[string][][]item.Item{}
	r.propertyRun = propertyRun{T: t, random: rand.New(rand.NewPCG(seed, 1)), nodes: cluster.nodes}
	r.store, r.naive.items = kvtest.NewFaultStore(backend.Admin), map[string]item.Item{}
	indexes := []*catalog.Index{
		makeKindIndex(catalog.ProjectAll),
		makeKindIndex(catalog.ProjectInclude, "note"),
		makeKindIndex(catalog.ProjectInclude, "balance"),
	}
	for i, descriptor := range indexes {
		descriptor.Name = fmt.Sprint("index", i)
	}
	r.table = storeDescriptor(t, backend.Admin, "counters", makeKeySchema(1, "id:N"), indexes...)
	var probes sync.WaitGroup
	t.Cleanup(probes.Wait)
	for _, node := range r.nodes {
		probes.Go(func() { node.peers.ProbePeers(t.Context(), node.config.Logger, node.SendProbe) })
	}
	// Item 0 keeps a queue busy, and item 1 takes only adds, which that queue's groups merge.
	// Item 2 takes updates and checks of any paths.
	r.exclusivePercents, r.pathPercents = []int{30, 0, 0}, []int{10, 0, 100}
	for id := range contendedItemCount {
		r.exclusivePercents = append(r.exclusivePercents, pickOne(r.random, 0, 0, 1, 10, 100))
		r.pathPercents = append(r.pathPercents, pickOne(r.random, 0, 10, 50))
		if avoidsQueues {
			r.exclusivePercents[id], r.pathPercents[id] = 0, 100
		}
		put := Action{TableName: "counters", Item: r.generateItem(id, -1)}
		cluster.sendWrite(t, r.nodes[0], makeSingleWrite(put))
		r.naive.applyActions(r.table.KeySchema, []Action{put})
	}
	r.naive.changes = nil
	iterator := r.openStream(catalog.ViewNewAndOldImages)
	r.sendCalls(backend)

	r.executeInStreamOrder(iterator)
	r.checkStream(iterator)
	r.checkFailures()
	for _, descriptor := range r.table.Indexes {
		r.checkIndex(descriptor)
	}
	for _, counts := range cluster.commitCounts {
		mergedAddCount += counts.mergedAddCount.Load()
	}
	t.Logf("%d calls applied, %d were forwarded, and groups had %d merged adds",
		len(r.states)-1, cluster.forwardCount.Load(), mergedAddCount)
	if len(r.states) < contendedCallCount/10 {
		t.Error("the run has too few calls that apply")
	}
	return mergedAddCount
}

func TestContendedWritesEqualSerialExecutionUnderFaults(t *testing.T) {
	const queueSeedCount, minMergedAddCount = 6, 60
	var mergedAddCounts []int64
	var totalCount int64
	for seed := range uint64(9) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if count := runContendedWrites(t, seed, seed >= queueSeedCount); seed < queueSeedCount {
					mergedAddCounts, totalCount = append(mergedAddCounts, count), totalCount+count
				}
			})
		})
	}
	// A seed does not fix the order of goroutines. In rare orders the queue of one run is escalated throughout.
	slices.Sort(mergedAddCounts)
	if len(mergedAddCounts) == queueSeedCount && (mergedAddCounts[1] == 0 || totalCount < minMergedAddCount) {
		t.Errorf("the runs had %v merged adds, expected at most one run with none, and a sum of at least %d",
			mergedAddCounts, minMergedAddCount)
	}
}
