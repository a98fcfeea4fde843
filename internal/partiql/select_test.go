package partiql

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

var (
	partitionValues = []string{"a", "b", "c"}
	sortValues      = []string{"a", "ab", "b", "ba", "c"}
)

// fixture is the table "rows" with the key (p, s), and its index "by-x" with the key (p, x).
type fixture struct {
	t        testing.TB
	ctx      context.Context
	executor *Executor
	items    []item.Item // In key order.
}

func newFixture(t testing.TB) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	t.Cleanup(cancel)
	service := table.NewService(table.Config{Store: kvtest.NewModel()})
	var request schema.CreateTableRequest
	err := json.Unmarshal([]byte(`{"TableName": "rows", "BillingMode": "PAY_PER_REQUEST",
		"AttributeDefinitions": [{"AttributeName": "p", "AttributeType": "S"}, {"AttributeName": "s", "AttributeType": "S"}, {"AttributeName": "x", "AttributeType": "S"}],
		"KeySchema": [{"AttributeName": "p", "KeyType": "HASH"}, {"AttributeName": "s", "KeyType": "RANGE"}],
		"GlobalSecondaryIndexes": [{"IndexName": "by-x", "Projection": {"ProjectionType": "ALL"},
			"KeySchema": [{"AttributeName": "p", "KeyType": "HASH"}, {"AttributeName": "x", "KeyType": "RANGE"}]}]}`), &request)
	if err == nil {
		_, err = service.CreateTable(ctx, table.Caller{}, &request)
	}
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, ctx: ctx, executor: NewExecutor(service)}
	for _, partition := range partitionValues {
		for _, sort := range sortValues {
			statement := mustParse(t, fmt.Sprintf("INSERT INTO rows VALUE {'p': '%s', 's': '%s', 'x': '%s'}", partition, sort, sortValues[len(f.items)%3]))
			if _, err := f.executor.Execute(ctx, statement, Options{}); err != nil {
				t.Fatal(err)
			}
			f.items = append(f.items, statement.inserted)
		}
	}
	return f
}

// testParser is shared, so that every test also meets the cached forms of the others.
var testParser Parser

func mustParse(t testing.TB, text string, parameters ...item.Value) *Statement {
	t.Helper()
	statement, err := testParser.Parse(text, parameters)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return statement
}

// readPages returns the keys of the rows of all pages, as "p/s".
func (f *fixture) readPages(statement *Statement, limit int) (keys []string, err error) {
	for options := (Options{Limit: limit}); ; {
		result, err := f.executor.Execute(f.ctx, statement, options)
		if err != nil {
			return nil, err
		}
		if limit > 0 && len(result.Items) > limit {
			f.t.Fatalf("%s: a page has %d rows with Limit %d", statement.text, len(result.Items), limit)
		}
		for _, row := range result.Items {
			keys = append(keys, formatKey(row))
		}
		if result.NextToken == "" {
			return keys, nil
		}
		options.NextToken = result.NextToken
	}
}

func formatKey(row item.Item) string {
	partition, _ := row.Get("p")
	sort, _ := row.Get("s")
	return partition.Text() + "/" + sort.Text()
}

func generateCondition(random *rand.Rand, depth int) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	if depth > 0 && random.IntN(4) > 0 {
		return pick("", "", "", "", "", "NOT ") + "(" + generateCondition(random, depth-1) + pick(" AND ", " AND ", " OR ") + generateCondition(random, depth-1) + ")"
	}
	name, first, second := pick("p", "s", "s", "x"), pick(sortValues...), pick(sortValues...)
	return pick(
		fmt.Sprintf("%s %s '%s'", name, pick("=", "=", "<>", "<", "<=", ">", ">="), first),
		fmt.Sprintf("'%s' %s %s", first, pick("=", "<", ">="), name),
		fmt.Sprintf("%s BETWEEN '%s' AND '%s'", name, min(first, second), max(first, second)),
		fmt.Sprintf("%s IN ['%s', '%s']", name, first, second),
		fmt.Sprintf("begins_with(%s, '%s')", name, pick(first, first, "")),
	)
}

