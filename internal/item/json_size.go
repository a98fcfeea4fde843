package item

import "encoding/base64"

// MaxJSONSize bounds the JSON of an item of MaxSize. The densest item is a list
// of numbers such as 1E-130, each of which has a size of 3 and 141 bytes of JSON.
const MaxJSONSize = 48 * MaxSize

// MeasureJSON returns at least the number of bytes that AppendJSON adds, without
// encoding anything. The excess is a few bytes per number, escape and collection.
func (it Item) MeasureJSON() int {
	size := len("{}")
	for i := range it {
		size += measureAttributeJSON(it[i])
	}
	return size
}

func measureAttributeJSON(attribute Attribute) int {
	return measureJSONString(attribute.Name) + len(":,") + measureValueJSON(attribute.Value)
}

func measureValueJSON(v Value) int {
	return len(`{"":}`) + len(v.dataType.String()) + measureContentJSON(v)
}

func measureContentJSON(v Value) int {
	switch v.dataType {
	case TypeString:
		return measureJSONString(v.payload)
	case TypeNumber:
		return len(`""`) + measureNumberText(v.payload)
	case TypeBinary:
		return len(`""`) + base64.StdEncoding.EncodedLen(len(v.payload))
	case TypeBool, TypeNull:
		return len("false")
	}
	size := len("[]")
	for entry := range v.Entries() {
		size += measureAttributeJSON(entry)
	}
	for element := range v.Elements() {
		if v.dataType == TypeList {
			size += measureValueJSON(element) + len(",")
		} else {
			size += measureContentJSON(element) + len(",")
		}
	}
	return size
}

// measureNumberText needs only the exponent and the count of base-100 digits.
func measureNumberText(payload string) int {
	low, high := getPairSpan(payload)
	return len("-0.") + 2*(max(high, 0)-min(low, 0))
}

func measureJSONString(text string) int {
	size := len(`""`) + len(text)
	if !needsJSONEscape(text) {
		return size
	}
	for _, character := range viewBytes(text) {
		if character < ' ' {
			size += len(`\u0000`) - 1
		} else if character == '"' || character == '\\' {
			size++
		}
	}
	return size
}
