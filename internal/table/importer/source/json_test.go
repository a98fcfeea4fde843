package source

import (
	"strings"
	"testing"
)

func TestOtherJSONLayoutsAreNamed(t *testing.T) {
	const wrappedItem = `{"Item":{"id":{"S":"a"}}}`
	const scanCause = "output of a Scan or Query"
	for _, testCase := range []struct{ content, expected string }{
		{"{\n    \"Items\": [\n        " + secondItem + "\n    ],\n    \"Count\": 1\n}\n", scanCause},
		{"\uFEFF\r\n{\r\n  \"Count\": 1,\r\n  \"Items\": []\r\n}", scanCause},
		{`{"Items":[` + strings.Repeat(secondItem+",", maxRecordBytes/len(secondItem)) + "]}", scanCause},
		{"{\n  \"Item\": {\n    \"id\": {\"S\": \"a\"}\n  }\n}\n", "line 1: the JSON is indented"},
		{cleanJSON + "{\"Item\": {\n  \"id\": {\"S\": \"a\"}}}\n", "line 3: the JSON is indented"},
		{"[\n" + wrappedItem + "\n]", "is a JSON array"},
		{"[" + wrappedItem + "]", "is a JSON array"},
		{cleanJSON + `{"Item":{"id":{"S":"a"},"fee":{"N":1}}}`, `line 3: attribute "fee": A value of type N must be a JSON string`},
		{`{"Item":{"id":{"S":"a"},"fees":{"M":{"card":{"NS":[1]}}}}}`, `attribute "fees": A value of type N must be`},
		{`{"Item":{"id":{"S":"a"},"fee":{"N":"1,5"}}}`, `attribute "fee": The parameter cannot be converted`},
	} {
		location := newLocation(t, map[string]string{"file": testCase.content})
		_, err := readItems(t.Context(), location, "", jsonOptions)
		checkFailure(t, testCase.content, err, testCase.expected)
	}
}
