package protocol

import (
	"fmt"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestScannedConstantsAreBounded(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	for index := range 50 {
		f.requireSuccess("PutItem", fmt.Sprintf(`{"TableName":"accounts","Item":{"id":{"S":"%d"}}}`, index))
	}
	for _, term := range []string{"contains(:a,:b)", "size(:a)=:b", ":a<>:b"} {
		formatMembers := func(length int) string {
			value := `{"S":"` + strings.Repeat("a", length) + `"}`
			return `"` + strings.Repeat(term+" OR ", 99) + term + `","ExpressionAttributeValues":{":a":` + value + `,":b":` + value + `}}`
		}
		if count := f.requireSuccess("Scan", `{"TableName":"accounts","FilterExpression":`+formatMembers(20_000), "ScannedCount"); count.(float64) >= 50 {
			t.Errorf("%s: ScannedCount is %v, expected a page that ends early", term, count)
		}
		f.checkError("DeleteItem", `{`+aliceTarget+`,"ConditionExpression":`+formatMembers(30_000), validation, "counted at each use")
	}
}

func TestSearchedAttributesEndAPageEarly(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	for index := range 4 {
		f.requireSuccess("PutItem", fmt.Sprintf(`{"TableName":"accounts","Item":{"id":{"S":"%d"},"a":{"S":"%s"},"b":{"S":"x"}}}`, index, strings.Repeat("x", 200_000)))
	}
	filter := strings.Repeat("contains(a,b) OR ", 139) + "contains(a,b)"
	if count := f.requireSuccess("Scan", `{"TableName":"accounts","Select":"COUNT","FilterExpression":"`+filter+`"}`, "Count"); count != 3.0 {
		t.Errorf("the Scan's Count is %v, expected 3", count)
	}
	request := `{"Statement":"SELECT id FROM accounts WHERE id IN ['0','1','2','3'] AND (` + filter + `) ORDER BY id"`
	first := f.requireSuccess("ExecuteStatement", request+`}`).(map[string]any)
	if itemCount := len(first["Items"].([]any)); itemCount != 3 {
		t.Fatalf("the first page of the SELECT has %d items, expected 3", itemCount)
	}
	f.checkResult("ExecuteStatement", fmt.Sprintf(`%s,"NextToken":%q}`, request, first["NextToken"]), `{"Items":[{"id":{"S":"3"}}]}`)
}
