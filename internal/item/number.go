package item

import (
	"strconv"
	"strings"
)

// A number is ±0.p1p2…pn × 100^e, with base-100 digits ("pairs") p1 and pn not
// zero. DynamoDB's range is exactly -64 ≤ e ≤ 63. The payload of a positive
// number is the byte 192+e, then 2p+1 for each pair but the last, then 2pn.
// A negative number has every byte inverted, and zero is 0x80 0x00. Payloads
// are self-delimiting and sort as the numbers do, so they also serve as keys.
const (
	maxDigits    = 38
	maxPairs     = maxDigits/2 + 1
	minPoint     = -129 // 1E-130 is 0.1 × 10^-129.
	maxPoint     = 126
	exponentBias = 192
	zeroPayload  = "\x80\x00"
)

// decimal is an unpacked number: ±0.d1d2…dn × 10^point, where d1 and dn are not
// zero. Zero has no digits.
type decimal struct {
	digits     [2 * maxPairs]byte // ASCII
	digitCount int
	point      int
	negative   bool
}

// ParseNumber returns the N value that text spells. Bad syntax, more than 38
// significant digits or a magnitude out of range is a *ValidationError.
func ParseNumber(text string) (Value, error) {
	var buffer [1 + maxPairs]byte
	payload, err := appendParsedNumber(buffer[:0], text)
	if err != nil {
		return Value{}, err
	}
	return Value{string(payload), TypeNumber}, nil
}

const notANumberMessage = "The parameter cannot be converted to a numeric value"

func newNotANumberError(text string) error {
	return &ValidationError{notANumberMessage + ": " + text[:min(len(text), 256)]}
}

// CheckNumberLiteral returns a *ValidationError for what PartiQL refuses before it
// looks at a number's range: no text, or an exponent or scale beyond 32 bits.
func CheckNumberLiteral(text string) error {
	if text == "" {
		return &ValidationError{notANumberMessage}
	}
	exponentStart := strings.IndexAny(text, "eE")
	if exponentStart < 0 {
		return nil
	}
	_, fraction, _ := strings.Cut(text[:exponentStart], ".")
	exponent, err := strconv.ParseInt(text[exponentStart+1:], 10, 32)
	if scale := int64(len(fraction)) - exponent; err != nil || scale != int64(int32(scale)) {
		return newNotANumberError(text)
	}
	return nil
}

// Int returns an N value.
func Int(number int64) Value {
	var d decimal
	d.setScaled(number, 0)
	return d.toValue()
}

func appendParsedNumber(dst []byte, text string) ([]byte, error) {
	var d decimal
	if !d.parseText(text) {
		return dst, newNotANumberError(text)
	}
	if err := d.checkLimits(); err != nil {
		return dst, err
	}
	return d.appendPayload(dst), nil
}

// parseText reports whether text is a number. digitCount and point may then be
// out of range, so checkLimits must follow.
func (d *decimal) parseText(text string) bool {
	text, d.negative = cutSign(text)
	text, hasDigits := d.parseSignificand(text)
	if d.digitCount == 0 {
		d.point = 1 // DynamoDB checks the range of zero by its written exponent.
	}
	if text == "" {
		return hasDigits
	}
	// The exponent saturates far above the length of any request, so that no run
	// of zeros can bring it back into range.
	const saturation = 1 << 30
	exponent, err := strconv.ParseInt(text[1:], 10, 64)
	d.point += int(min(max(exponent, -saturation), saturation))
	return hasDigits && err == nil && (text[0] == 'e' || text[0] == 'E')
}

// parseSignificand consumes digits and at most one decimal point.
func (d *decimal) parseSignificand(text string) (rest string, hasDigits bool) {
	inFraction := false
	position := 0 // Digits since the first that is not zero.
	for i := range len(text) {
		switch character := text[i]; {
		case character == '0' && position == 0:
			hasDigits = true
			if inFraction {
				d.point--
			}
		case '0' <= character && character <= '9':
			hasDigits = true
			if position < maxDigits {
				d.digits[position] = character
			}
			position++
			if character != '0' {
				d.digitCount = position
			}
			if !inFraction {
				d.point++
			}
		case character == '.' && !inFraction:
			inFraction = true
		default:
			return text[i:], hasDigits
		}
	}
	return "", hasDigits
}

func cutSign(text string) (rest string, negative bool) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[1:], text[0] == '-'
	}
	return text, false
}

