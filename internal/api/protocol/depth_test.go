package protocol

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestParsersLimitTheirDepth(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	nestText := func(opener, inner, closer string, depth int) string {
		return strings.Repeat(opener, depth) + inner + strings.Repeat(closer, depth)
	}
	const filter, statement = `{"TableName":"accounts","FilterExpression":"`, `{"Statement":"SELECT * FROM accounts WHERE `
	f.checkError("GetItem", `{`+aliceTarget+`,"Unknown":`+nestText("[", "", "]", 600)+`}`, serialization, "levels deep")
	f.checkError("ListTables", `{"Unknown":`+nestText("[", "", "]", 600)+`}`, serialization, "levels deep")
	for _, opener := range []string{"(", "f("} {
		nested := nestText(opener, "a", ")", 700)
		f.checkError("Scan", filter+nested+`"}`, validation, "levels deep")
		f.checkError("UpdateItem", `{`+aliceTarget+`,"UpdateExpression":"SET b = `+nested+`"}`, validation, "levels deep")
		f.checkError("ExecuteStatement", statement+nested+`"}`, validation, "levels deep")
	}
	f.checkError("ExecuteStatement", statement+nestText("NOT ", "a", "", 700)+`"}`, validation, "levels deep")
	f.checkError("Scan", filter+nestText("NOT ", "a = b", "", 700)+`"}`, validation, "levels deep")
	// This is the deepest expression with 300 operators.
	f.requireSuccess("Scan", filter+nestText("(NOT", "((a) = b)", ")", 299)+`"}`)
	f.requireSuccess("ExecuteStatement", statement+nestText("(", "a = 0", " OR a = 1)", 149)+`"}`)
}
