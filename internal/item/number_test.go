package item

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"testing"
)

func TestNumberTextIsCanonical(t *testing.T) {
	for input, expected := range map[string]string{
		"+5": "5", ".5": "0.5", "5.": "5", "1.e5": "100000", "00042": "42", "-0": "0", "0.000": "0", "0e125": "0",
		"1.0": "1", "1E0": "1", "-0.00120": "-0.0012", "12.50e+1": "125", "1010e-3": "1.01",
		"1e125":                                  "1" + strings.Repeat("0", 125),
		"1e-130":                                 "0." + strings.Repeat("0", 129) + "1",
		strings.Repeat("9", 38) + "000":          strings.Repeat("9", 38) + "000",
		"1" + strings.Repeat("0", 500) + "e-500": "1",
	} {
		if actual := mustParseNumber(t, input); actual.Text() != expected || actual != mustParseNumber(t, expected) {
			t.Errorf("ParseNumber(%q) = %s, expected %s", input, actual.Text(), expected)
		}
	}
}

func TestParseNumberRejectsInvalidInput(t *testing.T) {
	for expected, inputs := range map[string][]string{
		"cannot be converted": {"", " 1", "1 ", "NaN", "Infinity", "0x10", "1_000", "1e", ".", "-", "e5", "1.2.3", "--1", "1e1.5", "1e1_0", "1e9223372036854775808"},
		"Number overflow":     {"1e126", "-10e125", "1e2147483648", "1e9223372036854775807", "0e126"},
		"Number underflow":    {"1e-131", "0.1e-130", "1e-9223372036854775808", "0e-131"},
		"38 significant":      {strings.Repeat("1", 39), "1." + strings.Repeat("0", 300) + "1"},
	} {
		for _, input := range inputs {
			_, err := ParseNumber(input)
			assertValidationError(t, input, err, expected)
		}
	}
}

func TestInt64Conversion(t *testing.T) {
	for _, number := range []int64{0, 1, -1, 100, 1799380399, math.MaxInt64, math.MinInt64} {
		actual, ok := Int(number).Int64()
		if !ok || actual != number || Int(number) != mustParseNumber(t, strconv.FormatInt(number, 10)) {
			t.Errorf("Int(%d) = %s; Int64 = %d, %t", number, Int(number).Text(), actual, ok)
		}
	}
	if actual, ok := mustParseNumber(t, "-7.9").Int64(); !ok || actual != -7 {
		t.Errorf("Int64 of -7.9 = %d, %t", actual, ok)
	}
	for _, value := range []Value{mustParseNumber(t, "1e19"), String("1"), {}} {
		if _, ok := value.Int64(); ok {
			t.Errorf("Int64 accepted %#v", value)
		}
	}
}

func parseRational(t *testing.T, text string) *big.Rat {
	t.Helper()
	rational, ok := new(big.Rat).SetString(text)
	if !ok {
		t.Fatalf("math/big rejects %q", text)
	}
	return rational
}

// isRepresentable applies DynamoDB's limits without the code under test.
func isRepresentable(t *testing.T, number *big.Rat) bool {
	magnitude := new(big.Rat).Abs(number)
	digits := strings.Trim(strings.Replace(magnitude.FloatString(170), ".", "", 1), "0")
	inRange := magnitude.Cmp(parseRational(t, "1e-130")) >= 0 && magnitude.Cmp(parseRational(t, "1e126")) < 0
	return number.Sign() == 0 || (inRange && len(digits) <= 38)
}

func TestArithmeticAndOrderMatchMathBig(t *testing.T) {
	random := newRandom()
	for range 20_000 {
		textA, textB := generateNumberText(random), generateNumberText(random)
		if random.IntN(20) == 0 {
			textB = textA
		}
		a, b := mustParseNumber(t, textA), mustParseNumber(t, textB)
		exactA, exactB := parseRational(t, textA), parseRational(t, textB)
		if order, ordered := Compare(a, b); !ordered || order != exactA.Cmp(exactB) {
			t.Fatalf("Compare(%s, %s) = %d, %t", textA, textB, order, ordered)
		}
		for _, operation := range []struct {
			symbol   string
			apply    func(a, b Value) (Value, error)
			expected *big.Rat
		}{
			{"+", AddNumbers, new(big.Rat).Add(exactA, exactB)},
			{"-", SubtractNumbers, new(big.Rat).Sub(exactA, exactB)},
		} {
			actual, err := operation.apply(a, b)
			if (err == nil) != isRepresentable(t, operation.expected) {
				t.Fatalf("%s %s %s: error %v", textA, operation.symbol, textB, err)
			}
			if err == nil && (parseRational(t, actual.Text()).Cmp(operation.expected) != 0 || !isCanonicalNumber(actual.payload)) {
				t.Fatalf("%s %s %s = %s", textA, operation.symbol, textB, actual.Text())
			}
		}
	}
}

func TestNumberSizeFollowsFromItsDigits(t *testing.T) {
	random := newRandom()
	for index, text := 0, "0"; index < 20_000; index, text = index+1, generateNumberText(random) {
		number := mustParseNumber(t, text)
		var unpacked decimal
		unpacked.setPayload(number.payload)
		integerDigits := min(max(unpacked.point, 0), unpacked.digitCount)
		expected := 1 + (integerDigits+1)/2 + (unpacked.digitCount-integerDigits+1)/2
		if unpacked.negative {
			expected++
		}
		if actual := number.Size(); actual != expected {
			t.Fatalf("the size of %s is %d, expected %d", text, actual, expected)
		}
	}
}

func FuzzParseNumber(f *testing.F) {
	f.Add("-12.50e+3")
	f.Add(".000123456789012345678901234567890123456780E-100")
	f.Fuzz(func(t *testing.T, text string) {
		value, err := ParseNumber(text)
		if err != nil {
			return
		}
		if parseRational(t, text).Cmp(parseRational(t, value.Text())) != 0 || !isCanonicalNumber(value.payload) {
			t.Fatalf("ParseNumber(%q) = %s", text, value.Text())
		}
	})
}
