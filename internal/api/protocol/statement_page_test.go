package protocol

import (
	"fmt"
	"strings"
	"testing"
)

// createHistoryTable creates a table with the key (owner, line), and lineCount items for each owner.
func (f *fixture) createHistoryTable(name string, owners []string, lineCount int) {
	f.requireSuccess("CreateTable", `{"TableName":"`+name+`","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"owner","KeyType":"HASH"},{"AttributeName":"line","KeyType":"RANGE"}],
		"AttributeDefinitions":[{"AttributeName":"owner","AttributeType":"S"},{"AttributeName":"line","AttributeType":"N"}]}`)
	for _, owner := range owners {
		for line := range lineCount {
			f.checkRows(fmt.Sprintf("INSERT INTO %s VALUE {'owner': '%s', 'line': %d}", name, owner, line), ``)
		}
	}
}

// countPagedRows reads pages for as long as a response has the member continuationName.
// Those after the first go to laterNode.
func (f *fixture) countPagedRows(statement string, limit int, continuationName string, laterNode *fixture) (rowCount int) {
	for node, tokenMember := f, ""; ; node = laterNode {
		page := node.requireSuccess("ExecuteStatement", fmt.Sprintf(`{"Statement":%q,"Limit":%d%s}`, statement, limit, tokenMember)).(map[string]any)
		rowCount += len(page["Items"].([]any))
		if page[continuationName] == nil {
			return rowCount
		}
		tokenMember = fmt.Sprintf(`,"NextToken":%q`, page["NextToken"])
	}
}

func TestEveryPageButTheLastHasALastEvaluatedKey(t *testing.T) {
	f := newAccountsFixture(t)
	var owners []string
	for i := range 120 {
		owners = append(owners, fmt.Sprint("o", i))
	}
	f.createHistoryTable("history", owners, 3)
	allOwners := " WHERE owner IN ['" + strings.Join(owners[:40], "', '") + "'] OR owner IN ['" + strings.Join(owners[40:80], "', '") +
		"'] OR owner IN ['" + strings.Join(owners[80:], "', '") + "']"
	for _, test := range []struct {
		where                string
		limit, expectedCount int
	}{
		{"", 7, 360},
		{" WHERE owner = 'o1'", 2, 3},
		{allOwners, 3, 360},
		{allOwners, 1000, 360}, // A page ends after 100 ranges.
		{strings.ReplaceAll(allOwners, "]", "] AND line = 1"), 1000, 120},
	} {
		if count := f.countPagedRows("SELECT line FROM history"+test.where, test.limit, "LastEvaluatedKey", f); count != test.expectedCount {
			t.Errorf("%.40q with Limit %d gave %d rows, expected %d", test.where, test.limit, count, test.expectedCount)
		}
	}
	key := f.requireSuccess("ExecuteStatement", `{"Statement":"SELECT note FROM history WHERE owner = 'o1'","Limit":2}`, "LastEvaluatedKey")
	if expected := "map[line:map[N:1] owner:map[S:o1]]"; fmt.Sprint(key) != expected {
		t.Errorf("LastEvaluatedKey is %v, expected %s", key, expected)
	}
}
