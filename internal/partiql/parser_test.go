package partiql

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

func checkRefusal(t *testing.T, input string, err error, expected string) {
	t.Helper()
	refusal, ok := errors.AsType[*table.Error](table.ConvertError(err))
	if !ok || refusal.Code != table.CodeValidation || !strings.Contains(refusal.Message, expected) {
		t.Errorf("%.200s: error %v, expected a ValidationException with %q", input, err, expected)
	}
}

const (
	selectPrefix = "SELECT * FROM rows WHERE "
	storedJSON   = `{"n":{"N":"-1.5"},"s":{"S":"it's é"},"t":{"BOOL":true},"z":{"NULL":true},"ns":{"NS":["1","2"]},` +
		`"a \"b\"":{"M":{"k":{"L":[{"S":"x"},{"M":{}}]}}}}`
)

var conditionResults = map[string]bool{
	`n = -.15e1 AND n <> 1.5 AND n != +2`:                        true,
	`s = 'it''s é' AND size(s) = 6 AND contains(s, 't')`:         true,
	`"a ""b"""['k'] = ['x', {}] AND "a ""b""".k[1] IS TUPLE`:     true,
	`ns = <<2, 1>> AND t = TRUE AND z = null`:                    true,
	`z IS NULL AND absent IS MISSING AND s IS NOT NULL`:          true,
	`n IS DOUBLE PRECISION AND ATTRIBUTE_TYPE(ns, 'NS')`:         true,
	`t = false AND n = 0 OR t = true`:                            true,
	`t = false AND (n = 0 OR t = true)`:                          false,
	`NOT t = true OR n = 0`:                                      false,
	`n BETWEEN -2 AND -1 AND n NOT BETWEEN 0 AND 1`:              true,
	`n IN (-1.5) AND n IN [0, n] AND n NOT IN ['a', 1]`:          true,
	`attribute_exists(n) = false OR attribute_exists(n) <> true`: false,
	"n /* -- */ < -- comment\r\n 0;":                             true,
}

func TestConditions(t *testing.T) {
	stored, err := new(item.JSONDecoder).DecodeItem(jx.DecodeStr(storedJSON))
	if err != nil {
		t.Fatal(err)
	}
	for text, expected := range conditionResults {
		condition, err := expr.NewCache().CompileCondition(mustParse(t, selectPrefix+text).where...)
		if err != nil || condition.Matches(stored) != expected {
			t.Errorf("%s: error %v, expected the result %t", text, err, expected)
		}
	}
}

var invalidStatements = map[string]string{
	"SLECT * FROM rows":                              "Expected data manipulation",
	"n IS INT":                                       "Unsupported operation: IsType",
	"SELECT * FROM rows r":                           "Aliasing is not supported",
	"SELECT a AS b FROM rows":                        "Aliasing is not supported",
	"SELECT * FROM rows LIMIT 1":                     "Limit parameter",
	"SELECT * FROM rows; SELECT * FROM rows":         "Unexpected token after expression",
	"SELECT * FROM a.b.c":                            "at most 2 components",
	`SELECT * FROM "a b c"`:                          "Table name should be",
	"SELECT a.b, c.b FROM rows":                      "Duplicate identifiers in select clause: b",
	"SELECT a, a.b FROM rows":                        "path one: [a, b], path two: [a]",
	"SELECT * FROM rows\nWHERE é = 1":                "Unexpected character 'é' at 2:7:1",
	selectPrefix + "a = 'b":                          "Unterminated quote at 1:30:1",
	selectPrefix + "a = 1 /* b":                      "Unterminated comment",
	selectPrefix + "a = 1 AND":                       "Missing right-hand side",
	selectPrefix + "a = ?":                           "Number of parameters",
	selectPrefix + "a < true":                        "operator or function: <, operand type: BOOL",
	selectPrefix + "a LIKE 'b'":                      "Unsupported operator in Condition Expression. Operator: LIKE",
	selectPrefix + "1":                               "Unsupported operator in Condition Expression. Operator: INT",
	selectPrefix + "a = (b = (c > 1))":               "cannot contain another such comparison",
	selectPrefix + "1 = (c > 1)":                     "can be compared only with true, false",
	selectPrefix + "a + 1 = 2":                       "Unsupported data type: +",
	selectPrefix + "a IN []":                         "one or more values",
	selectPrefix + "a[2147483648] = 1":               "list index",
	selectPrefix + `"" = 1`:                          "cannot be an empty string",
	selectPrefix + "a = 1e99999999999":               "Exponent out of range",
	selectPrefix + "a = [{'b': 1e126}]":              "supported range under root[0].b",
	selectPrefix + "a = <<1, 'b'>>":                  "same type",
	selectPrefix + "a = <<1, 1.0>>":                  "duplicates",
	selectPrefix + "size() = 1":                      "number of operands: 0",
	selectPrefix + "lower(a) = 'b'":                  "Unrecognized function: lower at 1:26:5",
	"INSERT INTO rows VALUE {'a': 1, 'a': 2}":        "Duplicate keys",
	"INSERT INTO rows VALUE {a: 1}":                  "Tuple keys must be of type String",
	"INSERT INTO rows VALUE {'a': b}":                "Unsupported data type: b under key root",
	"INSERT INTO rows VALUE [1]":                     "needs one item",
	"UPDATE rows SET a = 1, a.b = 2":                 "overlap",
	"UPDATE rows SET a = a * 2":                      "Unsupported data type: *",
	"UPDATE rows SET a = set_add(b, <<1>>)":          "must equal the assignment value",
	"UPDATE rows.idx SET a = 1":                      "not supported on an index",
	"UPDATE rows WHERE a = 1":                        "Expected data manipulation",
	"DELETE FROM rows WHERE a=1 RETURNING ALL NEW *": "Only RETURNING ALL OLD *",

	selectPrefix + "a = " + strings.Repeat("[", 33) + strings.Repeat("]", 33): "Nesting Levels",
}

