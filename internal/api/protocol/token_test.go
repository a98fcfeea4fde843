package protocol

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
)

// formatUpdate returns the members of an update of alice, with the values that it uses.
func formatUpdate(update, condition string) string {
	members := aliceTarget + `,"UpdateExpression":"` + update + `"`
	if condition != "" {
		members += `,"ConditionExpression":"` + condition + `"`
	}
	var values []string
	for placeholder, value := range map[string]string{":0": `{"N":"0"}`, ":empty": `{"L":[]}`, ":1": `{"N":"1"}`, ":2": `{"N":"2"}`, ":list": `{"L":[{"N":"1"}]}`, ":set": `{"SS":["a"]}`} {
		if strings.Contains(update+condition, placeholder) {
			values = append(values, fmt.Sprintf("%q:%s", placeholder, value))
		}
	}
	if len(values) == 0 {
		return members
	}
	return members + `,"ExpressionAttributeValues":{` + strings.Join(values, ",") + `}`
}

func TestWriteThatIsUnsafeToRepeatNeedsAToken(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	checkRefusal := func(operation, body string, expected bool) {
		t.Helper()
		response := f.sendCall(operation, body)
		if actual := strings.Contains(string(response.Body), "lamina:require-token=false"); actual != expected {
			t.Errorf("%s: response %s, expected a refusal: %t", body, response.Body, expected)
		}
	}
	for _, testCase := range []struct {
		update, condition string
		isRefused         bool
	}{
		{"ADD n :1", "", true},
		{"SET n = n - :1", "n >= :1", true},
		{"SET n = :1 + if_not_exists(n, :1)", "", true},
		{"SET m.n = m.n + :1", "m.k = :1", true},
		{"SET l = list_append(l, :list)", "attribute_exists(id)", true},
		{"ADD n :1", "v = :1", true},
		{"ADD n :1 SET v = :1", "v = :1", true},
		{"ADD n :1 SET v = :2", "v = :1 OR n > :1", true},
		{"ADD n :1 SET v = :2", "NOT v = :1", true},
		{"ADD n :1 SET v = if_not_exists(v, :2)", "v = :1", true},
		{"ADD n :1", "attribute_not_exists(v)", true},
		{"ADD n :1, v :0", "v = :1", true},
		{"ADD n :1 SET v = v - :0", "v = :1", true},
		{"ADD n :1 SET v = :2 - v", "v = :1", true},
		{"ADD n :1 SET v = n + :1", "v = :1", true},
		{"ADD n :1 SET l = list_append(l, :empty)", "size(l) = :1", true},
		{"ADD n :1, v :1", "v = :1 OR v = :2", true},
		{"ADD n :1 REMOVE l[0]", "l[0] = :1", true},
		{"ADD n :1 SET l[1].v = :2 REMOVE l[0]", "l[1].v = :1", true},
		{"ADD n :1 SET l[5] = :1", "attribute_not_exists(l[5])", true},
		{"ADD n :1", "attribute_not_exists(m.k)", true},
		{"REMOVE l[0]", "", true},
		{"REMOVE m.l[1]", "attribute_exists(m.l[1])", true},
		{"REMOVE l[0]", "l[0] = :1", true},
		{"REMOVE l[0] SET l[9] = :1", "size(l) = :2", true},
		{"ADD n :1 REMOVE l[2]", "size(l) = :2", true},
		{"REMOVE l[0]", "size(l) = :1 OR size(l) = :2", true},
		{"REMOVE l[1]", "size(l) = :2", false},
		{"REMOVE l[0] ADD v :1", "v = :1", false},
		{"REMOVE l[0].v, m.k", "", false},
		{"ADD n :1 SET m.k = :1", "attribute_not_exists(m.k)", false},
		{"ADD n :1 SET l[0] = :2", "l[0] = :1", false},
		{"ADD n :1 REMOVE l[0].v", "l[0].v = :1", false},
		{"ADD n :1 SET v = if_not_exists(v, :0) + :1", "attribute_not_exists(v) OR v = :2", false},
		{"ADD n :1 SET v = :1 + v", "v = :1", false},
		{"SET n = n - :1", "n = :1", false},
		{"SET l = list_append(:list, l)", "size(l) = :1", false},
		{"SET n = :1", "", false},
		{"SET n = v + :1", "", false},
		{"ADD tags :set", "", false},
		{"ADD n :1", "n = :1", false},
		{"ADD n :1, v :1", "n > :1 AND :2 = v", false},
		{"ADD n :1 SET v = :2", "attribute_not_exists(v) OR v = :1", false},
		{"ADD n :1 REMOVE v", "v = :1", false},
		{"ADD n :1", "attribute_not_exists(id)", false},
		{"SET l = list_append(l, :list)", "size(l) = :1", false},
	} {
		checkRefusal("UpdateItem", `{`+formatUpdate(testCase.update, testCase.condition)+`}`, testCase.isRefused)
	}
	checkRefusal("UpdateItem", `{`+aliceTarget+`,"AttributeUpdates":{"n":{"Action":"ADD","Value":{"N":"1"}}}}`, true)

	const transaction = `{"TransactItems":[{"Update":{` + aliceTarget + `,` + addOne + `}},{"Put":{"TableName":"payments","Item":` + aliceKey + `%s}}]}`
	checkRefusal("TransactWriteItems", fmt.Sprintf(transaction, ""), true)
	checkRefusal("TransactWriteItems", fmt.Sprintf(transaction, `,"ConditionExpression":"attribute_not_exists(id)"`), false)

	const increment = `{` + aliceTarget + `,` + addOne + `}`
	f.requireSuccess("TagResource", `{"ResourceArn":"`+accountsARN+`","Tags":[{"Key":"lamina:require-token","Value":"False"}]}`)
	f.requireSuccess("UpdateItem", increment)
	f.requireSuccess("UntagResource", `{"ResourceArn":"`+accountsARN+`","TagKeys":["lamina:require-token"]}`)
	checkRefusal("UpdateItem", increment, true)
}

