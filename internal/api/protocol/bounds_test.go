package protocol

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

// joinFormatted formats each index below count, and joins the results.
func joinFormatted(format, separator string, count int) string {
	texts := make([]string, count)
	for i := range texts {
		texts[i] = strings.ReplaceAll(format, "%d", fmt.Sprint(i))
	}
	return strings.Join(texts, separator)
}

// putItems stores the accounts "0", "1" and so on, each with the attribute v.
func (f *fixture) putItems(count int, valueJSON string) {
	for i := range count {
		f.requireSuccess("PutItem", fmt.Sprintf(`{"TableName":"accounts","Item":{"id":{"S":"%d"},"v":%s}}`, i, valueJSON))
	}
}

// Simulated time keeps the timeout of a call independent of the speed of the machine.
func TestResponsesOfLongNumbersAreBounded(t *testing.T) {
	synctest.Test(t, checkResponsesOfLongNumbers)
}

func checkResponsesOfLongNumbers(t *testing.T) {
	const itemCount, itemJSONSize = 18, 4 << 20 // Each item has a size of 93 kB.
	f := newFixture(t, kvtest.NewModel())
	f.putItems(itemCount, `{"L":[`+repeatElement(`{"N":"1e125"}`, itemJSONSize/135)+`]}`)
	// readAll follows a call's continuations, and returns the number of items in all responses.
	readAll := func(operation, body string, maxBytes int, getNextBody func(members map[string]json.RawMessage) string) (count int) {
		for body != "" {
			response, members := f.sendCall(operation, body), map[string]json.RawMessage{}
			if err := json.Unmarshal(response.Body, &members); err != nil || response.Status != 200 || len(response.Body) > maxBytes {
				t.Fatalf("%s: status %d, %d bytes, error %v", operation, response.Status, len(response.Body), err)
			}
			count += strings.Count(string(response.Body), `"v":`)
			body = getNextBody(members)
		}
		return count
	}
	continueIf := func(hasMore bool, format string, member json.RawMessage) string {
		if !hasMore {
			return ""
		}
		return fmt.Sprintf(format, member)
	}
	_, _, recordsBody := f.openStream()
	for operation, count := range map[string]int{
		"BatchGetItem": readAll("BatchGetItem", `{"RequestItems":{"accounts":{"Keys":[`+joinFormatted(`{"id":{"S":"%d"}}`, ",", itemCount)+`]}}}`, 25<<20,
			func(members map[string]json.RawMessage) string {
				return continueIf(string(members["UnprocessedKeys"]) != "{}", `{"RequestItems":%s}`, members["UnprocessedKeys"])
			}),
		"Scan": readAll("Scan", `{"TableName":"accounts"}`, 13<<20, func(members map[string]json.RawMessage) string {
			return continueIf(members["LastEvaluatedKey"] != nil, `{"TableName":"accounts","ExclusiveStartKey":%s}`, members["LastEvaluatedKey"])
		}),
		"GetRecords": readAll("GetRecords", recordsBody, 13<<20, func(members map[string]json.RawMessage) string {
			return continueIf(string(members["Records"]) != "[]", `{"ShardIterator":%s}`, members["NextShardIterator"])
		}),
	} {
		if count != itemCount {
			t.Errorf("%s returned %d items, expected %d", operation, count, itemCount)
		}
	}

	const target = `"TableName":"accounts","Key":{"id":{"S":"%d"}}`
	f.checkError("TransactGetItems", `{"TransactItems":[`+joinFormatted(`{"Get":{`+target+`}}`, ",", itemCount)+`]}`, validation, "bytes of JSON")
	response := f.sendCall("TransactWriteItems", `{"TransactItems":[`+joinFormatted(`{"ConditionCheck":{`+target+
		`,"ConditionExpression":"attribute_not_exists(id)","ReturnValuesOnConditionCheckFailure":"ALL_OLD"}}`, ",", itemCount)+`]}`)
	reasonCount, omittedCount := strings.Count(string(response.Body), `"Code":"Cond`), strings.Count(string(response.Body), "item is omitted")
	if len(response.Body) > MaxResponseBytes || reasonCount != itemCount || omittedCount != 3 {
		t.Errorf("the cancellation has %d bytes, %d reasons and %d omitted items", len(response.Body), reasonCount, omittedCount)
	}
}

