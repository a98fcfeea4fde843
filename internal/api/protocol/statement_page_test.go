package protocol

import (
	"fmt"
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
func (f *fixture) countPagedRows(statement string, limit int, continuationName string) (rowCount int) {
	for tokenMember := ""; ; {
		page := f.requireSuccess("ExecuteStatement", fmt.Sprintf(`{"Statement":%q,"Limit":%d%s}`, statement, limit, tokenMember)).(map[string]any)
		rowCount += len(page["Items"].([]any))
		if page[continuationName] == nil {
			return rowCount
		}
		tokenMember = fmt.Sprintf(`,"NextToken":%q`, page["NextToken"])
	}
}
