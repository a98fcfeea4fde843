package item

import "testing"

func TestFixedPointConversion(t *testing.T) {
	for text, expected := range map[string]int64{
		"0": 0, "1": 10_000, "-0.0001": -1, "12.34": 123_400, "1e13": 1e17, "99999999999999.9999": MaxFixedPoint, "-99999999999999.9999": -MaxFixedPoint,
		"1e14": MaxFixedPoint + 1, "-9e29": -MaxFixedPoint - 1,
	} {
		value, err := ParseNumber(text)
		actual, ok := value.ToFixedPoint()
		if err != nil || !ok || actual != expected || (max(actual, -actual) <= MaxFixedPoint && FromFixedPoint(actual) != value) {
			t.Errorf("%s converts to %d (%t, %v) and back to %s, expected %d", text, actual, ok, err, FromFixedPoint(actual).Text(), expected)
		}
	}
	for _, text := range []string{"0.00001", "1.23456", "1e30", "not a number"} {
		value, _ := ParseNumber(text)
		if actual, ok := value.ToFixedPoint(); ok {
			t.Errorf("%s converts to %d", text, actual)
		}
	}
}
