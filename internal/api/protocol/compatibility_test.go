package protocol

import (
	"fmt"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

const (
	createLedger = `{"TableName":"ledger","ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":5},
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"},{"AttributeName":"serial","KeyType":"RANGE"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"serial","AttributeType":"S"},
			{"AttributeName":"kind","AttributeType":"S"}],
		"GlobalSecondaryIndexes":[{"IndexName":"by-kind","KeySchema":[{"AttributeName":"kind","KeyType":"HASH"}],
			"Projection":{"ProjectionType":"ALL"},"ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":5}}]}`
	aliceKeyConditions = `"KeyConditions":{"id":{"ComparisonOperator":"EQ","AttributeValueList":[{"S":"alice"}]}}`
)

// newLedgerFixture adds the table "ledger", in which alice has the serials "a", "b" and "c".
func newLedgerFixture(t *testing.T) *fixture {
	f := newFixture(t, kvtest.NewModel())
	f.requireSuccess("CreateTable", createLedger)
	for _, serial := range []string{"a", "b", "c"} {
		f.requireSuccess("PutItem", fmt.Sprintf(
			`{"TableName":"ledger","Item":{"id":{"S":"alice"},"serial":{"S":%[1]q},"kind":{"S":"debit"},"note":{"S":%[1]q}}}`, serial))
	}
	return f
}

func TestKeyConditionsAccompanyFilterAndProjectionExpressions(t *testing.T) {
	f := newLedgerFixture(t)
	const prefix = `{"TableName":"ledger",` + aliceKeyConditions
	f.checkResult("Query", prefix+`,"FilterExpression":"#n = :b","ProjectionExpression":"#n",
		"ExpressionAttributeNames":{"#n":"note"},"ExpressionAttributeValues":{":b":{"S":"b"}}}`,
		`{"Count":1,"ScannedCount":3,"Items":[{"note":{"S":"b"}}]}`)
	f.checkError("Query", prefix+`,"KeyConditionExpression":"id = :a","ExpressionAttributeValues":{":a":{"S":"a"}}}`, validation, "{KeyConditions}")
	f.checkError("Query", prefix+`,"FilterExpression":"attribute_exists(note)","AttributesToGet":["note"]}`, validation, "AttributesToGet")
	f.checkError("Query", `{"TableName":"ledger","KeyConditions":{"id":{"ComparisonOperator":"NULL"}},"ProjectionExpression":"note"}`,
		validation, "not an indexable operation")
}

func TestQueryHasNoCursorAfterLastAllowedKey(t *testing.T) {
	f := newLedgerFixture(t)
	for _, testCase := range []struct {
		sortCondition        string
		isForward, hasCursor bool
		limit                int
	}{
		{sortCondition: "serial = :b", isForward: true, limit: 1},
		{sortCondition: "serial = :b", limit: 1},
		{sortCondition: "serial <= :b", isForward: true, limit: 2},
		{sortCondition: "serial <= :b", isForward: true, limit: 1, hasCursor: true},
		{sortCondition: "serial <= :b", limit: 1, hasCursor: true},
		{sortCondition: "serial >= :b", limit: 2},
		{sortCondition: "serial >= :b", isForward: true, limit: 1, hasCursor: true},
		{sortCondition: "serial BETWEEN :b AND :b", isForward: true, limit: 1},
		{sortCondition: "serial < :b", isForward: true, limit: 1, hasCursor: true},
		{sortCondition: "begins_with(serial, :b)", limit: 1},
		{sortCondition: "begins_with(serial, :b)", isForward: true, limit: 1, hasCursor: true},
	} {
		page := f.requireSuccess("Query", fmt.Sprintf(`{"TableName":"ledger","KeyConditionExpression":"id = :id AND %s","ScanIndexForward":%t,"Limit":%d,
			"ExpressionAttributeValues":{":id":{"S":"alice"},":b":{"S":"b"}}}`, testCase.sortCondition, testCase.isForward, testCase.limit)).(map[string]any)
		if _, hasCursor := page["LastEvaluatedKey"]; hasCursor != testCase.hasCursor || page["Count"] != float64(testCase.limit) {
			t.Errorf("%+v: the page is %v", testCase, page)
		}
	}

	f.requireSuccess("PutItem", `{"TableName":"accounts","Item":`+aliceKey+`}`)
	f.checkResult("Query", `{"TableName":"accounts","Limit":1,`+aliceKeyConditions+`}`, `{"Count":1,"ScannedCount":1,"Items":[`+aliceKey+`]}`)
	// Index keys are not unique, so more entries may follow an equal one.
	cursor := f.requireSuccess("Query", `{"TableName":"ledger","IndexName":"by-kind","Limit":1,"KeyConditionExpression":"kind = :kind",
		"ExpressionAttributeValues":{":kind":{"S":"debit"}}}`, "LastEvaluatedKey")
	if cursor == nil {
		t.Error("the first of three equal index keys has no LastEvaluatedKey")
	}
}

func TestInvalidOperandsAreRefusedBeforeAnyRead(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	f.checkError("Scan", `{"TableName":"accounts","FilterExpression":"attribute_type(a, b)"}`, validation, "function: attribute_type")
	for _, update := range []string{"SET a = list_append(b, c) + d", "SET a = if_not_exists(b, list_append(c, d)) - list_append(c, d)"} {
		f.checkError("UpdateItem", `{`+aliceTarget+`,"UpdateExpression":"`+update+`","ConditionExpression":"attribute_exists(id)"}`, validation, "operand type: L")
	}
}

func TestInvalidTagsAreRefused(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	const prefix = `{"ResourceArn":"` + accountsARN + `",`
	for _, testCase := range [][3]string{
		{"TagResource", `"Tags":[{"Key":"team"}]}`, "tags.member.value"},
		{"TagResource", `"Tags":[{"Key":"team","Value":null}]}`, "tags.member.value"},
		{"TagResource", `"Tags":[{"Key":"te!am","Value":""}]}`, "Tag Key provided is invalid"},
		{"TagResource", `"Tags":[{"Key":"team","Value":"a\u0000"}]}`, "Tag Value provided is invalid"},
	} {
		f.checkError(testCase[0], prefix+testCase[1], validation, testCase[2])
	}
	f.requireSuccess("TagResource", prefix+`"Tags":[]}`)
	f.requireSuccess("UntagResource", prefix+`"TagKeys":[]}`)
	f.checkError("CreateTable", `{"Tags":[{"Key":"team"}],`+formatCreateTable("refunds")[1:], validation, "tags.member.value")
	f.requireSuccess("TagResource", prefix+`"Tags":[{"Key":"équipe +-=._:/@1","Value":""}]}`)
	f.checkResult("ListTagsOfResource", `{"ResourceArn":"`+accountsARN+`"}`, `{"Tags":[{"Key":"équipe +-=._:/@1","Value":""}]}`)
}

func TestInvalidTableUpdatesAreRefused(t *testing.T) {
	const (
		ledger, accounts = `{"TableName":"ledger",`, `{"TableName":"accounts",`
		sameThroughput   = `"ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":5}`
		newThroughput    = `"ProvisionedThroughput":{"ReadCapacityUnits":6,"WriteCapacityUnits":5}`
		deleteIndex      = `"GlobalSecondaryIndexUpdates":[{"Delete":{"IndexName":"by-kind"}}]`
		updateIndex      = `"GlobalSecondaryIndexUpdates":[{"Update":{"IndexName":"by-kind"`
		enableStream     = `"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}`
	)
	formatCreateIndex := func(attribute, attributeType, members string) string {
		return fmt.Sprintf(`"AttributeDefinitions":[{"AttributeName":%[1]q,"AttributeType":%[2]q}],"GlobalSecondaryIndexUpdates":[{"Create":{%[3]s
			"IndexName":"added","KeySchema":[{"AttributeName":%[1]q,"KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}}]`, attribute, attributeType, members)
	}
	for _, testCase := range [][2]string{
		{ledger + formatCreateIndex("serial", "N", sameThroughput+","), "Attributes cannot be redefined"},
		{ledger + formatCreateIndex("kind", "B", sameThroughput+","), "Attributes cannot be redefined"},
		{ledger + deleteIndex + "," + newThroughput, "while updating table IOPS"},
		{ledger + updateIndex + `}}]`, "must be specified for index: by-kind"},
		{ledger + updateIndex + "," + sameThroughput + `}}]`, "for the index by-kind will not change"},
		{ledger + updateIndex + `,"OnDemandThroughput":{"MaxReadRequestUnits":5}}}]`, "OnDemandThroughput cannot be specified"},
		{ledger + updateIndex + "," + newThroughput + `}},{"Delete":{"IndexName":"by-kind"}}]`, "Only one global secondary index update per index"},
		{accounts + `"StreamSpecification":{"StreamEnabled":false,"StreamViewType":"KEYS_ONLY"}`, "should not be specified"},
		{accounts + `"OnDemandThroughput":{}`, "at least one of MaxReadRequestUnits"},
		{accounts + `"OnDemandThroughput":{"MaxWriteRequestUnits":0}`, "outside of valid range"},
		{accounts + `"WarmThroughput":{}`, "at least one of ReadUnitsPerSecond"},
		{accounts + `"SSESpecification":{"Enabled":false,"SSEType":"KMS"}`, "if Enabled is false"},
		{accounts + `"DeletionProtectionEnabled":true,"MultiRegionConsistency":"STRONG"`, "not supported"},
	} {
		newLedgerFixture(t).checkError("UpdateTable", testCase[0]+"}", validation, testCase[1])
	}

	for request, expected := range map[string][]string{
		formatCreateIndex("note", "S", "") + `,"BillingMode":"PAY_PER_REQUEST"`: {"PAY_PER_REQUEST", `"added"`},
		formatCreateIndex("note", "S", sameThroughput+",") + "," + enableStream: {"LatestStreamArn", `"added"`},
		newThroughput + "," + enableStream:                                      {"LatestStreamArn", `"ReadCapacityUnits":6`},
	} {
		f := newLedgerFixture(t)
		f.requireSuccess("UpdateTable", ledger+request+"}")
		description := string(f.sendCall("DescribeTable", `{"TableName":"ledger"}`).Body)
		if !strings.Contains(description, expected[0]) || !strings.Contains(description, expected[1]) {
			t.Errorf("after %s the table is %s, expected %q", request, description, expected)
		}
	}

	f := newLedgerFixture(t)
	f.requireSuccess("UpdateTable", ledger+deleteIndex+","+enableStream+"}")
	description := string(f.sendCall("DescribeTable", `{"TableName":"ledger"}`).Body)
	if !strings.Contains(description, "LatestStreamArn") || strings.Contains(description, "by-kind") {
		t.Errorf("the table is %s, expected a stream and no index by-kind", description)
	}

	f = newLedgerFixture(t)
	f.requireSuccess("UpdateTable", accounts+`"WarmThroughput":{"ReadUnitsPerSecond":20000}}`)
	f.checkError("UpdateTable", accounts+`"WarmThroughput":{"ReadUnitsPerSecond":15000}}`, validation, "decreasing WarmThroughput")
	f.requireSuccess("UpdateTable", ledger+formatCreateIndex("note", "S", sameThroughput+",")+"}")
	f.checkError("UpdateTable", ledger+deleteIndex+"}", "LimitExceededException", "Only 1 online index")
	f.requireSuccess("UpdateTable", ledger+`"GlobalSecondaryIndexUpdates":[{"Delete":{"IndexName":"added"}}]}`)
}

func TestAbsentFeaturesAreDescribedAsDisabled(t *testing.T) {
	f := newLedgerFixture(t)
	const ledger, absent, notFound = `{"TableName":"ledger"}`, `{"TableName":"absent"}`, "ResourceNotFoundException"
	f.checkResult("DescribeContributorInsights", ledger, `{"TableName":"ledger","ContributorInsightsStatus":"DISABLED"}`)
	f.checkResult("DescribeContributorInsights", `{"TableName":"ledger","IndexName":"by-kind"}`,
		`{"TableName":"ledger","IndexName":"by-kind","ContributorInsightsStatus":"DISABLED"}`)
	f.checkResult("ListContributorInsights", `{}`, `{"ContributorInsightsSummaries":[]}`)
	f.checkResult("ListContributorInsights", ledger, `{"ContributorInsightsSummaries":[]}`)
	f.checkResult("DescribeKinesisStreamingDestination", ledger, `{"TableName":"ledger","KinesisDataStreamDestinations":[]}`)
	f.checkResult("ListGlobalTables", `{}`, `{"GlobalTables":[]}`)
	f.checkResult("ListBulkOperations", `{}`, `{"BulkOperationsSummaryList":[]}`)
	for _, testCase := range [][4]string{
		{"DescribeContributorInsights", absent, notFound, "Table: absent not found"},
		{"DescribeContributorInsights", `{"TableName":"ledger","IndexName":"absent"}`, notFound, "Index: absent not found"},
		{"ListContributorInsights", absent, notFound, "Table: absent not found"},
		{"DescribeKinesisStreamingDestination", absent, notFound, "Table: absent not found"},
		{"DescribeTableReplicaAutoScaling", ledger, notFound, "Global table with name: 'ledger' does not exist"},
		{"GetResourcePolicy", `{"ResourceArn":"` + accountsARN + `"}`, "PolicyNotFoundException", accountsARN},
		{"GetResourcePolicy", `{"ResourceArn":"` + accountsARN + `/stream/2027"}`, "PolicyNotFoundException", accountsARN},
		{"GetResourcePolicy", `{"ResourceArn":"` + accountsARN + `2"}`, notFound, "Table: accounts2 not found"},
		{"DescribeGlobalTable", `{"GlobalTableName":"ledger"}`, "GlobalTableNotFoundException", "'ledger'"},
		{"DescribeGlobalTableSettings", `{"GlobalTableName":"ledger"}`, "GlobalTableNotFoundException", "'ledger'"},
		{"DescribeBulkOperation", `{"BulkOperationArn":"arn"}`, notFound, "arn"},
		{"UpdateContributorInsights", ledger, "UnknownOperationException", "no Contributor Insights"},
	} {
		f.checkError(testCase[0], testCase[1], testCase[2], testCase[3])
	}
	f.caller.Rights = nil
	f.checkError("DescribeTableReplicaAutoScaling", ledger, "AccessDeniedException", "ledger")
	f.checkError("GetResourcePolicy", `{"ResourceArn":"`+accountsARN+`"}`, "AccessDeniedException", "accounts")
}
