package expr

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

func TestIsAdditive(t *testing.T) {
	for text, expected := range map[string]bool{
		"ADD n :1": true, "SET n = n - :1, s = :a ADD k :2": true, "SET n = if_not_exists(n, :1) + :2": true,
		"SET s = :a": false, "SET n = k + :1": false, "SET n = n + n": false, "SET n = :1 - n": false, "SET n = if_not_exists(k, :1) + :2": false,
		"ADD m.k :1": false, "ADD n :1 REMOVE s": false, "ADD n :1 SET k = n": false, "ADD n :1 SET m.k = :1": false,
	} {
		compiled, err := compileTwice(t, newInput(kindUpdate, text))
		if err != nil || compiled.Update.IsAdditive() != expected {
			t.Errorf("%s: error %v, expected IsAdditive to be %t", text, err, expected)
		}
	}
}

func TestConditionIsConstantWithinBounds(t *testing.T) {
	for text, expected := range map[string]bool{
		"n >= :3": true, "n = :3": true, "NOT n <> :3": true, "n BETWEEN :2 AND :4 OR n > :5": true, "n IN (:1, :5) AND s <> :a": true, "attribute_exists(n)": true,
		":3 < n": false, "n > m.k": false, "m.k BETWEEN n AND :5": false, "n < :huge": false, "n > :1 AND contains(ns, n)": false,
	} {
		compiled, err := compileTwice(t, newInput(kindCondition, text))
		if err != nil {
			t.Fatal(err)
		}
		matches := func(counter int64) bool {
			return compiled.Condition.Matches(stored.With("n", item.FromFixedPoint(counter)))
		}
		for counter := int64(-5000); counter <= 60_000; counter += 5000 {
			low, high, ok := compiled.Condition.FindBounds("n", counter)
			if ok != expected || (ok && (low > counter || high < counter)) {
				t.Fatalf("%s at %d: bounds are %d, %d, %t", text, counter, low, high, ok)
			}
			for other := int64(-10_000); ok && other <= 70_000; other += 2500 {
				if inside := min(max(other, low), high); matches(inside) != matches(counter) {
					t.Fatalf("%s differs at %d and %d", text, counter, inside)
				}
			}
		}
	}
}
