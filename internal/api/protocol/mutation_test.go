package protocol

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

var replacementValues = []string{`null`, `{}`, `[]`, `[null]`, `[{}]`, `{"":null}`, `""`, `"x"`, `0`, `-1`, `9223372036854775807`, `1e300`, `false`}

// visitMutations calls visit once for each replacement of each member or element under node.
func visitMutations(node any, visit func()) {
	replaceChild := func(child any, setChild func(any)) {
		for _, replacement := range replacementValues {
			setChild(json.RawMessage(replacement))
			visit()
		}
		setChild(child)
		visitMutations(child, visit)
	}
	switch node := node.(type) {
	case map[string]any:
		for name, child := range node {
			replaceChild(child, func(value any) { node[name] = value })
		}
	case []any:
		for index, child := range node {
			replaceChild(child, func(value any) { node[index] = value })
		}
	}
}

func TestReplacingAnyMemberCausesNoServerError(t *testing.T) {
	const (
		capacity    = `"ProvisionedThroughput":{"ReadCapacityUnits":1,"WriteCapacityUnits":1}`
		warm        = `"WarmThroughput":{"ReadUnitsPerSecond":12000,"WriteUnitsPerSecond":4000}`
		definitions = `"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"at","AttributeType":"N"}]`
		keySchema   = `"KeySchema":[{"AttributeName":"id","KeyType":"HASH"},{"AttributeName":"at","KeyType":"RANGE"}]`
		index       = keySchema + `,"Projection":{"ProjectionType":"INCLUDE","NonKeyAttributes":["note"]}`
	)
	mutationCount := 0
	checkMutations := func(getFixture func() *fixture, operation, body string) {
		var request any
		if err := json.Unmarshal([]byte(body), &request); err != nil {
			t.Fatal(err)
		}
		visitMutations(request, func() {
			mutationCount++
			mutated, _ := json.Marshal(request) // Every value came from JSON.
			if response := getFixture().sendCall(operation, string(mutated)); response.Status >= 500 {
				t.Errorf("%s %s: status %d, %s", operation, mutated, response.Status, response.Body)
			}
		})
	}
	createFixture := func() *fixture { return newFixture(t, kvtest.NewModel()) }
	for operation, body := range map[string]string{
		"CreateTable": `{"TableName":"refunds",` + definitions + `,` + keySchema + `,` + capacity + `,` + warm + `,"Tags":[{"Key":"a","Value":"b"}],
			"LocalSecondaryIndexes":[{"IndexName":"local",` + index + `}],"GlobalSecondaryIndexes":[{"IndexName":"global",` + index + `,` + capacity + `}],
			"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`,
		"UpdateTable": `{"TableName":"accounts",` + definitions + `,"GlobalSecondaryIndexUpdates":[{"Create":{"IndexName":"global",` + index + `,` + warm +
			`,"OnDemandThroughput":{"MaxReadRequestUnits":1,"MaxWriteRequestUnits":1}}}]}`,
		"UpdateTimeToLive": `{"TableName":"accounts","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"at"}}`,
		"TagResource":      `{"ResourceArn":"` + accountsARN + `","Tags":[{"Key":"a","Value":"b"}]}`,
		"UntagResource":    `{"ResourceArn":"` + accountsARN + `","TagKeys":["a"]}`,
		"ListTables":       `{"ExclusiveStartTableName":"accounts","Limit":1}`,
		"ListStreams":      `{"TableName":"accounts","Limit":1}`,
	} {
		createFixture().requireSuccess(operation, body)
		checkMutations(createFixture, operation, body)
	}

	shared := createFixture()
	getShared := func() *fixture { return shared }
	for _, valid := range validCalls {
		checkMutations(getShared, valid.operation, valid.body)
	}
	describeBody, iteratorBody, recordsBody := shared.openStream()
	checkMutations(getShared, "DescribeStream", `{"Limit":1,"ExclusiveStartShardId":null,"ShardFilter":null,`+describeBody[1:])
	checkMutations(getShared, "GetShardIterator", `{"Timestamp":1,`+strings.Replace(iteratorBody[1:], "TRIM_HORIZON", "AT_TIMESTAMP", 1))
	checkMutations(getShared, "GetRecords", `{"Limit":1,`+recordsBody[1:])
	t.Logf("%d requests", mutationCount)
}