// The planner is compared with evaluating the WHERE clause on every item.
func TestSelectReturnsExactlyTheMatchingItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, random, answeredCount := newFixture(t), rand.New(rand.NewPCG(2027, 1)), 0
		const statementCount = 3000
		for range statementCount {
			partitions := []string{"", "p = 'b' AND ", "p IN ('c', 'a') AND ", "p = 'c' AND s > 'b' OR p = 'a' AND "}[random.IntN(4)]
			source, order := []string{"rows", `rows."by-x"`}[random.IntN(2)], ""
			if source == "rows" && partitions != "" && random.IntN(2) == 0 {
				order = " ORDER BY p DESC, s DESC"
			}
			statement := mustParse(t, "SELECT p, s FROM "+source+" WHERE "+partitions+generateCondition(random, 3)+order)
			actual, err := f.readPages(statement, random.IntN(4))
			if err != nil && (strings.Contains(err.Error(), "Overlapping conditions") || strings.Contains(err.Error(), "non-primary key")) {
				continue
			}
			answeredCount++
			condition, _ := expr.NewCache().CompileCondition(statement.where...)
			var expected []string
			for _, it := range f.items {
				if condition.Matches(it) {
					expected = append(expected, formatKey(it))
				}
			}
			if order == "" {
				slices.Sort(actual)
			} else {
				slices.Reverse(expected)
			}
			if err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("%s\n  actual %v, error %v\nexpected %v", statement.text, actual, err, expected)
			}
		}
		if answeredCount < statementCount/2 {
			t.Errorf("only %d of %d statements were answered", answeredCount, statementCount)
		}
	})
}

func TestSelectPagesThroughManyRanges(t *testing.T) {
	f := newFixture(t)
	var absent strings.Builder
	for i := range 300 {
		fmt.Fprintf(&absent, "'b%d', ", i)
	}
	for where, expected := range map[string][]string{
		"p IN [" + absent.String() + "'a', 'c'] AND s = 'b'":                           {"a/b", "c/b"},
		"p IN [" + absent.String() + "'a', 'c'] AND s > 'ba'":                          {"a/c", "c/c"},
		"p IN [" + absent.String() + "'c'] AND s IN [" + absent.String() + "'a', 'b']": {"c/a", "c/b"},
	} {
		if actual, err := f.readPages(mustParse(t, "SELECT * FROM rows WHERE "+where), 0); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%.20s...%s: rows %v, error %v", where, where[len(where)-20:], actual, err)
		}
	}
}

func TestSelectRefusals(t *testing.T) {
	f := newFixture(t)
	first, err := f.executor.Execute(f.ctx, mustParse(t, "SELECT * FROM rows"), Options{Limit: 1})
	if err != nil {
		t.Fatal(err)
	}
	for text, expected := range map[string]string{
		"SELECT * FROM rows.absent":                                    "does not have the specified index",
		"SELECT COUNT(*) FROM rows":                                    "Unexpected path component at 1:8:5",
		"SELECT * FROM rows WHERE p = 1":                               "should match its data type in table's schema: Key p",
		"SELECT * FROM rows WHERE p = 'a' AND s = true":                "Key value must be of type S, N, or B",
		"SELECT * FROM rows WHERE p = 'a' AND (s <= 'b' OR s >= 'b')":  "Overlapping conditions",
		"SELECT * FROM rows ORDER BY s":                                "non-optional hash key condition",
		"SELECT * FROM rows WHERE p = 'a' ORDER BY x":                  "must be part of the primary key",
		"SELECT * FROM rows WHERE p IN ['a', 'b'] ORDER BY s":          "Must have hash key in ORDER BY",
		"EXISTS(SELECT * FROM rows WHERE p = 'a' AND s = 'a' AND x=1)": "only be used in ExecuteTransaction",
	} {
		_, err := f.readPages(mustParse(t, text), 0)
		checkRefusal(t, text, err, expected)
	}
	_, err = f.executor.Execute(f.ctx, mustParse(t, "SELECT p FROM rows"), Options{NextToken: first.NextToken})
	checkRefusal(t, "another statement's token", err, "does not match request")
}

func TestSelectComparesAPathWithAConditionOnTheSortKey(t *testing.T) {
	f := newFixture(t)
	for sort, value := range map[string]bool{"a": false, "ab": true, "b": false, "ba": true} {
		if _, err := f.executor.Execute(f.ctx, mustParse(t, fmt.Sprintf("UPDATE rows SET ok = %v WHERE p = 'a' AND s = '%s'", value, sort)), Options{}); err != nil {
			t.Fatal(err)
		}
	}
	for condition, expected := range map[string][]string{
		"ok = (s <> 'a')":             {"a/a", "a/ab", "a/ba"},
		"ok = (s >= 'b')":             {"a/a", "a/ba"},
		"s > 'a' AND ok = (s <> 'b')": {"a/ab", "a/b", "a/ba"},
		"(s <> 'b') = (s <> 'c')":     {"a/a", "a/ab", "a/ba"},
	} {
		if actual, err := f.readPages(mustParse(t, "SELECT p, s FROM rows WHERE p = 'a' AND "+condition), 2); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s returned %v and error %v, expected %v", condition, actual, err, expected)
		}
	}
}
