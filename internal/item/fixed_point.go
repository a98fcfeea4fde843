package item

// A fixed-point number counts ten-thousandths.
const (
	fractionPairs = 2
	// MaxFixedPoint is the largest magnitude that ToFixedPoint converts exactly.
	MaxFixedPoint = 1e18 - 1
	// maxSaturatedPairs keeps every sum of two convertible numbers within 38 digits.
	maxSaturatedPairs = 15
)

// ToFixedPoint converts a number below 1e30 with at most four decimal places. A
// magnitude above MaxFixedPoint gives MaxFixedPoint+1, with the number's sign.
func (v Value) ToFixedPoint() (fixed int64, ok bool) {
	if v.dataType != TypeNumber {
		return 0, false
	}
	switch low, high := getPairSpan(v.payload); {
	case low < -fractionPairs || high > maxSaturatedPairs:
		return 0, false
	case high+fractionPairs <= maxSmallPairs:
		return scaleCoefficient(v.payload, low+fractionPairs), true
	case v.payload < zeroPayload:
		return -MaxFixedPoint - 1, true
	default:
		return MaxFixedPoint + 1, true
	}
}

// FromFixedPoint returns the N value of fixed ten-thousandths.
func FromFixedPoint(fixed int64) Value {
	var d decimal
	d.setScaled(fixed, -2*fractionPairs)
	return d.toValue()
}