func TestInvalidStatements(t *testing.T) {
	for text, expected := range invalidStatements {
		_, err := testParser.Parse(text, nil)
		checkRefusal(t, text, err, expected)
	}
}

// checkForwarding checks that another node rebuilds the request of w.
func checkForwarding(t *testing.T, w *write) {
	expected := w.buildRequest()
	if expected.Refusal != nil {
		return
	}
	expected.Body = w.encode()
	if actual, err := testParser.DecodeForwardedWrite(expected.Body); err != nil || !IsForwardedWrite(expected.Body) || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, error %v, expected %+v", actual, err, expected)
	}
}

func TestForwardedWriteEqualsTheOriginal(t *testing.T) {
	update := boundStatement{mustParse(t, "UPDATE rows SET n = n - ? WHERE s = ? AND p = 'a' AND n > 0", item.Int(3), item.String("b")), []string{"p", "s"}}
	insert := boundStatement{mustParse(t, "INSERT INTO payments VALUE {'id': 1}"), []string{"id"}}
	update.ReturnOldOnFailure = true
	w := &write{statements: []boundStatement{update, insert}, isTransaction: true, returnCapacity: table.CapacityIndexes}
	if err := w.buildRequest().Refusal; err != nil {
		t.Fatal(err)
	}
	checkForwarding(t, w)
	body := (&write{statements: w.statements[:1]}).encode()
	for length := 1; length < len(body); length++ {
		if _, err := testParser.DecodeForwardedWrite(body[:length]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(body))
		}
	}
}

// FuzzStatement checks that any text is either refused as invalid or runs without an internal error.
func FuzzStatement(fuzzer *testing.F) {
	for text := range conditionResults {
		fuzzer.Add(selectPrefix + "p = 'a' AND " + text)
	}
	for text := range invalidStatements {
		fuzzer.Add(text)
	}
	fuzzer.Add(`SELECT a[0].b, s FROM rows."by-x" WHERE p IN [?, 'b'] AND (x < 'a' OR begins_with(x, ?)) ORDER BY p DESC, x`)
	fuzzer.Add("UPDATE rows SET a = list_append(if_not_exists(a, []), [1]) SET b = set_delete(b, <<1>>) REMOVE x WHERE p = ? AND s = ? RETURNING MODIFIED OLD *")
	fuzzer.Add("DELETE FROM rows WHERE p = ? AND s = ? AND x IS NOT MISSING")
	fuzzer.Add("INSERT INTO rows VALUE {'p': ?, 's': 'new', 'm': {'l': [<<'a'>>, null]}}")
	fuzzer.Fuzz(func(t *testing.T, text string) {
		if len(text) > MaxStatementLength || !utf8.ValidString(text) {
			return
		}
		parameters := make([]item.Value, strings.Count(text, "?"))
		for i := range parameters {
			parameters[i] = item.String("a")
		}
		statement, err := testParser.Parse(text, parameters)
		if err != nil {
			checkRefusal(t, text, err, "")
			return
		}
		if statement.Kind != Select {
			checkForwarding(t, &write{statements: []boundStatement{{statement, []string{"p", "s"}}}, isTransaction: true})
		}
		_, err = newFixture(t).readPages(statement, 2)
		if _, isRefusal := errors.AsType[*table.Error](table.ConvertError(err)); err != nil && !isRefusal {
			t.Errorf("%s: internal error %v", text, err)
		}
	})
}
