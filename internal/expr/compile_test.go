package expr

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/item"
)

var invalidExpressions = map[kind]map[string]string{
	kindCondition: {
		" ":                            "Invalid ConditionExpression: The expression can not be empty;",
		"n":                            `Syntax error; token: "<EOF>", near: "n"`,
		"n AND t = :1":                 `Syntax error; token: "AND", near: "n AND t"`,
		"status < > :1":                `Syntax error; token: ">", near: "< > :1"`,
		"n = :1 = :1":                  `Syntax error; token: "="`,
		"n = 1":                        `Syntax error; token: "1"`,
		"n + :1 = :2":                  `Syntax error; token: "+"`,
		"_n = :1":                      `Syntax error; token: "_", near: "_n"`,
		"é = :1":                       `Syntax error; token: "é"`,
		"n IN ()":                      `Syntax error; token: ")"`,
		"(n = :1":                      `Syntax error; token: "<EOF>", near: ":1"`,
		"((n = :1))":                   "redundant parentheses",
		"m.Status = :1":                "reserved keyword: Status",
		"#undefined = :1":              "not defined; attribute name: #undefined",
		"n = :undefined":               "not defined; attribute value: :undefined",
		"Contains(s, :a)":              "Invalid function name; function: Contains",
		"size(s)":                      "not allowed to be used this way in an expression; function: size",
		"contains(s, :a) = :true":      "not allowed to be used this way in an expression; function: contains",
		"if_not_exists(n, :1) = :1":    "not allowed in a condition expression",
		"begins_with(s)":               "number of operands: 1",
		"attribute_exists(:a)":         "requires a document path",
		"contains(l[0], #l[0])":        "must be distinct from the remaining operands for this operator or function; operator: contains, first operand: [l, [0]]",
		"n < :list":                    "operator or function: <, operand type: L",
		"begins_with(s, :1)":           "operator or function: begins_with, operand type: N",
		"size(size(s)) = :1":           "operator or function: size, operand type: N",
		"n BETWEEN :2 AND :1":          "greater than or equal to lower bound; lower bound operand: AttributeValue: {N:2}",
		"n BETWEEN :1 AND :b0":         "same data type for lower and upper bounds",
		"attribute_type(n, :a)":        "Invalid attribute type name found; type: a",
		"attribute_type(n, :1)":        "operator or function: attribute_type, operand type: N",
		"n < :true AND n = :undefined": "operand type: BOOL",
	},
	kindUpdate: {
		"PUT n = :1":                       `Invalid UpdateExpression: Syntax error; token: "PUT", near: "PUT n"`,
		"SET":                              `token: "<EOF>"`,
		"SET n = :1 + :1 + :1":             `token: "+"`,
		"SET n = (:1 + :1) + :1":           `token: "+"`,
		"SET n = if_not_exists(n, n + :1)": `token: "+"`,
		"ADD n m":                          `token: "m"`,
		"REMOVE l[01]":                     `token: "1", near: "01]"`,
		"REMOVE l[-1]":                     `token: "-", near: "[-1"`,
		"REMOVE l[2147483648]":             "allowable range; index: [2147483648]",
		"SET n = :1 REMOVE s set t = :1":   `The "SET" section can only be used once`,
		"SET m.k = :1 REMOVE #m":           "overlap with each other; must remove or rewrite one of these paths; path one: [m, k], path two: [m]",
		"REMOVE m.k, m[0]":                 "conflict with each other",
		"SET n = size(s)":                  "not allowed in an update expression; function: size",
		"SET n = if_not_exists(:1, :1)":    "requires a document path",
		"SET n = n + :a":                   "operator or function: +, operand type: S",
		"SET l = list_append(l, :a)":       "operator or function: list_append, operand type: S",
		"ADD l :list":                      "operator: ADD, operand type: LIST, typeSet: ALLOWED_FOR_ADD_OPERAND",
		"DELETE ns :1":                     "operator: DELETE, operand type: NUMBER, typeSet: ALLOWED_FOR_DELETE_OPERAND",
	},
	kindProjection: {
		"n,":        `Invalid ProjectionExpression: Syntax error; token: "<EOF>"`,
		"n s":       `token: "s"`,
		"n, #n":     "path one: [n], path two: [n]",
		"l, l[0].k": "path one: [l], path two: [l, [0], k]",
	},
	kindKeyCondition: {
		"p = :1 OR p = :2":    "Invalid operator used in KeyConditionExpression: OR",
		"p = :1 AND s <> :1":  "Invalid operator used in KeyConditionExpression: <>",
		"attribute_exists(p)": "Invalid operator used in KeyConditionExpression: attribute_exists",
		"s > :1 AND s < :2":   "one condition per key",
		"m.k = :1":            "nested attributes",
		"size(p) = :1":        "nested operations",
		"p = s":               "Multiple attribute names",
		":1 = :1":             "No key attribute",
		"begins_with(:a, s)":  "key attribute as its first operand",
		":1 BETWEEN s AND :2": "key attribute as its first operand",
	},
}

func TestInvalidExpressions(t *testing.T) {
	for parameter, messages := range invalidExpressions {
		for text, expected := range messages {
			t.Run(text, func(t *testing.T) {
				_, err := compileTwice(t, newInput(parameter, text))
				assertValidationError(t, err, expected)
			})
		}
	}
}

