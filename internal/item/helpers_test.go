package item

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/go-faster/jx"
)

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(2027, 1)) }

func mustParseNumber(t testing.TB, text string) Value {
	t.Helper()
	value, err := ParseNumber(text)
	if err != nil {
		t.Fatalf("ParseNumber(%q): %v", text, err)
	}
	return value
}

func mustDecodeJSON(t testing.TB, text string) Item {
	t.Helper()
	it, err := new(JSONDecoder).DecodeItem(jx.DecodeStr(text))
	if err != nil {
		t.Fatalf("DecodeItem(%s): %v", text, err)
	}
	return it
}

func mustDecodeValue(t testing.TB, text string) Value {
	t.Helper()
	return mustDecodeJSON(t, `{"v":`+text+`}`)[0].Value
}

func assertValidationError(t *testing.T, input string, err error, expected string) {
	t.Helper()
	if invalid, ok := errors.AsType[*ValidationError](err); !ok || !strings.Contains(invalid.Message, expected) {
		t.Errorf("%.80s: error %#v, expected a ValidationError containing %q", input, err, expected)
	}
}

// generateNumberText covers the int64 path, its boundary and the whole range.
func generateNumberText(random *rand.Rand) string {
	if random.IntN(20) == 0 {
		return "0"
	}
	digits := []byte{byte('1' + random.IntN(9))}
	for range random.IntN([]int{4, 20, maxDigits}[random.IntN(3)]) {
		digits = append(digits, "0001234567899999"[random.IntN(16)])
	}
	exponent := random.IntN(24) - 4
	if random.IntN(3) == 0 {
		exponent = []int{minPoint, maxPoint, minPoint + random.IntN(maxPoint-minPoint)}[random.IntN(3)]
	}
	return fmt.Sprintf("%s0.%se%d", []string{"", "-"}[random.IntN(2)], digits, exponent)
}

// generateText uses a small alphabet, so that prefixes and duplicates are common.
func generateText(random *rand.Rand, alphabet ...string) string {
	var text strings.Builder
	for range random.IntN([]int{3, 5, 90}[random.IntN(3)]) {
		text.WriteString(alphabet[random.IntN(len(alphabet))])
	}
	return text.String()
}

func generateValue(t testing.TB, random *rand.Rand, dataType Type, levelsLeft int) Value {
	switch dataType {
	case TypeString:
		return String(generateText(random, "\x00", "\x01", "\x02", ",", `"`, `\`, "é", "\uffff", "😀"))
	case TypeNumber:
		return mustParseNumber(t, generateNumberText(random))
	case TypeBinary:
		return Binary([]byte(generateText(random, "\x00", "\x01", "\x02", "\xff")))
	case TypeBool:
		return Bool(random.IntN(2) == 0)
	case TypeNull:
		return Null()
	case TypeMap:
		return Map(generateItem(t, random, levelsLeft-1))
	case TypeList:
		var elements []Value
		for _, attribute := range generateItem(t, random, levelsLeft-1) {
			elements = append(elements, attribute.Value)
		}
		return List(elements...)
	}
	var members []Value
	for range 1 + random.IntN(4) {
		if member := generateValue(t, random, dataType.MemberType(), 0); !slices.Contains(members, member) {
			members = append(members, member)
		}
	}
	set, err := NewSet(dataType, members...)
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func generateItem(t testing.TB, random *rand.Rand, levelsLeft int) Item {
	var attributes []Attribute
	for range random.IntN(1 + 3*levelsLeft) {
		dataType := TypeString + Type(random.IntN(int(TypeBinarySet)))
		attributes = append(attributes, Attribute{string(rune('a' + random.IntN(8))), generateValue(t, random, dataType, levelsLeft)})
	}
	return New(attributes...)
}

const allTypesJSON = `{"b":{"B":"AP8="},"bs":{"BS":["","AA=="]},"f":{"BOOL":false},"l":{"L":[{"N":"-1.5"},{"L":[]}]},` +
	`"m":{"M":{"k":{"M":{}}}},"ns":{"NS":["-2","9","10"]},"null":{"NULL":true},"s":{"S":"a\"\n"},"ss":{"SS":["","x"]},"t":{"BOOL":true}}`
