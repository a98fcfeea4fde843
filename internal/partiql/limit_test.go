package partiql

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
)

func TestNegationAndItsParenthesesAreOneLevel(t *testing.T) {
	if mustParse(t, selectPrefix+strings.Repeat("NOT (", 299)+"a = 1"+strings.Repeat(")", 299)).where == nil {
		t.Error("the statement has no condition")
	}
}

func TestScannedConstantsAreLimitedOnlyInWrites(t *testing.T) {
	value := item.String(strings.Repeat("x", 1_100_000))
	const where = "contains(?, a) OR contains(?, b)"
	statement := mustParse(t, selectPrefix+where, value, value)
	_, err := expr.NewCache().CompileCondition(statement.where...)
	checkRefusal(t, where, err, "counted at each use")

	text, values := strings.ReplaceAll(where, "?", ":v"), item.Item{{Name: ":v", Value: value}}
	if _, err := expr.NewCache().Compile(&expr.Input{Filter: &text, Values: values}); err != nil {
		t.Errorf("FilterExpression: %v", err)
	}
	_, err = expr.NewCache().Compile(&expr.Input{Condition: &text, Values: values})
	checkRefusal(t, text, err, "counted at each use")
}
