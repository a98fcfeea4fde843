package expr

import (
	"slices"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

var conditionsByResult = map[bool][]string{
	true: {
		"n = :5", "n <> :a", "n < :10", "n <= :5", "n > :1", "n >= :5", ":1 < n", "s > :a", "b > :b0", "n > m.k",
		"t = :true", "z = :null", "ss = :setBA", "l[2] = :map", "l[2].k = m.k", "#status = :a", "(n) = (:5)",
		"absent <> :1", "absent <> absent2", "NOT absent = :1", "NOT NOT n = :5",
		"n BETWEEN :5 AND :5", "n between m.k and :10 and t = :true", "n IN (:a, absent, :5)",
		"attribute_exists(z)", "attribute_not_exists(l[3])", "attribute_not_exists(s.k)", "attribute_not_exists(ss[0])",
		"attribute_type(n, :N)", "begins_with(s, :a)", "begins_with(b, :b0)", "begins_with(s, #status)",
		"contains(s, :c)", "contains(b, :b12)", "contains(ss, :a)", "contains(ns, :2)", "contains(l, :map)",
		"size(s) = :4", "size(b) = :3", "size (l) = :3", "size(m) = size(ss)", "size(:list) = :1", "size(n) <> :1",
		"n = :5 OR n = :1 AND n = :2", "NOT n = :5 OR n = :5", "((n = :5) AND (t = :true))", "n\t=\r\n:5", "attribute_not_exists(remove)",
	},
	false: {
		"n = :1", "n <> :5", "n < :5", "n > :5", "n <= :1", "n >= :10", "n < :a", "n >= :a", "t >= z", "l <= m",
		"absent = :1", "absent < :1", "absent = absent2", "absent IN (absent2)", "n IN (:1, :2)",
		"n BETWEEN :1 AND :4", "n BETWEEN :10 AND :huge", "n BETWEEN :a AND :c",
		"attribute_exists(m.absent)", "attribute_type(s, :N)", "attribute_type(absent, :N)",
		"begins_with(n, :a)", "begins_with(s, :b0)", "begins_with(n, m.k)", "contains(n, :5)", "contains(m, :1)", "contains(ss, :setA)",
		"size(n) >= :1", "size(absent) < :1", "(n = :5 OR n = :1) AND n = :2", "NOT (n = :5 OR n = :5)", "NOT n = :1 AND n = :1",
	},
}

func TestConditionEvaluation(t *testing.T) {
	for expected, texts := range conditionsByResult {
		for _, text := range texts {
			t.Run(text, func(t *testing.T) {
				if actual := mustCompile(t, newInput(kindCondition, text)).Condition.Matches(stored); actual != expected {
					t.Errorf("Matches = %t", actual)
				}
			})
		}
	}
}

func TestMissingItemHasNoAttributes(t *testing.T) {
	if !mustCompile(t, newInput(kindCondition, "attribute_not_exists(n) AND n <> :1")).Condition.Matches(nil) {
		t.Error("Matches(nil) = false")
	}
}

func TestPlaceholderIsOnePathStep(t *testing.T) {
	filter := mustCompile(t, &Input{Filter: new("attribute_exists(#p)"), Names: []Name{{"#p", "m.k"}}}).Filter
	if filter.Matches(stored) || !filter.Matches(stored.With("m.k", item.Null())) {
		t.Error(`"m.k" was treated as a nested path`)
	}
}

func TestKeyConditionTerms(t *testing.T) {
	one, two, text := item.Int(1), item.Int(2), item.String("a")
	for expression, expected := range map[string][]KeyTerm{
		"(begins_with(#s, :a)) and (p = :1)":          {{Name: "s", Operator: BeginsWith, Value: text}, {Name: "p", Value: one}},
		"p = :1 AND (q = :a AND s BETWEEN :1 AND :2)": {{Name: "p", Value: one}, {Name: "q", Value: text}, {"s", Between, one, two}},
		":1 = p AND :2 < s":                           {{Name: "p", Value: one}, {Name: "s", Operator: Greater, Value: two}},
		":2 <= s":                                     {{Name: "s", Operator: GreaterOrEqual, Value: two}},
		":2 > s":                                      {{Name: "s", Operator: Less, Value: two}},
		":2 >= s":                                     {{Name: "s", Operator: LessOrEqual, Value: two}},
	} {
		if actual := mustCompile(t, newInput(kindKeyCondition, expression)).KeyCondition; !slices.Equal(actual, expected) {
			t.Errorf("%s gives %v, expected %v", expression, actual, expected)
		}
	}
}
