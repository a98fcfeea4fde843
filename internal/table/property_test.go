package table

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// naiveTable is the reference: a map of items, and a list of their changes.
type naiveTable struct {
	items   map[string]item.Item
	changes [][2]item.Item
}

func keepAttributes(it item.Item, isKept func(name string) bool) item.Item {
	return slices.DeleteFunc(slices.Clone(it), func(attribute item.Attribute) bool { return !isKept(attribute.Name) })
}

func encodeItem(it item.Item) string { return string(item.Append(nil, it)) }

// applyActions applies all of actions or, if a condition fails, none.
func (n *naiveTable) applyActions(keySchema catalog.KeySchema, actions []Action) (lastChange [2]item.Item, isApplied bool) {
	getID := func(action Action) string { return encodeItem(keepAttributes(action.Item, keySchema.Contains)) }
	if slices.ContainsFunc(actions, func(action Action) bool { return !action.Condition.Matches(n.items[getID(action)]) }) {
		return lastChange, false
	}
	var newItems []item.Item
	for _, action := range actions {
		before := n.items[getID(action)]
		update, _, err := action.Update.ResolveReferences(newItems)
		action.Update = must(update, err)
		after := map[ActionKind]item.Item{ActionPut: action.Item, ActionConditionCheck: before}[action.Kind]
		if action.Kind == ActionUpdate && before != nil {
			after = must(action.Update.Apply(before))
		} else if action.Kind == ActionUpdate && action.Update.CreatesItem() {
			after = must(action.Update.Apply(action.Item))
		}
		n.items[getID(action)], lastChange = after, [2]item.Item{before, after}
		newItems = append(newItems, after)
		if !before.Equal(after) {
			n.changes = append(n.changes, lastChange)
		}
	}
	return lastChange, true
}

