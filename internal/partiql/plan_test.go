package partiql

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestConditionsThatMappersGenerate(t *testing.T) {
	f := newFixture(t)
	for key, isOK := range map[string]bool{"a": true, "ab": false, "b": true, "ba": false} {
		if _, err := f.executor.Execute(f.ctx, mustParse(t, fmt.Sprintf("UPDATE rows SET ok = %t WHERE p = 'a' AND s = '%s' AND TRUE", isOK, key)), Options{}); err != nil {
			t.Fatal(err)
		}
	}
	for condition, expected := range map[string]string{
		"FALSE":                    "",
		"0 = 1":                    "",
		"TRUE":                     "a ab b ba c",
		"NOT FALSE":                "a ab b ba c",
		"ok":                       "a b",
		"ok = (s >= 'b')":          "ab b",
		"(s >= 'b') <> ok":         "a ba c",
		"FALSE = (s >= 'b')":       "a ab",
		"(s >= 'b') = (ok = TRUE)": "ab b",
	} {
		keys, err := f.readPages(mustParse(t, "SELECT * FROM rows WHERE p < 'b' AND "+condition), 0)
		slices.Sort(keys)
		if actual := strings.ReplaceAll(strings.Join(keys, " "), "a/", ""); err != nil || actual != expected {
			t.Errorf("%s selects %q with error %v, expected %q", condition, actual, err, expected)
		}
	}
}

// formatProductQuery returns a SELECT of 32 by 32 keys, with 940 copies of conjunct.
func formatProductQuery(conjunct string) string {
	candidates := "'a','b'"
	for i := range 30 {
		candidates += fmt.Sprintf(",'%d'", i)
	}
	return fmt.Sprintf("SELECT * FROM rows WHERE p IN [%s] AND s IN [%[1]s]%s", candidates, strings.Repeat("AND "+conjunct, 940))
}

func TestPlanningIsBoundedByTheStatementsSize(t *testing.T) {
	f := newFixture(t)
	for _, conjunct := range []string{"x>''", "s>''"} {
		statement := mustParse(t, formatProductQuery(conjunct))
		allocationCount := testing.AllocsPerRun(1, func() {
			if keys, err := f.readPages(statement, 0); err != nil || !slices.Equal(keys, []string{"a/a", "a/b", "b/a", "b/b"}) {
				t.Errorf("%s selects %v with error %v", conjunct, keys, err)
			}
		})
		if allocationCount > 4*MaxStatementLength {
			t.Errorf("a SELECT with 940 times %s made %.0f allocations", conjunct, allocationCount)
		}
	}
}

func BenchmarkProductQuery(b *testing.B) {
	f, statement := newFixture(b), mustParse(b, formatProductQuery("x>''"))
	for b.Loop() {
		if _, err := f.readPages(statement, 0); err != nil {
			b.Fatal(err)
		}
	}
}
