package schema

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

const validTable = `{"BillingMode": "PAY_PER_REQUEST",
	"AttributeDefinitions": [{"AttributeName": "payer", "AttributeType": "S"}, {"AttributeName": "id", "AttributeType": "B"}, {"AttributeName": "time", "AttributeType": "N"}],
	"KeySchema": [{"AttributeName": "payer", "KeyType": "HASH"}, {"AttributeName": "id", "KeyType": "RANGE"}],
	"LocalSecondaryIndexes": [{"IndexName": "local", "Projection": {"ProjectionType": "KEYS_ONLY"},
		"KeySchema": [{"KeyType": "HASH", "AttributeName": "payer"}, {"KeyType": "RANGE", "AttributeName": "time"}]}],
	"GlobalSecondaryIndexes": [{"IndexName": "global", "Projection": {"ProjectionType": "INCLUDE", "NonKeyAttributes": ["note"]},
		"KeySchema": [{"KeyType": "HASH", "AttributeName": "time"}, {"KeyType": "HASH", "AttributeName": "id"}, {"KeyType": "RANGE", "AttributeName": "payer"}]}],
	"StreamSpecification": {"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"}, "Tags": [{"Key": "team", "Value": "risk"}]}`

func parseRequest[Request any](t *testing.T, body string) *Request {
	t.Helper()
	request := new(Request)
	if err := json.Unmarshal([]byte(body), request); err != nil {
		t.Fatal(err)
	}
	return request
}

// checkError expects no error if expected is empty.
func checkError(t *testing.T, input string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
		t.Errorf("%s: error is %v, expected %q", input, err, expected)
	}
}

func buildValidTable(t *testing.T) *catalog.Table {
	table, err := parseRequest[CreateTableRequest](t, validTable).BuildTable("payments", time.Now())
	checkError(t, "valid table", err, "")
	table.Stream = &catalog.Stream{View: catalog.ViewNewImage}
	return table
}

func TestCreateTableNamesEachFault(t *testing.T) {
	for _, testCase := range []struct{ old, replacement, expected string }{
		{"PAY_PER_REQUEST", "PROVISIONED", "must both be specified"},
		{"PAY_PER_REQUEST", "free", "at 'billingMode'"},
		{`"N"`, `"BOOL"`, "attributeDefinitions.3.member.attributeType"},
		{`"N"}`, `"N"}, {"AttributeName": "unused", "AttributeType": "S"}`, "does not exactly match"},
		{`"time", "AttributeType"`, `"id", "AttributeType"`, "duplicated: id"},
		{`"time", "AttributeType"`, `"other", "AttributeType"`, "not defined in AttributeDefinitions"},
		{`"HASH"`, `"RANGE"`, "first KeySchemaElement"},
		{`"RANGE"`, `"HASH"`, "second KeySchemaElement"},
		{`"HASH", "AttributeName": "payer"`, `"HASH", "AttributeName": "id"`, "same leading hash key"},
		{`"RANGE", "AttributeName": "payer"`, `"RANGE", "AttributeName": "id"`, "same name: id"},
		{`"global"`, `"local"`, "Duplicate index name"},
		{`"global"`, `"a b"`, "regular expression"},
		{`{"ProjectionType": "KEYS_ONLY"}`, "null", "must not be null"},
		{"INCLUDE", "ALL", "NonKeyAttributes is specified"},
		{`"note"`, `"note", "note"`, "Duplicate element"},
		{`"NEW_IMAGE"`, "null", "StreamViewType must be specified"},
		{`"team"`, `"aws:team"`, "prefixed with aws:"},
		{`"team"`, `"lamina:require-token"`, "true or false"},
		{`"Tags"`, `"SSESpecification": {"Enabled": true}, "Tags"`, "SSESpecification is not supported"},
	} {
		_, err := parseRequest[CreateTableRequest](t, strings.Replace(validTable, testCase.old, testCase.replacement, 1)).BuildTable("payments", time.Now())
		checkError(t, testCase.replacement, err, testCase.expected)
	}
}

const (
	throughputMember = `"ProvisionedThroughput": {"ReadCapacityUnits": 5, "WriteCapacityUnits": 5}`
	createIndexBody  = `{"AttributeDefinitions": [{"AttributeName": "time", "AttributeType": "N"}], "GlobalSecondaryIndexUpdates": [{"Create":
		{"IndexName": "added", "Projection": {"ProjectionType": "ALL"}, "KeySchema": [{"AttributeName": "time", "KeyType": "HASH"}]}}]}`
)

