package partiql

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

// keywordProblems maps each word that cannot be a bare attribute name to DynamoDB's
// message for finding it where a term should start.
var keywordProblems = buildKeywordProblems()

func buildKeywordProblems() map[string]string {
	problems := map[string]string{
		"VALUES": "Expected LEFT_PAREN for row value constructor",
		"SELECT": "Unexpected term",
		"UPDATE": expectedNameProblem,
		"DELETE": expectedFromProblem,
		"CAST":   "Missing left parenthesis after cast",
		"DATE":   "Expected date string followed by the keyword DATE, found SYMBOL",
		"TIME":   "Expected time string followed by the keyword TIME OR TIME WITH TIME ZONE, found SYMBOL",
	}
	for word := range strings.FieldsSeq("AND OR NOT IS IN LIKE BETWEEN UNION INTERSECT EXCEPT") {
		problems[word] = "Unexpected operator"
	}
	for word := range strings.FieldsSeq(`AS ASC AT BY CASE COUNT CROSS DESC DISTINCT EXISTS FALSE FROM FULL GROUP HAVING INNER INSERT INTO
		JOIN LEFT LIMIT MISSING NULL OFFSET ON ORDER OUTER REMOVE RETURNING RIGHT SET SIZE TABLE TRUE VALUE WHERE`) {
		problems[word] = "Unexpected keyword"
	}
	return problems
}

const (
	expectedNameProblem = "Expected identifier for simple path"
	expectedFromProblem = "Expected FROM after DELETE"
)

// isName reports whether t names an attribute, a table or an index.
func (t token) isName() bool {
	return t.kind == tokenQuotedName || (t.kind == tokenWord && keywordProblems[strings.ToUpper(t.text)] == "")
}

// typesByName maps the type names of IS to attribute types.
var typesByName = map[string]item.Type{
	"MISSING": item.TypeMissing, "NULL": item.TypeNull,
	"BOOL": item.TypeBool, "BOOLEAN": item.TypeBool,
	"STRING": item.TypeString, "VARCHAR": item.TypeString, "CHARACTER VARYING": item.TypeString,
	"INT": item.TypeNumber, "INT2": item.TypeNumber, "INT4": item.TypeNumber, "INT8": item.TypeNumber, "INTEGER": item.TypeNumber,
	"SMALLINT": item.TypeNumber, "BIGINT": item.TypeNumber, "DECIMAL": item.TypeNumber, "NUMERIC": item.TypeNumber,
	"FLOAT": item.TypeNumber, "REAL": item.TypeNumber, "DOUBLE PRECISION": item.TypeNumber,
	"BLOB": item.TypeBinary, "LIST": item.TypeList, "TUPLE": item.TypeMap, "STRUCT": item.TypeMap,
}