// propertyRun drives a Service and a naiveTable with the same random calls.
type propertyRun struct {
	*testing.T
	random *rand.Rand
	store  *kvtest.FaultStore
	// nodes have different chunk sizes.
	nodes []*Service
	table *catalog.Table
	naive naiveTable
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (r *propertyRun) generateValue(name string) item.Value {
	switch name {
	case "pk", "color":
		return toValue(pickOne(r.random, "a", "a\x00", "b"))
	case "score":
		return must(item.ParseNumber(pickOne(r.random, "-10", "-1.5", "0", "1", "1.01", "100")))
	case "sk", "tag":
		return toValue([]byte(pickOne(r.random, "\x00", "\x00\x00", "\x00\x01", "\x01", "a", "a\xff", "\xff", "\xff\xff")))
	default:
		return toValue(generateBytes(r.random, pickOne(r.random, 1, 20, 300, 2000)))
	}
}

func (r *propertyRun) generateAction(key item.Item, kindCount int) Action {
	names := []string{"color", "score", "tag", "body", "note"}
	action := Action{Kind: ActionKind(r.random.IntN(kindCount)), TableName: r.table.Name, Item: key}
	for _, name := range names {
		if action.Kind == ActionPut && r.random.IntN(5) > 0 {
			action.Item = action.Item.With(name, r.generateValue(name))
		}
	}
	if name := pickOne(r.random, names...); action.Kind == ActionUpdate {
		action.Update = pickOne(r.random, compileUpdate("REMOVE "+name), compileUpdate("SET "+name+" = :0", r.generateValue(name)), compileUpdate("ADD hits :0", 1))
	}
	if r.random.IntN(6) == 0 {
		action.Condition = compileCondition("attribute_exists(" + pickOne(r.random, names...) + ")")
	}
	return action
}

func (r *propertyRun) generateRequest() *WriteRequest {
	generateKey := func() item.Item { return makeItem("pk", r.generateValue("pk"), "sk", r.generateValue("sk")) }
	first, second := generateKey(), generateKey()
	if !first.Equal(second) && r.random.IntN(3) == 0 {
		return &WriteRequest{Operation: TransactWriteItems, Actions: []Action{r.generateAction(first, 2), r.generateAction(second, 4)}}
	}
	request := makeSingleWrite(r.generateAction(first, pickOne(r.random, 1, 3)))
	request.ReturnValues = ReturnValues(r.random.IntN(5))
	return request
}

// writeGroup executes a few calls as one group, and checks each call's answer.
func (r *propertyRun) writeGroup() {
	requests := make([]*WriteRequest, pickOne(r.random, 1, 1, 8))
	for i := range requests {
		requests[i] = r.generateRequest()
	}
	fault := pickOne(r.random, kvtest.NoFault, kvtest.NoFault, kvtest.UnknownCommitted, kvtest.UnknownNotCommitted)
	node, outcomes := pickOne(r.random, r.nodes...), make([]writeOutcome, 1)
	if len(requests) == 1 {
		r.store.QueueFaults(fault)
		outcomes[0].request = requests[0]
		outcomes[0].response, outcomes[0].err = node.Write(r.Context(), requests[0])
	} else {
		r.store.SetCommitHook(func(_ context.Context, request *kv.CommitRequest) kvtest.Fault {
			if request.CallCount == 1 {
				return kvtest.NoFault
			}
			r.store.SetCommitHook(nil)
			return fault
		})
		blocker := Action{Kind: ActionDelete, TableName: r.table.Name, Item: makeItem("pk", "absent", "sk", []byte("absent"))}
		outcomes = writeAsGroup(r, node.config, blocker, requests)
	}
	for _, outcome := range outcomes {
		request := outcome.request
		change, isApplied := r.naive.applyActions(r.table.KeySchema, request.Actions)
		update := request.Actions[0].Update
		expected := []item.Item{nil, change[0], update.ProjectTargets(change[0]), change[1], update.ProjectTargets(change[1])}[request.ReturnValues]
		if isApplied != (outcome.err == nil) || !outcome.response.Attributes.Equal(expected) {
			r.Fatalf("write %+v returned %v and %v, expected %v and success %t", request, outcome.response.Attributes, outcome.err, expected, isApplied)
		}
	}
}

func (r *propertyRun) growBuckets(index *catalog.Index, partition []item.Value) {
	_, valueHash := keys.AppendIndexPartition(nil, index.ID, 0, partition)
	err := catalog.RaiseBucketCounts(r.Context(), r.store, r.table.Name, func(table *catalog.Table) bool {
		stored := table.FindIndexByID(index.ID)
		if stored == nil {
			return false
		}
		counts := map[uint64]int{}
		maps.Copy(counts, stored.BucketCounts)
		counts[valueHash] = min(16, 2*stored.GetBucketCount(valueHash))
		stored.BucketCounts = counts
		return true
	})
	if err != nil {
		r.Fatal(err)
	}
}

// generateKeyCondition returns an expression that is valid as a key condition and as a filter.
func (r *propertyRun) generateKeyCondition(keySchema catalog.KeySchema) (text string, values []any) {
	bind := func(value item.Value) string {
		values = append(values, value)
		return ":" + string(rune('0'+len(values)-1))
	}
	attributes := keySchema.ListAttributes()[:len(keySchema.Partition)+r.random.IntN(len(keySchema.Sort)+1)]
	terms := make([]string, len(attributes))
	for i, attribute := range attributes {
		operator, value, other := "=", r.generateValue(attribute.Name), r.generateValue(attribute.Name)
		if i >= len(keySchema.Partition) && i == len(attributes)-1 {
			operator = pickOne(r.random, "=", "<", "<=", ">", ">=", "BETWEEN", "begins_with")
		}
		switch order, _ := item.Compare(value, other); {
		case operator == "begins_with" && attribute.Type != catalog.KeyNumber:
			terms[i] = "begins_with(" + attribute.Name + ", " + bind(value) + ")"
		case len(operator) <= 2:
			terms[i] = attribute.Name + operator + bind(value)
		case order > 0:
			value, other = other, value
			fallthrough
		default:
			terms[i] = attribute.Name + " BETWEEN " + bind(value) + " AND " + bind(other)
		}
	}
	return strings.Join(terms, " AND "), values
}

// readAllPages follows the cursor with random limits, and calls betweenPages after each page.
func (r *propertyRun) readAllPages(request PageRequest, betweenPages func()) (items []item.Item) {
	for {
		request.Limit = r.random.IntN(6)
		read := pickOne(r.random, r.nodes...).Scan
		if request.KeyCondition != nil {
			read = pickOne(r.random, r.nodes...).Query
		}
		page := must(read(r.Context(), &request))
		items, request.ExclusiveStartKey = append(items, page.Items...), page.LastEvaluatedKey
		if page.LastEvaluatedKey == nil {
			return items
		}
		betweenPages()
	}
}

func (r *propertyRun) checkSameItems(description string, actual []item.Item, index *catalog.Index, filter *expr.Condition) {
	var actualSet, expectedSet []string
	for _, it := range actual {
		actualSet = append(actualSet, encodeItem(it))
	}
	for _, it := range r.naive.items {
		if len(keepAttributes(it, index.KeySchema.Contains)) == len(index.KeySchema.ListAttributes()) && filter.Matches(it) {
			expectedSet = append(expectedSet, encodeItem(keepAttributes(it, func(name string) bool {
				return index.Projection == catalog.ProjectAll || slices.Contains(index.NonKeyAttributes, name) || index.KeySchema.Contains(name) || r.table.KeySchema.Contains(name)
			})))
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(actualSet)), slices.Sorted(slices.Values(expectedSet))) {
		r.Fatalf("%s on index %q returned %d items that differ from the expected %d", description, index.Name, len(actualSet), len(expectedSet))
	}
}

// checkReads compares a Query and Scans with the naive table. Between pages,
// buckets grow and an item is deleted and put again, which moves its entries.
// A parallel Scan is also compared under updates in place.
func (r *propertyRun) checkReads() {
	index := *pickOne(r.random, append([]*catalog.Index{{KeySchema: r.table.KeySchema, Projection: catalog.ProjectAll}}, r.table.Indexes...)...)
	text, values := r.generateKeyCondition(index.KeySchema)
	var partition []item.Value
	for _, value := range values[:len(index.KeySchema.Partition)] {
		partition = append(partition, toValue(value))
	}
	rewriteItem := func(makeChange func(key, it item.Item) Action) {
		r.growBuckets(&index, partition)
		key := makeItem("pk", r.generateValue("pk"), "sk", r.generateValue("sk"))
		if it := r.naive.items[encodeItem(key)]; it != nil {
			for _, action := range []Action{makeChange(key, it), {TableName: r.table.Name, Item: it}} {
				mustWrite(r, pickOne(r.random, r.nodes...), makeSingleWrite(action))
				r.naive.applyActions(r.table.KeySchema, []Action{action})
			}
		}
	}
	moveEntries := func() {
		rewriteItem(func(key, _ item.Item) Action { return Action{Kind: ActionDelete, TableName: r.table.Name, Item: key} })
	}
	request := PageRequest{TableName: r.table.Name, IndexName: index.Name}
	if index.IsLocal && r.random.IntN(2) == 0 {
		request.Select, index.Projection = SelectAllAttributes, catalog.ProjectAll
	}
	r.checkSameItems("Scan", r.readAllPages(request, moveEntries), &index, nil)

	updateEntries := func() {
		rewriteItem(func(_, it item.Item) Action {
			return Action{TableName: r.table.Name, Item: slices.Clone(it).With("note", toValue("temporary"))}
		})
	}
	for _, changeEntries := range []func(){updateEntries, moveEntries} {
		var scanned []item.Item
		for scan := request; scan.Segment < 3; scan.Segment++ {
			scan.TotalSegments = 3
			scanned = append(scanned, r.readAllPages(scan, changeEntries)...)
		}
		r.checkSameItems("parallel Scan", scanned, &index, nil)
	}

	request.KeyCondition = compileKeyCondition(text, values...)
	ascending := r.readAllPages(request, moveEntries)
	r.checkSameItems(text, ascending, &index, compileCondition(text, values...))
	request.Descending = true
	descending := r.readAllPages(request, moveEntries)
	slices.Reverse(descending)
	isSorted := slices.IsSortedFunc(ascending, func(a, b item.Item) (order int) {
		for i := 0; i < len(index.KeySchema.Sort) && order == 0; i++ {
			first, _ := a.Get(index.KeySchema.Sort[i].Name)
			second, _ := b.Get(index.KeySchema.Sort[i].Name)
			order, _ = item.Compare(first, second)
		}
		return order
	})
	if !isSorted || !slices.EqualFunc(ascending, descending, item.Item.Equal) {
		r.Fatalf("%s on index %q is out of order, or descending is not its reverse", text, index.Name)
	}
}

func (r *propertyRun) listRows(prefix []byte) []kv.Row {
	version := must(r.store.GetReadVersion(r.Context())).Version
	return must(r.store.GetRanges(r.Context(), version, []kv.RangeRead{{Range: kv.PrefixRange(prefix)}}))[0].Rows
}

// checkChunks requires every stored chunk to be in exactly one head or queue entry.
func (r *propertyRun) checkChunks() {
	var stored, referenced [][]byte
	for _, row := range r.listRows(keys.ChunkPrefix(r.table.ID)) {
		stored = append(stored, row.Key)
	}
	for _, row := range r.listRows(keys.ItemPrefix(r.table.ID)) {
		head := must(record.Decode(r.table, row.Key, row.Value))
		referenced = head.AppendChunkKeys(referenced)
	}
	for _, row := range r.listRows(keys.DroppedChunksPrefix(r.table.ID)) {
		referenced = append(referenced, must(record.DecodeDroppedChunks(row.Value)).ChunkKeys...)
	}
	slices.SortFunc(referenced, slices.Compare)
	if len(stored) == 0 || !slices.EqualFunc(stored, referenced, slices.Equal) {
		r.Fatalf("the %d stored chunks differ from the %d referenced ones", len(stored), len(referenced))
	}
}

func parseRequest[T any](format string, arguments ...any) *T {
	request := new(T)
	return must(request, json.Unmarshal(fmt.Appendf(nil, format, arguments...), request))
}

// openStream gives the table a stream with one shard, and returns its first iterator.
func (r *propertyRun) openStream(view catalog.StreamView) string {
	ctx, service, caller := r.Context(), r.nodes[0], Caller{Account: schema.Account{Region: "us-east-1", ID: "123456789012"}}
	removeStream(r, r.store, r.table.Name)
	must(service.UpdateTable(ctx, caller, parseRequest[schema.UpdateTableRequest](
		`{"TableName": %q, "StreamSpecification": {"StreamEnabled": true, "StreamViewType": %q}}`, r.table.Name, view)))
	arn := must(service.ListStreams(ctx, caller, &schema.ListStreamsRequest{})).Streams[0].StreamArn
	shards := must(service.DescribeStream(ctx, caller, &schema.DescribeStreamRequest{StreamArn: arn})).StreamDescription.Shards
	return must(service.GetShardIterator(ctx, caller, parseRequest[schema.GetShardIteratorRequest](
		`{"StreamArn": %q, "ShardId": %q, "ShardIteratorType": "TRIM_HORIZON"}`, arn, shards[0].ShardID))).ShardIterator
}

// checkStream requires one record per change, in order, with both images.
func (r *propertyRun) checkStream(iterator string) {
	var changes [][2]item.Item
	for previousCount := -1; len(changes) > previousCount; {
		page := must(r.nodes[0].GetRecords(r.Context(), parseRequest[schema.GetRecordsRequest](`{"ShardIterator": %q}`, iterator)))
		previousCount, iterator = len(changes), page.NextShardIterator
		for _, change := range page.Records {
			changes = append(changes, [2]item.Item{change.OldImage, change.NewImage})
		}
	}
	if !slices.EqualFunc(changes, r.naive.changes, func(a, b [2]item.Item) bool { return a[0].Equal(b[0]) && a[1].Equal(b[1]) }) {
		r.Fatalf("the %d stream records differ from the %d changes", len(changes), len(r.naive.changes))
	}
}

func TestServiceMatchesNaiveTable(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for seed := range 12 {
			t.Run(formatID("seed", seed), func(t *testing.T) {
				t.Parallel()
				r := &propertyRun{T: t, random: rand.New(rand.NewPCG(uint64(seed), 1)), store: kvtest.NewFaultStore(teststore.Open(t))}
				r.naive.items = map[string]item.Item{}
				r.table = storeDescriptor(t, r.store, "things", makeKeySchema(1, "pk:S", "sk:B"),
					&catalog.Index{Name: "local", IsLocal: true, KeySchema: makeKeySchema(1, "pk:S", "score:N"), Projection: catalog.ProjectKeysOnly},
					&catalog.Index{Name: "unsorted", KeySchema: makeKeySchema(1, "color:S"), Projection: catalog.ProjectAll},
					&catalog.Index{Name: "inverted", KeySchema: makeKeySchema(1, "sk:B", "pk:S"), Projection: catalog.ProjectInclude, NonKeyAttributes: []string{"body", "hits"}},
					&catalog.Index{Name: "composite", KeySchema: makeKeySchema(2, "color:S", "pk:S", "score:N", "tag:B"), Projection: catalog.ProjectKeysOnly},
					&catalog.Index{Name: "sorted", KeySchema: makeKeySchema(1, "color:S", "tag:B", "score:N"), Projection: catalog.ProjectInclude, NonKeyAttributes: []string{"note"}},
				)
				for _, chunkSize := range []int{64 + r.random.IntN(500), 500 + r.random.IntN(8000)} {
					r.nodes = append(r.nodes, NewService(Config{Store: r.store, ChunkSize: record.ChunkSize(chunkSize)}))
				}
				iterator := r.openStream(catalog.ViewNewAndOldImages)
				for range 60 {
					r.writeGroup()
					r.writeGroup()
					r.checkReads()
				}
				r.checkChunks()
				r.checkStream(iterator)
			})
		}
	})
}
