package expr

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

func TestCanonicalFormIdentifiesMeaning(t *testing.T) {
	large := func(fill string) item.Value { return item.String(strings.Repeat(fill, minRepeatedSize)) }
	setThree := func(a, b, c item.Value) *Input {
		return &Input{Update: new("SET a = :a, b = :b, c = :c"), Values: item.Item{{Name: ":a", Value: a}, {Name: ":b", Value: b}, {Name: ":c", Value: c}}}
	}
	first, second := ExpectedValue{Name: "a", Value: item.Int(1)}, ExpectedValue{Name: "b", Value: item.Int(2)}
	// Inputs have the same meaning if and only if they are in the same class.
	classes := [][]*Input{
		{{}, {Legacy: &Legacy{}}},
		{
			newInput(kindUpdate, "SET a = :1, b = :5 REMOVE c"),
			newInput(kindUpdate, "remove #c  set b=:5,#a=(:1)"),
			{Update: new("SET b = :x, a = :y REMOVE c"), Values: mustDecodeItem(`{":x":{"N":"0.5e1"},":y":{"N":"1.00"}}`)},
		},
		{newInput(kindUpdate, "SET a = :5, b = :1 REMOVE c")},
		{newInput(kindUpdate, "SET a = a + :1")},
		{newInput(kindUpdate, "SET a = a - :1")},
		{newInput(kindUpdate, "SET a = :1 - a")},
		{newInput(kindUpdate, "ADD a :1")},
		{newInput(kindUpdate, "REMOVE a[0]")},
		{newInput(kindUpdate, "REMOVE a[1]")},
		{newInput(kindUpdate, "REMOVE a.b")},
		{newInput(kindUpdate, "REMOVE a, b")},
		{{Update: new("REMOVE #p"), Names: []Name{{"#p", "a.b"}}}},
		{setThree(large("x"), large("x"), large("x")), newUpdateInput("SET c = :v, b = :v, a = :v", large("x"))},
		{setThree(large("x"), large("y"), large("x"))},
		{setThree(large("x"), large("y"), large("y"))},
		{newInput(kindCondition, "a = :1 OR b = :1 AND c = :1"), newInput(kindCondition, "(#a=:1) or (b=:1 and c=:1)")},
		{newInput(kindCondition, "(a = :1 OR b = :1) AND c = :1")},
		{{Legacy: &Legacy{Expected: []ExpectedValue{first, second}}}, {Legacy: &Legacy{Expected: []ExpectedValue{second, first}, ConditionalOperator: "AND"}}},
		{{Legacy: &Legacy{Expected: []ExpectedValue{first, second}, ConditionalOperator: "OR"}}},
	}
	classByForm := map[string]int{}
	for class, inputs := range classes {
		for i, input := range inputs {
			compiled := mustCompile(t, input)
			form := string(compiled.Update.AppendCanonical(compiled.Condition.AppendCanonical(nil)))
			if other, seen := classByForm[form]; seen != (i > 0) || (seen && other != class) {
				t.Errorf("class %d, input %d: form seen before: %t, in class %d", class, i, seen, other)
			}
			classByForm[form] = class
		}
	}
}
