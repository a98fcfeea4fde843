package item

import (
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
)

// maxSmallPairs is the span of base-100 digits within which the sum of two
// numbers fits in an int64.
const maxSmallPairs = 9

// AddNumbers returns a+b exactly. Both must be N values. A result with more
// than 38 significant digits, or out of range, is a *ValidationError.
func AddNumbers(a, b Value) (Value, error) { return addSigned(a, b, 1) }

// SubtractNumbers returns a-b exactly, under the rules of AddNumbers.
func SubtractNumbers(a, b Value) (Value, error) { return addSigned(a, b, -1) }

// addSigned returns a + sign×b.
func addSigned(a, b Value, sign int64) (Value, error) {
	lowA, highA := getPairSpan(a.payload)
	lowB, highB := getPairSpan(b.payload)
	low := min(lowA, lowB)
	if max(highA, highB)-low > maxSmallPairs {
		return addLarge(a, b, sign)
	}
	var sum decimal
	sum.setScaled(scaleCoefficient(a.payload, lowA-low)+sign*scaleCoefficient(b.payload, lowB-low), 2*low)
	if err := sum.checkLimits(); err != nil {
		return Value{}, err
	}
	return sum.toValue(), nil
}

// getPairSpan returns the powers of 100 that a number occupies: [low, high).
func getPairSpan(payload string) (low, high int) {
	if payload == zeroPayload {
		return 0, 0
	}
	_, high = decodeNumberHeader(payload[0])
	return high - (len(payload) - 1), high
}

// scaleCoefficient returns a number's pairs as a signed integer, times 100^shift.
func scaleCoefficient(payload string, shift int) int64 {
	mask, _ := decodeNumberHeader(payload[0])
	var coefficient int64
	for i := 1; i < len(payload); i++ {
		coefficient = coefficient*100 + int64((payload[i]^mask)>>1)
	}
	for range shift {
		coefficient *= 100
	}
	if mask != 0 {
		return -coefficient
	}
	return coefficient
}

func addLarge(a, b Value, sign int64) (Value, error) {
	left, _, err := apd.NewFromString(a.Text())
	if err != nil {
		return Value{}, err
	}
	right, _, err := apd.NewFromString(b.Text())
	if err != nil {
		return Value{}, err
	}
	if sign < 0 {
		right.Neg(right)
	}
	// BaseContext has no precision limit, so it never rounds.
	if _, err := apd.BaseContext.Add(left, left, right); err != nil {
		return Value{}, err
	}
	if left.IsZero() {
		return Int(0), nil // Its exponent may be out of range.
	}
	return ParseNumber(left.Text('e'))
}

// Int64 returns the integer part of an N value. ok is false if v is not a
// number or its integer part does not fit.
func (v Value) Int64() (number int64, ok bool) {
	if v.dataType != TypeNumber {
		return 0, false
	}
	integerPart, _, _ := strings.Cut(v.Text(), ".")
	number, err := strconv.ParseInt(integerPart, 10, 64)
	return number, err == nil
}
