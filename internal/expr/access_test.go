package expr

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

func formatAccesses(accesses []Access, ok bool) string {
	if !ok {
		return "incomplete"
	}
	var texts []string
	for _, access := range accesses {
		kind := [...]string{"read", "exists", "compare", "keep", "add", "set"}[access.Kind]
		texts = append(texts, kind+" "+strings.Join(access.Names, "."))
	}
	return strings.Join(texts, ", ")
}

func TestUpdateAccesses(t *testing.T) {
	for text, expected := range map[string]struct {
		accesses     string
		readsTargets bool
	}{
		"ADD n :1":                          {"add n", false},
		"SET n = n - :1, s = :a ADD m.k :2": {"add m.k, add n, set s", false},
		"SET n = if_not_exists(n, :1) + :2": {"add n", false},
		"SET n = :1 + n, k = s":             {"set k, read s, add n", false},
		"SET s = if_not_exists(s, :a)":      {"keep s", false},
		"SET m.k = :a":                      {"set m.k", false},
		"SET n = n + n":                     {"set n, read n, read n", true},
		"SET n = :1 - n":                    {"set n, read n", true},
		"SET n = if_not_exists(k, :1) + :2": {"set n, read k", false},
		"ADD n :1 SET k = n":                {"set k, read n, add n", true},
		"SET k = list_append(l[0].k, m.l)":  {"set k, read l, read m.l", false},
		"ADD n :1 REMOVE s":                 {"incomplete", false},
		"SET l[0] = l[0] + :1":              {"incomplete", false},
	} {
		compiled, err := compileTwice(t, newInput(kindUpdate, text))
		if err != nil {
			t.Fatal(err)
		}
		actual, readsTargets := formatAccesses(compiled.Update.ListAccesses()), compiled.Update.ReadsTargets()
		if actual != expected.accesses || readsTargets != expected.readsTargets {
			t.Errorf("%s: accesses %q and ReadsTargets %t, expected %v", text, actual, readsTargets, expected)
		}
	}
}

func TestConditionAccesses(t *testing.T) {
	for text, expected := range map[string]string{
		"NOT m.k >= :3 OR attribute_not_exists(s)": "compare m.k, exists s",
		":3 < n AND m.k BETWEEN n AND :5":          "read n, read m.k, read n",
		"size(m) > :1 AND contains(ns, n)":         "read m, read ns, read n",
		"l[1] = :1 AND attribute_exists(m.l[0].k)": "read l, read m.l",
	} {
		compiled, err := compileTwice(t, newInput(kindCondition, text))
		if err != nil {
			t.Fatal(err)
		}
		if actual := formatAccesses(compiled.Condition.ListAccesses()); actual != expected {
			t.Errorf("%s: accesses %q, expected %q", text, actual, expected)
		}
	}
}

func TestConditionIsConstantWithinBounds(t *testing.T) {
	for text, expected := range map[string]bool{
		"n >= :3": true, "n = :3": true, "NOT n <> :3": true, "n BETWEEN :2 AND :4": true, "n IN (:1, :5) AND s <> :a": true,
		"n < :huge": false, "n = :a": false,
	} {
		compiled, err := compileTwice(t, newInput(kindCondition, text))
		if err != nil {
			t.Fatal(err)
		}
		matches := func(counter int64) bool {
			return compiled.Condition.Matches(stored.With("n", item.FromFixedPoint(counter)))
		}
		for counter := int64(-5000); counter <= 60_000; counter += 5000 {
			accesses, _ := compiled.Condition.ListAccesses()
			low, high, ok := compiled.Condition.FindBounds(&accesses[0], counter)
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
