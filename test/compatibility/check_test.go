package compatibility

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func newServiceClient(t *testing.T, backend kv.Store) client {
	return newHandlerClient(t, table.NewService(table.Config{Store: backend}))
}

// checkDataSet uses the data in backend as the recording's clients would after an upgrade.
func checkDataSet(t *testing.T, backend kv.Store, recorded transcript) {
	laminatest.RequireNoError(t, catalog.ClaimFormat(t.Context(), backend))
	service := table.NewService(table.Config{Store: backend})
	api := newHandlerClient(t, service)
	checkReads(api, recorded)
	checkRetries(api, recorded)
	checkReads(api, recorded) // No retry changed an item or added a stream record.
	checkStreamContinues(api, recorded)
	checkIndexesFollowWrites(api)

	stop := startBackgroundWork(t, service)
	defer stop()
	time.Sleep(time.Until(recorded.WallTime) + sessionLifetime + 10*time.Second)
	checkBackgroundWork(api)
	checkRetries(api, recorded) // The expiry of tokens has run, and has kept these.
	reports, err := service.Verify(t.Context(), nil)
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "verified table count", len(reports), 5)
	for _, report := range reports {
		if len(report.Problems) > 0 {
			t.Errorf("table %s has the problems %v", report.TableName, report.Problems)
		}
	}
}

func checkReads(api client, recorded transcript) {
	api.t.Helper()
	for _, expected := range recorded.Reads {
		checkResponse(api, "read", expected)
	}
}

func checkRetries(api client, recorded transcript) {
	api.t.Helper()
	for _, expected := range recorded.Writes {
		checkResponse(api, "retry", expected)
	}
	reused := api.sendCall(newCall("TransactWriteItems", "%s", formatPayment(`"ClientRequestToken":"payment-explicit",`, "explicit", 26)))
	laminatest.RequireEqual(api.t, "error of a token that is reused for another request", reused.Response["__type"], any("com.amazonaws.dynamodb.v20120810#IdempotentParameterMismatchException"))
}

func checkResponse(api client, description string, expected call) {
	api.t.Helper()
	actual := api.sendCall(expected)
	if actual.Status != expected.Status {
		api.t.Errorf("%s %s %.200s: status %d, expected %d: %.300v", description, expected.Operation, expected.Body, actual.Status, expected.Status, actual.Response)
	} else if err := compareJSON("response", actual.Response, expected.Response); err != nil {
		api.t.Errorf("%s %s %.200s: %v", description, expected.Operation, expected.Body, err)
	}
}

// variableMembers are wording, opaque handles, and values that are measured in the background.
var variableMembers = []string{"message", "Message", "NextShardIterator", "ItemCount", "TableSizeBytes", "IndexSizeBytes", "LatestSequenceNumber", "LagMillis"}

// compareJSON reports the first difference. An object may have gained members, unless it is an item.
func compareJSON(path string, actual, expected any) error {
	switch expected := expected.(type) {
	case map[string]any:
		object, isObject := actual.(map[string]any)
		if _, isItem := expected["id"]; !isObject || (isItem && len(object) != len(expected)) {
			return fmt.Errorf("%s is %.300v, expected %.300v", path, actual, expected)
		}
		for name, member := range expected {
			if _, exists := object[name]; exists && slices.Contains(variableMembers, name) {
				continue
			}
			if err := compareJSON(path+"."+name, object[name], member); err != nil {
				return err
			}
		}
	case []any:
		array, _ := actual.([]any)
		if len(array) != len(expected) {
			return fmt.Errorf("%s has %d elements, expected %d", path, len(array), len(expected))
		}
		for index := range expected {
			if err := compareJSON(fmt.Sprintf("%s[%d]", path, index), array[index], expected[index]); err != nil {
				return err
			}
		}
	default:
		if actual != expected {
			return fmt.Errorf("%s is %v, expected %v", path, actual, expected)
		}
	}
	return nil
}

// checkStreamContinues adds to an item whose head has a correction, and reads that
// change through the release's iterators.
func checkStreamContinues(api client, recorded transcript) {
	t := api.t
	added := api.sendCall(withKey("after-upgrade", newCall("UpdateItem", `{%s}`, formatAdd("fees", 100))))
	laminatest.RequireEqual(t, "status of a new write", added.Status, http.StatusOK)
	var records []any
	for _, iterator := range recorded.OpenIterators {
		records = append(records, api.requireSuccess("GetRecords", `{"ShardIterator":%q}`, iterator).Response["Records"].([]any)...)
	}
	laminatest.RequireEqual(t, "new record count", len(records), 1)
	change := getMember(records[0], "dynamodb")
	laminatest.RequireEqual(t, "old balance", getMember(change, "OldImage", "balance", "N"), any("1006"))
	laminatest.RequireEqual(t, "new balance", getMember(change, "NewImage", "balance", "N"), any("1106"))
	if number := getMember(change, "SequenceNumber").(string); number <= recorded.LastSequenceNumber {
		t.Errorf("the new sequence number %s is not above the recorded %s", number, recorded.LastSequenceNumber)
	}
}

func countIndexEntries(api client, tableName, indexName, attribute, value string) int {
	api.t.Helper()
	result := api.requireSuccess("Query", `{"TableName":%q,"IndexName":%q,"KeyConditionExpression":"#k = :v",
		"ExpressionAttributeNames":{"#k":%q},"ExpressionAttributeValues":{":v":{"S":%q}}}`, tableName, indexName, attribute, value)
	return int(result.Response["Count"].(float64))
}

// checkIndexesFollowWrites changes items whose entries are in buckets, or whose attributes are in chunks.
func checkIndexesFollowWrites(api client) {
	settle := func(id string, sequence int) {
		api.requireSuccess("UpdateItem", `{"TableName":"payments","Key":{"id":{"S":%q},"sequence":{"N":"%d"}},"UpdateExpression":"SET #s = :s",
			"ExpressionAttributeNames":{"#s":"state"},"ExpressionAttributeValues":{":s":{"S":"CLOSED"}}}`, id, sequence)
	}
	for index := 1; index < hotPaymentCount; index++ {
		settle(fmt.Sprint("hot-", index), 0)
	}
	settle("large", 1)
	laminatest.RequireEqual(api.t, "PENDING entry count", countIndexEntries(api, "payments", "by-state", "state", "PENDING"), 1)
	laminatest.RequireEqual(api.t, "CLOSED entry count", countIndexEntries(api, "payments", "by-state", "state", "CLOSED"), hotPaymentCount)
}

// checkBackgroundWork expects the recorded backfill jobs and expiry entry to have been processed.
func checkBackgroundWork(api client) {
	t := api.t
	orders := api.requireSuccess("DescribeTable", `{"TableName":"orders"}`).Response
	laminatest.RequireEqual(t, "index status", getMember(orders, "Table", "GlobalSecondaryIndexes", 0, "IndexStatus"), any("ACTIVE"))
	laminatest.RequireEqual(t, "backfilled entry count", countIndexEntries(api, "orders", "by-buyer", "buyer", "buyer-1"), orderCount/2)
	laminatest.RequireEqual(t, "unexpired session count", api.requireSuccess("Scan", `{"TableName":"sessions"}`).Response["Count"], any(0.0))
}