func applyUpdate(request *UpdateTableRequest, table *catalog.Table) error {
	if err := request.Validate(); err != nil {
		return err
	}
	_, err := request.Apply(table, time.Now())
	return err
}

func TestUpdateTableNamesEachFault(t *testing.T) {
	for _, testCase := range [][2]string{
		{`{}`, "At least one of"},
		{`{` + throughputMember + `}`, "BillingMode is PAY_PER_REQUEST"},
		{`{"BillingMode": "PROVISIONED", ` + throughputMember + `}`, "must be specified for index: global"},
		{`{"BillingMode": "PROVISIONED", ` + throughputMember + `, "GlobalSecondaryIndexUpdates": [{"Update": {"IndexName": "global", ` + throughputMember + `}}]}`, ""},
		{`{"GlobalSecondaryIndexUpdates": [{}]}`, "must not be null"},
		{`{"GlobalSecondaryIndexUpdates": [{"Delete": {"IndexName": "local"}}]}`, string(apierror.CodeResourceNotFound)},
		{`{"GlobalSecondaryIndexUpdates": [{"Delete": {"IndexName": "one"}}, {"Delete": {"IndexName": "two"}}]}`, string(apierror.CodeLimitExceeded)},
		{`{"StreamSpecification": {"StreamEnabled": true, "StreamViewType": "KEYS_ONLY"}}`, "already has an enabled stream"},
		{`{"ReplicaUpdates": [{}]}`, "not supported"},
	} {
		checkError(t, testCase[0], applyUpdate(parseRequest[UpdateTableRequest](t, testCase[0]), buildValidTable(t)), testCase[1])
	}
}

func TestNewIndexBlocksAnother(t *testing.T) {
	table := buildValidTable(t)
	for _, step := range [][2]string{{"added", ""}, {"added", string(apierror.CodeResourceInUse)}, {"other", string(apierror.CodeLimitExceeded)}} {
		checkError(t, step[0], applyUpdate(parseRequest[UpdateTableRequest](t, strings.Replace(createIndexBody, "added", step[0], 1)), table), step[1])
	}
	if added := table.FindIndex("added"); added.State != catalog.IndexBackfilling || added.KeySchema.Partition[0].Type != catalog.KeyNumber {
		t.Errorf("the new index is %+v, expected a backfilling one with a number key", added)
	}
}

func FuzzValidationDoesNotPanic(f *testing.F) {
	f.Add(validTable)
	f.Add(createIndexBody)
	f.Add(`{"StreamSpecification": {}, "ProvisionedThroughput": {}, "GlobalSecondaryIndexes": [null], "GlobalSecondaryIndexUpdates": [{"Create": {}}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		var create CreateTableRequest
		var update UpdateTableRequest
		if json.Unmarshal([]byte(body), &create) != nil || json.Unmarshal([]byte(body), &update) != nil {
			return
		}
		table, err := create.BuildTable("payments", time.Now())
		if err != nil {
			table = buildValidTable(t)
			err = applyUpdate(&update, table)
		}
		if err == nil && (Account{}).DescribeTable(table, nil).KeySchema[0].KeyType != keyTypeHash {
			t.Fatal("an accepted table has no partition key")
		}
	})
}

// The fingerprint of a schema call hashes these bytes, and 0.1.0 wrote them.
func TestRequestEncodingIsStable(t *testing.T) {
	const settings = `"BillingMode":"","StreamSpecification":null,"SSESpecification":{"Enabled":false,"SSEType":""},"TableClass":"",` +
		`"DeletionProtectionEnabled":null,"ProvisionedThroughput":null,"OnDemandThroughput":null,"WarmThroughput":null,`
	for expected, request := range map[string]any{
		`{"TableName":"t","AttributeDefinitions":null,"KeySchema":null,"LocalSecondaryIndexes":null,"GlobalSecondaryIndexes":null,` +
			`"Tags":[{"Key":"k","Value":""}],` + settings + `"ResourcePolicy":"","VectorIndexes":null}`: new(CreateTableRequest),
		`{"TableName":"t","AttributeDefinitions":null,"GlobalSecondaryIndexUpdates":null,` +
			settings + `"ReplicaUpdates":null,"VectorIndexUpdates":null}`: new(UpdateTableRequest),
	} {
		if err := json.Unmarshal([]byte(expected), request); err != nil {
			t.Fatal(err)
		}
		if actual, err := json.Marshal(request); err != nil || string(actual) != expected {
			t.Errorf("encoded %s, error %v, expected %s", actual, err, expected)
		}
	}
}