func (d *decimal) checkLimits() error {
	switch {
	case d.point > maxPoint:
		return &ValidationError{"Number overflow. Attempting to store a number with magnitude larger than supported range"}
	case d.point < minPoint:
		return &ValidationError{"Number underflow. Attempting to store a number with magnitude smaller than supported range"}
	case d.digitCount > maxDigits:
		return &ValidationError{"Attempting to store more than 38 significant digits in a Number"}
	}
	return nil
}

// setScaled sets d to coefficient × 10^exponent.
func (d *decimal) setScaled(coefficient int64, exponent int) {
	if coefficient == 0 {
		*d = decimal{}
		return
	}
	magnitude := uint64(coefficient)
	d.negative = coefficient < 0
	if d.negative {
		magnitude = -magnitude
	}
	d.digitCount = len(strconv.AppendUint(d.digits[:0], magnitude, 10))
	d.point = d.digitCount + exponent
	d.trimZeros()
}

func (d *decimal) trimZeros() {
	for d.digitCount > 0 && d.digits[d.digitCount-1] == '0' {
		d.digitCount--
	}
}

func (d *decimal) toValue() Value {
	var buffer [1 + maxPairs]byte
	return Value{string(d.appendPayload(buffer[:0])), TypeNumber}
}

func (d *decimal) appendPayload(dst []byte) []byte {
	if d.digitCount == 0 {
		return append(dst, zeroPayload...)
	}
	var mask byte
	if d.negative {
		mask = 0xFF
	}
	padding := d.point & 1 // An odd point needs a leading zero to align the pairs.
	dst = append(dst, byte(exponentBias+(d.point+padding)/2)^mask)
	for i := -padding; i < d.digitCount; i += 2 {
		var pair byte
		if i >= 0 {
			pair = (d.digits[i] - '0') * 10
		}
		if i+1 < d.digitCount {
			pair += d.digits[i+1] - '0'
		}
		dst = append(dst, (2*pair+1)^mask)
	}
	dst[len(dst)-1] ^= 1
	return dst
}

// decodeNumberHeader returns the mask that undoes a negative number's inversion
// (zero for other numbers) and the base-100 exponent.
func decodeNumberHeader(header byte) (mask byte, exponent int) {
	if header < 0x80 {
		mask = 0xFF
	}
	return mask, int(header^mask) - exponentBias
}

func (d *decimal) setPayload(payload string) {
	mask, exponent := decodeNumberHeader(payload[0])
	d.negative, d.point = mask != 0, 2*exponent
	count := 0
	for i := 1; i < len(payload); i++ {
		pair := (payload[i] ^ mask) >> 1
		if i == 1 && pair < 10 {
			d.point--
		} else {
			d.digits[count] = '0' + pair/10
			count++
		}
		d.digits[count] = '0' + pair%10
		count++
	}
	d.digitCount = count
	d.trimZeros()
}

// measureNumber returns the length of the canonical number at the start of
// data, or 0 if there is none.
func measureNumber(data string) int {
	if len(data) < 2 {
		return 0
	}
	if data[:2] == zeroPayload {
		return 2
	}
	mask, _ := decodeNumberHeader(data[0])
	firstPair := (data[1] ^ mask) >> 1
	for i := 1; i < min(len(data), 1+maxPairs); i++ {
		encoded := data[i] ^ mask
		pair := encoded >> 1
		if pair > 99 {
			return 0
		}
		if encoded&1 == 0 {
			tooPrecise := i == maxPairs && (firstPair >= 10 || pair%10 != 0)
			if firstPair == 0 || pair == 0 || tooPrecise {
				return 0
			}
			return i + 1
		}
	}
	return 0
}

func isCanonicalNumber(payload string) bool {
	return payload != "" && measureNumber(payload) == len(payload)
}

// appendNumberText appends plain decimal text with no exponent or spare zeros.
func appendNumberText(dst []byte, payload string) []byte {
	var d decimal
	d.setPayload(payload)
	digits := d.digits[:d.digitCount]
	if d.negative {
		dst = append(dst, '-')
	}
	switch {
	case len(digits) == 0:
		return append(dst, '0')
	case d.point <= 0:
		return append(appendZeros(append(dst, "0."...), -d.point), digits...)
	case d.point >= len(digits):
		return appendZeros(append(dst, digits...), d.point-len(digits))
	}
	dst = append(append(dst, digits[:d.point]...), '.')
	return append(dst, digits[d.point:]...)
}

func appendZeros(dst []byte, count int) []byte {
	for range count {
		dst = append(dst, '0')
	}
	return dst
}
