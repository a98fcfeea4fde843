package expr

import (
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

// parseLegacyConditions reads texts of the form "name OPERATOR :value...".
func parseLegacyConditions(texts ...string) (conditions []LegacyCondition) {
	for _, text := range texts {
		fields := strings.Fields(text)
		conditions = append(conditions, LegacyCondition{fields[0], fields[1], getValues(fields[2:]...)})
	}
	return conditions
}

func TestLegacyComparisons(t *testing.T) {
	for expected, texts := range map[bool][]string{
		true: {
			"status EQ :a", "absent NE :1", "n LT :10", "n LE :5", "n GT :1", "n GE :5", "m.k NULL", "z NOT_NULL",
			"ss CONTAINS :a", "ss NOT_CONTAINS :c", "s BEGINS_WITH :a", "n BETWEEN :1 :5", "n IN :1 :5",
		},
		false: {"n NE :5", "n LT :5", "n GT :5", "z NULL", "absent NOT_NULL", "absent NOT_CONTAINS :a", "s NOT_CONTAINS :a", "n IN :1"},
	} {
		for _, text := range texts {
			filter := mustCompile(t, &Input{Legacy: &Legacy{ScanFilter: parseLegacyConditions(text)}}).Filter
			if actual := filter.Matches(stored); actual != expected {
				t.Errorf("%s: Matches = %t", text, actual)
			}
		}
	}
}

func TestLegacyExpected(t *testing.T) {
	passing := []ExpectedValue{{Name: "n", Value: item.Int(5)}, {Name: "absent", Exists: new(false)}, {Name: "s", Operator: "GT", Value: item.String("a")}}
	failing := []ExpectedValue{{Name: "t", Exists: new(false)}, {Name: "z", Exists: new(true), Value: item.Int(1)}}
	for i, test := range []struct {
		entries    []ExpectedValue
		connective string
		expected   bool
	}{
		{passing, "", true},
		{slices.Concat(passing, failing), "", false},
		{slices.Concat(passing, failing), "OR", true},
		{failing, "OR", false},
	} {
		condition := mustCompile(t, &Input{Legacy: &Legacy{Expected: test.entries, ConditionalOperator: test.connective}}).Condition
		if actual := condition.Matches(stored); actual != test.expected {
			t.Errorf("case %d: Matches = %t", i, actual)
		}
	}
}

func TestLegacyAttributeUpdates(t *testing.T) {
	values := getValues(":list", ":setA")
	actual, err := mustCompile(t, &Input{Legacy: &Legacy{AttributeUpdates: []AttributeUpdate{
		{"status", "", item.Int(1)}, {"m.k", "PUT", item.Int(2)}, {"n", "ADD", item.Int(3)},
		{"l", "ADD", values[0]}, {"ss", "DELETE", values[1]}, {Name: "t", Action: "DELETE"},
	}}}).Update.Apply(modifyStored(`{"l":{"L":[{"S":"a"}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	assertItem(t, actual, modifyStored(`{"status":{"N":"1"},"m.k":{"N":"2"},"n":{"N":"8"},"l":{"L":[{"S":"a"},{"S":"c"}]},"ss":{"SS":["b"]}}`, "t"))
}

func TestLegacyQuery(t *testing.T) {
	compiled := mustCompile(t, &Input{Legacy: &Legacy{
		KeyConditions: parseLegacyConditions("s BETWEEN :1 :2", "p EQ :1"), QueryFilter: parseLegacyConditions("n EQ :1"), AttributesToGet: []string{"t", "m.k"},
	}})
	expected := []KeyTerm{{Name: "p", Operator: Equal, Value: item.Int(1)}, {"s", Between, item.Int(1), item.Int(2)}}
	if !slices.Equal(compiled.KeyCondition, expected) || compiled.Filter.Matches(stored) {
		t.Errorf("key terms %v, filter result %t", compiled.KeyCondition, compiled.Filter.Matches(stored))
	}
	assertItem(t, compiled.Projection.Apply(stored), mustDecodeItem(`{"t":{"BOOL":true}}`))
}

func TestInvalidLegacyParameters(t *testing.T) {
	one, list := item.Int(1), getValues(":1")
	for expected, legacy := range map[string]*Legacy{
		"Value must be provided when Exists is true for Attribute: a": {Expected: []ExpectedValue{{Name: "a", Exists: new(true)}}},
		"Value must be provided when Exists is null":                  {Expected: []ExpectedValue{{Name: "a"}}},
		"Value cannot be used when Exists is false":                   {Expected: []ExpectedValue{{Name: "a", Exists: new(false), Value: one}}},
		"must be used with ComparisonOperator: EQ":                    {Expected: []ExpectedValue{{Name: "a", Operator: "EQ"}}},
		"Exists and ComparisonOperator":                               {Expected: []ExpectedValue{{Name: "a", Operator: "NULL", Exists: new(true)}}},
		"Value and AttributeValueList":                                {Expected: []ExpectedValue{{Name: "a", Operator: "EQ", Value: one, Values: list}}},
		"only be used with a ComparisonOperator":                      {Expected: []ExpectedValue{{Name: "a", Values: list}}},
		"at 'comparisonOperator'":                                     {ScanFilter: parseLegacyConditions("a LIKE :1")},
		"argument(s) for the NULL":                                    {ScanFilter: parseLegacyConditions("a NULL :1")},
		"argument(s) for the IN":                                      {ScanFilter: parseLegacyConditions("a IN")},
		"BEGINS_WITH is not valid for N":                              {ScanFilter: parseLegacyConditions("a BEGINS_WITH :1")},
		"CONTAINS is not valid for SS":                                {ScanFilter: parseLegacyConditions("a CONTAINS :setA")},
		"must be of same type":                                        {ScanFilter: parseLegacyConditions("a BETWEEN :1 :a")},
		"lower bound is greater":                                      {KeyConditions: parseLegacyConditions("a BETWEEN :2 :1")},
		"not an indexable operation":                                  {KeyConditions: parseLegacyConditions("a NOT_CONTAINS :1")},
		"two or more elements":                                        {ScanFilter: parseLegacyConditions("a NULL"), ConditionalOperator: "OR"},
		"at 'conditionalOperator'":                                    {ConditionalOperator: "XOR"},
		"Duplicate value in attribute name: a":                        {AttributesToGet: []string{"a", "b", "a"}},
		"at 'attributesToGet'":                                        {AttributesToGet: []string{}},
		"Empty attribute name":                                        {AttributesToGet: []string{""}},
		"Only DELETE action":                                          {AttributeUpdates: []AttributeUpdate{{Name: "a"}}},
		"ADD action is not supported for the type NULL":               {AttributeUpdates: []AttributeUpdate{{"a", "ADD", item.Null()}}},
		"DELETE action with value is not supported for the type N":    {AttributeUpdates: []AttributeUpdate{{"a", "DELETE", one}}},
		"enum value set: [ADD, PUT, DELETE]":                          {AttributeUpdates: []AttributeUpdate{{"a", "SET", one}}},
	} {
		_, err := compileTwice(t, &Input{Legacy: legacy})
		assertValidationError(t, err, expected)
	}
	_, err := compileTwice(t, &Input{Projection: new("a"), Legacy: &Legacy{ScanFilter: []LegacyCondition{}}})
	assertValidationError(t, err, "Non-expression parameters: {ScanFilter} Expression parameters: {ProjectionExpression}")
}
