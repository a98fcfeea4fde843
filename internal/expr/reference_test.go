package expr

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

func TestReferenceIsAnOperand(t *testing.T) {
	for text, expectedJSON := range map[string]string{
		"SET a = new_value(1, n)":                           `{"a":{"N":"5"}}`,
		"SET a = new_value(1, n) - :2, b = new_value(0, n)": `{"a":{"N":"3"},"b":{"N":"7"}}`,
		"SET a = new_value(1, #l[2].j) + new_value(1, m.k)": `{"a":{"N":"3"}}`,
		"SET a = if_not_exists(a, new_value(1, #status))":   `{"a":{"S":"a"}}`,
		"SET new_value = :1":                                `{"new_value":{"N":"1"}}`,
	} {
		compiled, err := compileTwice(t, newInput(kindUpdate, text))
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		resolved, _, err := compiled.Update.ResolveReferences([]item.Item{mustDecodeItem(`{"n":{"N":"7"}}`), stored})
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if actual, err := resolved.Apply(nil); err != nil || !actual.Equal(mustDecodeItem(expectedJSON)) {
			t.Errorf("%s gave %v and %v, expected %s", text, actual, err, expectedJSON)
		}
		if _, err := compiled.Update.Apply(nil); (err != nil) != (compiled.Update.ListReferences() != nil) {
			t.Errorf("%s gave the error %v before its references were resolved", text, err)
		}
	}
}

func TestMalformedReferenceIsRefused(t *testing.T) {
	for _, test := range []struct {
		parameter      kind
		text, expected string
	}{
		{kindUpdate, "SET a = new_value(n)", "as in new_value(0, balance)"},
		{kindUpdate, "SET a = new_value(:1, n)", "as in new_value(0, balance)"},
		{kindUpdate, "SET a = new_value(-1, n)", "as in new_value(0, balance)"},
		{kindUpdate, "SET a = new_value(0)", "Syntax error"},
		{kindUpdate, "SET a = new_value(0, :1)", "Syntax error"},
		{kindUpdate, "SET a = new_value(99999999999, n)", "allowable range"},
		{kindUpdate, "SET a = if_not_exists(new_value(0, n), :1)", "requires a document path"},
		{kindCondition, "n = new_value(0, n)", "not allowed in a condition"},
	} {
		if _, err := compileTwice(t, newInput(test.parameter, test.text)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s gave the error %v, expected %q", test.text, err, test.expected)
		}
	}
}
