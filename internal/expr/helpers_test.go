package expr

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/item"
)

const storedJSON = `{"n":{"N":"5"},"s":{"S":"a😀c"},"b":{"B":"AAEC"},"t":{"BOOL":true},"z":{"NULL":true},"ss":{"SS":["a","b"]},` +
	`"ns":{"NS":["1","2"]},"l":{"L":[{"S":"a"},{"N":"2"},{"M":{"k":{"N":"1"},"j":{"N":"2"}}}]},` +
	`"m":{"M":{"k":{"N":"1"},"ss":{"SS":["a"]}}},"status":{"S":"a"}}`

var (
	stored = mustDecodeItem(storedJSON)

	definedValues = mustDecodeItem(`{":1":{"N":"1"},":2":{"N":"2"},":3":{"N":"3"},":4":{"N":"4"},":5":{"N":"5.0"},":10":{"N":"10"},` +
		`":huge":{"N":"1e50"},":a":{"S":"a"},":c":{"S":"c"},":N":{"S":"N"},":b0":{"B":"AA=="},":b12":{"B":"AQI="},":true":{"BOOL":true},` +
		`":null":{"NULL":true},":list":{"L":[{"S":"c"}]},":map":{"M":{"j":{"N":"2"},"k":{"N":"1"}}},` +
		`":setA":{"SS":["a"]},":setBA":{"SS":["b","a"]},":setBC":{"SS":["b","c"]}}`)

	placeholderPattern = regexp.MustCompile(`[#:]\w+`)
)

func mustDecodeItem(text string) item.Item {
	it, err := new(item.JSONDecoder).DecodeItem(jx.DecodeStr(text))
	if err != nil {
		panic(text + ": " + err.Error())
	}
	return it
}

func getValues(placeholders ...string) (values []item.Value) {
	for _, placeholder := range placeholders {
		values = append(values, definedValues[definedValues.Index(placeholder)].Value)
	}
	return values
}

// newInput defines each #name in text as name, and each :value from definedValues.
func newInput(parameter kind, text string) *Input {
	input := &Input{}
	*[]**string{&input.Update, &input.Condition, &input.KeyCondition, &input.Filter, &input.Projection}[parameter] = &text
	for _, placeholder := range placeholderPattern.FindAllString(text, -1) {
		if value, found := definedValues.Get(placeholder); found {
			input.Values = input.Values.With(placeholder, value)
		} else if placeholder[0] == '#' && placeholder != "#undefined" {
			input.Names = append(input.Names, Name{placeholder, placeholder[1:]})
		}
	}
	return input
}

// compileTwice checks that a cache hit fails exactly as a miss does, and returns
// the result of the hit.
func compileTwice(t testing.TB, input *Input) (Expressions, error) {
	t.Helper()
	cache := NewCache()
	_, missError := cache.Compile(input)
	compiled, err := cache.Compile(input)
	if (err == nil) != (missError == nil) || (err != nil && err.Error() != missError.Error()) {
		t.Fatalf("error %v on a cache miss, %v on a hit", missError, err)
	}
	return compiled, err
}

func mustCompile(t testing.TB, input *Input) Expressions {
	t.Helper()
	compiled, err := compileTwice(t, input)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func assertValidationError(t *testing.T, err error, expected string) {
	t.Helper()
	if invalid, ok := errors.AsType[*item.ValidationError](err); !ok || !strings.Contains(invalid.Message, expected) {
		t.Errorf("error %#v, expected a ValidationError containing %q", err, expected)
	}
}

func assertItem(t *testing.T, actual, expected item.Item) {
	t.Helper()
	if !actual.Equal(expected) || (actual == nil) != (expected == nil) {
		t.Errorf("result %s (nil: %t), expected %s", item.AppendJSON(nil, actual), actual == nil, item.AppendJSON(nil, expected))
	}
}

// modifyStored returns stored with the attributes of changedJSON and without removedNames.
func modifyStored(changedJSON string, removedNames ...string) item.Item {
	modified := stored
	for _, attribute := range mustDecodeItem(changedJSON) {
		modified = modified.With(attribute.Name, attribute.Value)
	}
	for _, name := range removedNames {
		modified = modified.Without(name)
	}
	return modified
}