func TestExpressionLimits(t *testing.T) {
	for expected, test := range map[string]struct {
		limit     int
		buildText func(count int) string
	}{
		"Expression size has exceeded": {4096, func(count int) string { return "n=:1" + strings.Repeat(" ", count-4) }},
		"operator count: 301":          {300, func(count int) string { return strings.Repeat("NOT ", count-1) + "n = :1" }},
		"number of operands: 101":      {100, func(count int) string { return "n IN (:1" + strings.Repeat(",:1", count-1) + ")" }},
		"nesting levels: 33":           {32, func(count int) string { return "m" + strings.Repeat(".k", count-1) + " = :1" }},
	} {
		mustCompile(t, newInput(kindFilter, test.buildText(test.limit)))
		_, err := compileTwice(t, newInput(kindFilter, test.buildText(test.limit+1)))
		assertValidationError(t, err, expected)
	}
}

func TestInvalidPlaceholderMaps(t *testing.T) {
	text := new("attribute_exists(n)")
	newValues := func(placeholder string, size int) item.Item {
		return item.Item{{Name: placeholder, Value: item.String(strings.Repeat("x", size))}}
	}
	for expected, input := range map[string]*Input{
		"ExpressionAttributeNames can only be specified":       {Names: []Name{{"#n", "n"}}},
		"ExpressionAttributeValues can only be specified":      {Values: newValues(":v", 1)},
		"ExpressionAttributeNames must not be empty":           {Filter: text, Names: []Name{}},
		"ExpressionAttributeValues must not be empty":          {Filter: text, Values: item.Item{}},
		`Names contains invalid key: Syntax error; key: "#a-"`: {Filter: text, Names: []Name{{"#a-", "n"}}},
		`Values contains invalid key: Syntax error; key: "#v"`: {Filter: text, Values: newValues("#v", 1)},
		"key that is too long":                                 {Filter: text, Values: newValues(":"+strings.Repeat("v", 255), 1)},
		"Empty attribute name for key #n":                      {Filter: text, Names: []Name{{"#n", ""}}},
		"Names unused in expressions: keys: {#a, #b}":          {Filter: text, Names: []Name{{"#b", "n"}, {"#a", "n"}}},
		"Values unused in expressions: keys: {:v}":             {Filter: text, Values: newValues(":v", 1)},
		"The combined size":                                    {Filter: text, Values: newValues(":v", maxPlaceholderBytes)},
	} {
		_, err := compileTwice(t, input)
		assertValidationError(t, err, expected)
	}
}

func TestExpressionsSharePlaceholders(t *testing.T) {
	input := newInput(kindUpdate, "#a #b #c :1 :2")
	input.Update, input.Condition, input.Projection = new("SET #b.x = y, #b.z = :1 REMOVE #a"), new("size(#b.x) = :2 OR #b < d"), new("#c[0]")
	compiled := mustCompile(t, input)
	actual := [][]string{compiled.Update.AttributeNames(), compiled.Condition.AttributeNames(), compiled.Projection.AttributeNames()}
	if expected := [][]string{{"a", "b"}, {"b", "d"}, {"c"}}; !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("attribute names %v, expected %v", actual, expected)
	}
}

func TestAbsentExpressions(t *testing.T) {
	compiled := mustCompile(t, &Input{})
	updated, err := compiled.Update.Apply(stored)
	names := slices.Concat(compiled.Update.AttributeNames(), compiled.Filter.AttributeNames(), compiled.Projection.AttributeNames())
	if err != nil || len(names) > 0 || !compiled.Update.CreatesItem() || !compiled.Condition.Matches(nil) {
		t.Errorf("absent expressions have an effect: error %v, attribute names %v", err, names)
	}
	assertItem(t, updated, stored)
	assertItem(t, compiled.Projection.Apply(stored), stored)
	assertItem(t, compiled.Update.ProjectTargets(stored), nil)
}

func TestReservedWordsAreSorted(t *testing.T) {
	if !slices.IsSorted(reservedWords) {
		t.Error("reservedWords is not sorted, so binary search misses entries")
	}
}

func FuzzCompile(f *testing.F) {
	for _, messages := range invalidExpressions {
		for text := range messages {
			f.Add(text)
		}
	}
	for text := range updateResults {
		f.Add(text)
	}
	for _, text := range conditionsByResult[true] {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for parameter := range kindCount {
			compiled, err := compileTwice(t, newInput(parameter, text))
			if err != nil {
				assertValidationError(t, err, "")
				continue
			}
			if negated, err := compileTwice(t, newInput(kindFilter, "NOT ("+text+")")); err == nil && parameter == kindFilter {
				if negated.Filter.Matches(stored) == compiled.Filter.Matches(stored) ||
					bytes.Equal(negated.Filter.AppendCanonical(nil), compiled.Filter.AppendCanonical(nil)) {
					t.Fatalf("%q has the result or canonical form of its negation", text)
				}
			}
			updated, err := compiled.Update.Apply(compiled.Projection.Apply(stored))
			if err != nil {
				assertValidationError(t, err, "")
			} else if _, err := item.Decode(item.Append(nil, updated)); err != nil {
				t.Fatalf("%q gives an item that cannot be stored: %v", text, err)
			}
		}
	})
}
