package table

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

func TestCostlyCallsAreRefusedBeforeSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: kvtest.NewModel()})
		node.createTable()
		node.putOrders(1000, "note", strings.Repeat("x", 100))
		node.putOrder("large", "note", strings.Repeat("x", 300_000))
		// An unsent response holds all the memory of bulk calls.
		gate := admission.NewGate(admission.Config{MaxBulkBytes: 1 << 20})
		unsent := new(admission.Ticket)
		unsent.Open(gate, admission.Caller{}, nil)
		unsent.Finish(false, admission.OutcomeSuccess, 1<<20, time.Now())

		read := func(operation ReadOperation, ids ...string) func(context.Context) error {
			request := &ReadRequest{Operation: operation}
			for _, id := range ids {
				request.Gets = append(request.Gets, Get{TableName: "orders", Key: makeItem("id", id)})
			}
			return func(ctx context.Context) error { _, err := node.Read(ctx, request); return err }
		}
		scan := func(request PageRequest) func(context.Context) error {
			request.TableName = "orders"
			return func(ctx context.Context) error { _, err := node.Scan(ctx, &request); return err }
		}
		check := func(ids ...string) func(context.Context) error {
			request := &WriteRequest{Operation: TransactWriteItems}
			for _, id := range ids {
				request.Actions = append(request.Actions, Action{
					Kind: ActionConditionCheck, TableName: "orders", Item: makeItem("id", id), Condition: compileCondition("attribute_exists(note)"),
				})
			}
			return func(ctx context.Context) error { _, err := node.Write(ctx, request); return err }
		}
		var ids []string
		for i := range 100 {
			ids = append(ids, formatID("order", i))
		}
		for name, test := range map[string]struct {
			call   func(context.Context) error
			isBulk bool
		}{
			"small GetItem":          {read(GetItem, ids[0]), false},
			"large GetItem":          {read(GetItem, "large"), true},
			"10 keys":                {read(BatchGetItem, ids[:10]...), false},
			"100 keys":               {read(BatchGetItem, ids...), true},
			"short first page":       {scan(PageRequest{Limit: 1}), false},
			"short later page":       {scan(PageRequest{Limit: 1, ExclusiveStartKey: makeItem("id", ids[0])}), true},
			"full page":              {scan(PageRequest{}), true},
			"3 actions":              {check(ids[:3]...), false},
			"100 actions":            {check(ids...), true},
			"action on a large item": {check("large"), true},
		} {
			ticket := new(admission.Ticket)
			ticket.Open(gate, admission.Caller{}, nil)
			must(0, ticket.Start(t.Context(), time.Now(), false))
			err := test.call(ticket)
			ticket.Release()
			if isRefused := err != nil && strings.Contains(err.Error(), string(CodeThrottling)); isRefused != test.isBulk || (err != nil && !isRefused) {
				t.Errorf("%s: error is %v, expected a refusal: %t", name, err, test.isBulk)
			}
		}
	})
}

func TestSmallBackfillDoesNotWaitForManyEmptyTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tableCount = 200
		model := kvtest.NewModel()
		creator := newOrdersNode(t, Config{Store: model})
		for i := range tableCount {
			name := fmt.Sprint("empty-", i)
			creator.createTable(fmt.Sprintf(`"TableName": %q`, name))
			specification := &schema.TimeToLiveSpecification{Enabled: new(true), AttributeName: new("expires")}
			must(creator.UpdateTimeToLive(t.Context(), creator.caller, &schema.UpdateTimeToLiveRequest{TableName: &name, TimeToLiveSpecification: specification}))
		}
		creator.createTable()
		creator.putOrders(10, "color", "red")
		creator.updateTable(colorIndexMember)

		newOrdersNode(t, Config{Store: newSlowStore(model, 10*time.Millisecond)}).start()
		creator.waitUntilIndexActive(time.Second)
		requireEqual(t, "entry count", creator.countItems("by_color"), 10)
		time.Sleep(tableCount * 100 * time.Millisecond)
		requireEqual(t, "count of jobs, the coordinator included", countRows(model, keys.JobPrefix()), 1)
	})
}

func TestMetricsOfATableEndWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		metrics := prometheus.NewRegistry()
		node := newOrdersNode(t, Config{Store: kvtest.NewModel(), Registerer: metrics})
		node.start()
		arn := node.createTable(bothImagesMember).LatestStreamArn
		node.putOrders(3)
		node.drainShard(node.openFirstShard(arn, "TRIM_HORIZON"))
		time.Sleep(2 * tableMetricsInterval)
		requireEqual(t, "record count", sumMetric(metrics, "lamina_stream_records_read_total"), 3)
		must(0, node.deleteTable())
		time.Sleep(2 * tableMetricsInterval)
		requireEqual(t, "record count after the deletion", sumMetric(metrics, "lamina_stream_records_read_total"), 0)
	})
}

func TestTokenMismatchIsNotChargedToADeletedTable(t *testing.T) {
	f, _ := newModelPaymentFixture(t)
	must(0, updateDescriptor(t.Context(), f.faults, "payments", func(table *catalog.Table) bool {
		table.Capacity.OnDemand.Write = 1000
		return true
	}))
	f.faults.SetCommitHook(func(ctx context.Context, _ *kv.CommitRequest) kvtest.Fault {
		mustWrite(t, f.otherNode, makePayment("payment", "payer", "merchant", 2))
		must(0, kv.RunTransaction(ctx, f.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			catalog.Delete(transaction, must(catalog.Read(ctx, transaction, "payments")))
			return nil
		}))
		return kvtest.NoFault
	})
	_, err := f.service.Write(t.Context(), makePayment("payment", "payer", "merchant", 1))
	_ = requireErrorCode(t, err, CodeTokenMismatch)
}
