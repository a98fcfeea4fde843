package breadth

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const (
	addToBalance = `SET balance = balance + :one, updated_at = :now`
	// It reads another attribute, so it can never be a commit-time add.
	addAndKeepPrevious = addToBalance + `, previous_update = updated_at`
)

// hotCase is a load in which every call adds 1 to the balances of the same few items.
type hotCase struct {
	name, update string
	// parameters are further members of an UpdateItem request.
	parameters []string
	// itemCount is above 1 for transactions, each of which updates two of the items.
	itemCount int
	// isIndexed puts the items in an index that projects all attributes.
	isIndexed bool

	firstIndex int
	// updateCount counts the items updated, and returnedSum adds up the balances returned.
	updateCount, returnedSum atomic.Int64
}

const returnNewItem = `"ReturnValues":"ALL_NEW"`

// listHotCases creates the table, whose items are in one partition and so in one stream shard.
func (t *table) listHotCases() []benchmarkCase {
	loads := []*hotCase{
		{name: "add", update: addToBalance},
		{name: "add, projected", update: addToBalance, isIndexed: true},
		{name: "add, ReturnValues", update: addToBalance, parameters: []string{returnNewItem}},
		{name: "add, ReturnConsumedCapacity", update: addToBalance, parameters: []string{`"ReturnConsumedCapacity":"INDEXES"`}},
		{name: "add, new attribute", update: addToBalance + " ADD credit_count :one"},
		{name: "other update", update: addAndKeepPrevious, parameters: []string{returnNewItem}},
		{name: "adds to 2 of 5 items", update: addToBalance, itemCount: 5},
		{name: "other updates of 2 of 5 items", update: addAndKeepPrevious, itemCount: 5},
	}
	cases := []benchmarkCase{t.newTaskCase("CreateTable", func(ctx context.Context, caller *wire.Caller) (transfer, error) {
		return transfer{}, t.createHotItems(ctx, caller, loads)
	}).markRequired()}
	itemCount := 0
	for _, load := range loads {
		load.firstIndex, load.itemCount = itemCount, max(load.itemCount, 1)
		itemCount += load.itemCount
		cases = append(cases, benchmarkCase{name: t.label + ": " + load.name, call: func(ctx context.Context, caller *wire.Caller, callIndex int) (transfer, error) {
			return t.updateHotItems(ctx, caller, load, callIndex)
		}})
	}
	readStream := func(ctx context.Context, caller *wire.Caller) (transfer, error) {
		recordCount := itemCount
		for _, load := range loads {
			recordCount += int(load.updateCount.Load())
		}
		return t.readRecords(ctx, caller, recordCount)
	}
	checkBalances := func(ctx context.Context, _ *wire.Caller) (transfer, error) {
		return transfer{}, t.checkHotBalances(ctx, loads)
	}
	return append(cases,
		t.newTaskCase("GetRecords, one shard", readStream),
		t.newTaskCase("check of the balances", checkBalances).markRequired(),
		t.newTaskCase("DeleteTable", t.deleteTable).markRequired())
}

func (t *table) createHotItems(ctx context.Context, caller *wire.Caller, loads []*hotCase) error {
	definition := t.defineTable()
	definition["AttributeDefinitions"] = wire.DefineStringAttributes("pk", "sk", "category")
	definition["GlobalSecondaryIndexes"] = []wire.Object{defineCategoryIndex()}
	if err := t.recreateTable(ctx, definition); err != nil {
		return err
	}
	for _, load := range loads {
		attributes := fmt.Sprintf(`"balance":{"N":"0"},"updated_at":{"S":"never"},"payload":{"S":"%s"}`, t.corpus[:t.payloadSize])
		if load.isIndexed {
			attributes += `,"category":{"S":"hot"}`
		}
		for offset := range load.itemCount {
			body := t.formatRequest(`"Item":{` + t.formatKeyAttributes(load.firstIndex+offset) + "," + attributes + "}")
			if _, err := caller.Call(ctx, wire.NewRequest(wire.PutItem, []byte(body))); err != nil {
				return err
			}
		}
	}
	return nil
}

// balanceItem is the part of an item that the checks read.
type balanceItem struct {
	Balance struct {
		N int64 `json:",string"`
	}
}

func (t *table) updateHotItems(ctx context.Context, caller *wire.Caller, load *hotCase, callIndex int) (transfer, error) {
	update := fmt.Sprintf(`"UpdateExpression":%q,"ExpressionAttributeValues":{":one":{"N":"1"},":now":{"S":"%020d"}}`, load.update, callIndex)
	operation, itemCount := wire.UpdateItem, 1
	body := t.formatKeyRequest(load.firstIndex, append([]string{update}, load.parameters...)...)
	if load.itemCount > 1 {
		first := callIndex % load.itemCount
		second := (first + 1 + callIndex/load.itemCount%(load.itemCount-1)) % load.itemCount
		operation, itemCount = wire.TransactWriteItems, 2
		body = fmt.Sprintf(`{"TransactItems":[{"Update":%s},{"Update":%s}]}`, t.formatKeyRequest(load.firstIndex+first, update), t.formatKeyRequest(load.firstIndex+second, update))
	}
	response, err := caller.Call(ctx, wire.NewRequest(operation, []byte(body)))
	if err != nil {
		return transfer{}, err
	}
	load.updateCount.Add(int64(itemCount))
	if decoder := wire.NewDecoder(response.Body); decoder.FindMember("Attributes") && decoder.FindMember("balance") && decoder.FindMember("N") {
		balance, _ := strconv.ParseInt(string(decoder.ReadString()), 10, 64) // A malformed one fails the check.
		load.returnedSum.Add(balance)
	}
	return transfer{itemCount, len(body) + len(response.Body)}, nil
}

// checkHotBalances checks that each call was applied once, and that the returned balances add up as 1 to n do.
func (t *table) checkHotBalances(ctx context.Context, loads []*hotCase) error {
	var output struct{ Items []balanceItem }
	if err := t.client.CallJSON(ctx, wire.Scan, wire.Object{"TableName": t.name}, &output); err != nil {
		return err
	}
	for _, load := range loads {
		var total int64
		for _, stored := range output.Items[min(load.firstIndex, len(output.Items)):min(load.firstIndex+load.itemCount, len(output.Items))] {
			total += stored.Balance.N
		}
		count := load.updateCount.Load()
		if total != count {
			return fmt.Errorf("the balances of %q add up to %d, expected %d", load.name, total, count)
		}
		if actual, expected := load.returnedSum.Load(), count*(count+1)/2; slices.Contains(load.parameters, returnNewItem) && actual != expected {
			return fmt.Errorf("the balances that %q returned add up to %d, expected %d", load.name, actual, expected)
		}
	}
	return nil
}