func TestCostlyFilterEndsThePageEarly(t *testing.T) {
	const itemCount = 600
	f := newFixture(t, kvtest.NewModel())
	f.putItems(itemCount, `{"NULL":true}`)
	filter := `{"TableName":"accounts","Select":"COUNT","ScanFilter":{` + joinFormatted(`"a%d":{"ComparisonOperator":"NULL"}`, ",", 9000) + `}`
	first := f.requireSuccess("Scan", filter+`}`).(map[string]any)
	cursor, _ := json.Marshal(first["LastEvaluatedKey"])
	second := f.requireSuccess("Scan", filter+`,"ExclusiveStartKey":`+string(cursor)+`}`).(map[string]any)
	if first["LastEvaluatedKey"] == nil || first["Count"].(float64)+second["Count"].(float64) != itemCount {
		t.Errorf("the pages are %v and %v", first, second)
	}
}

func TestRepeatedLongNamesAreRefused(t *testing.T) {
	newFixture(t, kvtest.NewModel()).checkError("Scan", `{"TableName":"accounts","FilterExpression":"a IN (`+repeatElement("#n", 100)+`)",
		"ExpressionAttributeNames":{"#n":"`+strings.Repeat("n", 60_000)+`"}}`, validation, "counted at each use")
}

// BenchmarkCostlyExpressions runs small requests that ask many questions about large values.
func BenchmarkCostlyExpressions(b *testing.B) {
	longList := `{"L":[` + repeatElement(`{"NULL":true}`, 190_000) + `]}`
	formatChecks := func(condition, members string) string {
		return `{"TransactItems":[` + joinFormatted(`{"ConditionCheck":{"TableName":"accounts","Key":{"id":{"S":"%d"}},
			"ConditionExpression":"`+condition+`"`+members+`}}`, ",", 10) + `]}`
	}
	const absentValue = `,"ExpressionAttributeValues":{":a":{"S":"a"}}`
	legacyIn := `{"ComparisonOperator":"IN","AttributeValueList":[` + joinFormatted(`{"S":"%d`+strings.Repeat("x", 130)+`"}`, ",", 9000) + `]}`
	for _, benchmark := range []struct {
		name, valueJSON, operation, body string
		itemCount                        int
	}{
		{"list-index", longList, "TransactWriteItems", formatChecks(strings.Repeat("a IN ("+repeatElement("v[189999]", 100)+") OR ", 3)+"a<>b", ""), 10},
		{"contains", longList, "TransactWriteItems", formatChecks(strings.Repeat("contains(v,:a) OR ", 140)+"a<>b", absentValue), 10},
		{"size", longList, "TransactWriteItems", formatChecks(strings.Repeat("size(v)=:a OR ", 90)+"a<>b", absentValue), 10},
		{"legacy-in-filter", `{"S":"` + strings.Repeat("x", 134) + `"}`, "Scan", `{"TableName":"accounts","ScanFilter":{"v":` + legacyIn + `}}`, 5000},
		{"legacy-in-expected", `{"NULL":true}`, "DeleteItem", `{` + aliceTarget + `,"Expected":{"v":` + legacyIn + `}}`, 0},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			f := newFixture(b, kvtest.NewModel())
			f.putItems(benchmark.itemCount, benchmark.valueJSON)
			request := f.caller
			request.Operation, request.Body = benchmark.operation, []byte(benchmark.body)
			for b.Loop() {
				ctx, cancel := context.WithTimeout(b.Context(), 5*time.Second)
				response := f.handler.Handle(ctx, &request, nil)
				cancel()
				if response.ErrorCode == validation {
					b.Fatalf("%s", response.Body)
				}
			}
		})
	}
}
