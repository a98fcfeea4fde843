package item

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/go-faster/jx"
)

func nestLists(levelCount int) string {
	return strings.Repeat(`{"L":[`, levelCount-1) + `{"SS":["leaf"]}` + strings.Repeat(`]}`, levelCount-1)
}

func TestJSONOutputIsCanonical(t *testing.T) {
	for input, expected := range map[string]string{
		allTypesJSON: allTypesJSON,
		`{}`:         `{}`,
		` { "b" : {"NS":["1e1","9.0"]}, "a":{"S":"\ud83d\ude00"} }`: `{"a":{"S":"😀"},"b":{"NS":["9","10"]}}`,
		`{"a":{"N":"1"},"a":{"N":"2"}}`:                             `{"a":{"N":"2"}}`,
		`{"a":{"N":null,"unknown":[1],"S":""}}`:                     `{"a":{"S":""}}`,
	} {
		if actual := AppendJSON(nil, mustDecodeJSON(t, input)); string(actual) != expected {
			t.Errorf("%s gives %s, expected %s", input, actual, expected)
		}
	}
}

func TestEscapeDetectionForEveryByteAndOffset(t *testing.T) {
	for character := range 256 {
		for size := range 21 {
			for offset := range size {
				text := []byte("a é!#[]~ 😀 tail.")[:size]
				text[offset] = byte(character)
				expected := character < ' ' || character == '"' || character == '\\'
				if actual := needsJSONEscape(string(text)); actual != expected {
					t.Fatalf("needsJSONEscape(%q) = %t", text, actual)
				}
			}
		}
	}
}

func TestJSONResultsSurviveDecoderAndBufferReuse(t *testing.T) {
	random := newRandom()
	var decoder JSONDecoder
	var buffer []byte
	var expected, actual []Item
	for i := range 1000 {
		expected = append(expected, generateItem(t, random, 3))
		buffer = AppendJSON(buffer[:0], expected[i])
		decoded, err := decoder.DecodeItem(jx.DecodeBytes(buffer))
		if err != nil || !json.Valid(buffer) {
			t.Fatalf("%s: %v", buffer, err)
		}
		actual = append(actual, decoded)
	}
	for i := range expected {
		if !actual[i].Equal(expected[i]) {
			t.Fatalf("decoded %s, expected %s", AppendJSON(nil, actual[i]), AppendJSON(nil, expected[i]))
		}
	}
}

func TestInvalidValueIsConsumedAndReported(t *testing.T) {
	for text, expected := range map[string]string{
		`{}`:                       "AttributeValue is empty",
		`null`:                     "AttributeValue is empty",
		`{"L":[{"S":null}]}`:       "AttributeValue is empty",
		`{"S":"a","N":"1"}`:        "more than one datatypes",
		`{"NULL":false}`:           "must have the value of true",
		`{"M":{"a":{"N":"x"}}}`:    "numeric value: x",
		`{"M":{"":{"N":"1"}}}`:     "Empty attribute name",
		`{"SS":[]}`:                "string set  may not be empty",
		`{"NS":[]}`:                "number set  may not be empty",
		`{"BS":[]}`:                "Binary sets should not be empty",
		`{"NS":["",""]}`:           "numeric value",
		`{"NS":["1","1.0"]}`:       "Input collection contains duplicates.",
		`{"SS":["y","x","y","a"]}`: `Input collection ["x", "y", "y", "a"] contains duplicates.`,
		`{"BS":["AQ==","AQ=="]}`:   `["AQ==","AQ=="]of type BS contains duplicates.`,
		nestLists(MaxDepth + 1):    "Nesting Levels",
		nestLists(1000):            "Nesting Levels",
		`{"M":{"` + strings.Repeat("n", MaxNameLength+1) + `":{"N":"1"}}}`: "name is too large",
	} {
		input := jx.DecodeStr(text + " true")
		_, err := new(JSONDecoder).DecodeValue(input)
		assertValidationError(t, text, err, expected)
		if next, err := input.Bool(); !next || err != nil {
			t.Errorf("%.80s was not consumed: %v", text, err)
		}
	}
}

func TestMalformedJSONIsSerializationError(t *testing.T) {
	for _, text := range []string{
		``, `[]`, `"a"`, `{"S":1}`, `{"N":1}`, `{"BOOL":"true"}`, `{"L":{}}`, `{"M":[]}`, `{"SS":[null]}`, `{"B":"A"}`,
		`{"S":"a"`, `{"S":"a",}`, `{"S":"\x"}`, "{\"S\":\"\xff\"}", "{\"M\":{\"\xff\":{}}}", `{"L":[{},{"S":1}]}`, nestLists(100_000),
	} {
		_, err := new(JSONDecoder).DecodeValue(jx.DecodeStr(text))
		if malformed, ok := errors.AsType[*SerializationError](err); !ok || len(malformed.Message) > 200 {
			t.Errorf("%.80s: error %.200v, expected a short SerializationError", text, err)
		}
	}
}

func TestDepthLimit(t *testing.T) {
	deepest := mustDecodeValue(t, nestLists(MaxDepth))
	if _, _, err := DecodeValue(AppendValue(nil, deepest)); err != nil || deepest.CheckDepth(1) != nil {
		t.Errorf("%d levels: DecodeValue %v, CheckDepth %v", MaxDepth, err, deepest.CheckDepth(1))
	}
	assertValidationError(t, "CheckDepth(2)", deepest.CheckDepth(2), "Nesting Levels")
	for levelCount, valid := range map[int]bool{MaxDepth + 1: true, MaxDepth + 2: false} {
		_, err := new(JSONDecoder).DecodeExpressionValues(jx.DecodeStr(`{":v":` + nestLists(levelCount) + `}`))
		if (err == nil) != valid {
			t.Errorf("expression value with %d levels: error %v", levelCount, err)
		}
	}
}

func FuzzJSON(f *testing.F) {
	f.Add(allTypesJSON)
	f.Add(`{"a":{"SS":["\ud83d\ude00","x","x"],"N":null}}`)
	f.Fuzz(func(t *testing.T, text string) {
		it, err := new(JSONDecoder).DecodeItem(jx.DecodeStr(text))
		if err != nil {
			return
		}
		stored, err := Decode(Append(nil, it))
		output := AppendJSON(nil, stored)
		if err != nil || !json.Valid(output) || !mustDecodeJSON(t, string(output)).Equal(it) {
			t.Fatalf("%s gives %s, error %v", text, output, err)
		}
	})
}