func TestSetPastTheEndOfAListNeedsAToken(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	const original = `{"id":{"S":"alice"},"l":{"L":[{"N":"0"}]}}`
	const put = `{"TableName":"accounts","Item":` + original + `}`
	for _, update := range []string{"SET l[999] = :1", "SET l[2] = :1", "SET l[1] = :1, l[3] = :2", "ADD l[2] :set"} {
		f.requireSuccess("PutItem", put)
		f.checkError("UpdateItem", `{`+formatUpdate(update, "")+`}`, "ValidationException", "lamina:require-token=false")
		f.checkResult("GetItem", `{`+aliceTarget+`}`, `{"Item":`+original+`}`)
		f.requireSuccess("UpdateItem", `{`+formatUpdate(update, "size(l) = :1")+`}`)
	}
	// A repetition of these overwrites the same elements.
	for _, update := range []string{"SET l[0] = :1", "SET l[1] = :1", "SET l[1] = :1, l[2] = :2"} {
		f.requireSuccess("PutItem", put)
		f.requireSuccess("UpdateItem", `{`+formatUpdate(update, "")+`}`)
	}
	appendElement := `{` + formatUpdate("SET l[999] = :1", "") + `}`
	f.caller.InvocationID = "append"
	f.requireSuccess("UpdateItem", appendElement)
	f.caller.InvocationID = ""
	f.requireSuccess("TagResource", `{"ResourceArn":"`+accountsARN+`","Tags":[{"Key":"lamina:require-token","Value":"false"}]}`)
	f.requireSuccess("UpdateItem", appendElement)
}

func TestUnknownReservedTagIsAnError(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	const body = `{"ResourceArn":"` + accountsARN + `","Tags":[{"Key":%q,"Value":%q}]}`
	for _, key := range []string{"lamina:require-tokens", "Lamina:require-token", " lamina:require-token"} {
		f.checkError("TagResource", fmt.Sprintf(body, key, "true"), "ValidationException", "lamina:audit-writes, lamina:require-token")
	}
	f.checkError("TagResource", fmt.Sprintf(body, "lamina:audit-writes", "yes"), "ValidationException", "true or false")
	f.requireSuccess("TagResource", fmt.Sprintf(body, "lamina:audit-writes", "true"))
}

func TestIdempotencyKeyProtectsATransactionWithAGeneratedToken(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.caller.IdempotencyKey = "order-1"
	for _, generated := range []string{"sdk-1", "sdk-2"} {
		f.requireSuccess("TransactWriteItems", `{"ClientRequestToken":"`+generated+`","TransactItems":[{"Update":{`+aliceTarget+`,`+addOne+`}}]}`)
	}
	f.checkResult("GetItem", `{`+aliceTarget+`}`, `{"Item":{"id":{"S":"alice"},"balance":{"N":"1"}}}`)
}

func TestLookupNeedsTheReadRightOnEveryTableOfTheWrite(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.requireSuccess("TransactWriteItems", `{"ClientRequestToken":"payment","TransactItems":[{"Update":{`+aliceTarget+`,`+addOne+`}},
		{"Put":{"TableName":"payments","Item":`+aliceKey+`}}]}`)
	const lookup = `{"Token":"payment"}`
	f.caller.Rights = &auth.Rights{Read: []string{"accounts"}}
	f.checkError("LookupToken", lookup, "AccessDeniedException", "lacks the read right")
	f.checkResult("LookupToken", `{"Token":"unused"}`, `{"status":"NOT_FOUND"}`)

	f.caller.Rights = &auth.Rights{Read: []string{"accounts", "payments"}, Admin: []string{"payments"}}
	report := f.requireSuccess("LookupToken", lookup).(map[string]any)
	commitTime, err := time.Parse(time.RFC3339, report["time"].(string))
	if err != nil || time.Since(commitTime).Abs() > time.Hour || fmt.Sprint(report["status"], report["tables"]) != "COMMITTED[accounts payments]" {
		t.Errorf("the report is %v", report)
	}

	// A later table of that name may belong to someone else.
	f.requireSuccess("DeleteTable", `{"TableName":"payments"}`)
	f.requireSuccess("CreateTable", formatCreateTable("payments"))
	f.checkError("LookupToken", lookup, "AccessDeniedException", "lacks the read right")
	f.caller.Rights = &auth.Rights{Read: []string{"*"}}
	f.requireSuccess("LookupToken", lookup)
}

func TestLookupReturnsOnlyTheUpdatedAttributesOfALargeItem(t *testing.T) {
	f := newFixture(t, teststore.Open(t))
	f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},"other":{"S":"`+strings.Repeat("x", 200_000)+`"}}}`)
	f.caller.IdempotencyKey = "update"
	expected := f.requireSuccess("UpdateItem", `{`+aliceTarget+`,"ReturnValues":"UPDATED_NEW","UpdateExpression":"SET note = :note",
		"ExpressionAttributeValues":{":note":{"S":"`+strings.Repeat("y", 20_000)+`"}}}`, "Attributes")
	if actual := f.requireSuccess("LookupToken", `{"Token":"update"}`, "attributes"); fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("the lookup has %d bytes of attributes, expected the %d that the write returned", len(fmt.Sprint(actual)), len(fmt.Sprint(expected)))
	}
}

func TestSchemaCallRetriedByARNIsAReplay(t *testing.T) {
	f := newAccountsFixture(t)
	f.caller.IdempotencyKey = "cleanup"
	expected := string(f.sendCall("DeleteTable", `{"TableName":"accounts"}`).Body)
	f.checkResult("DeleteTable", `{"TableName":"`+accountsARN+`"}`, expected)
	f.checkError("DeleteTable", `{"TableName":"payments"}`, tokenMismatch, "")
}
