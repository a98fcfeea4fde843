package item

import (
	"bytes"
	"strconv"
	"unicode"
	"unicode/utf16"
)

// maxJSONDepth bounds the stack of a recursive decoder. A valid request nests about 70 levels.
const maxJSONDepth = 512

const unicodeEscapeLength = len(`\u0000`)

// CheckJSON returns a *SerializationError for a text that the tokenizers would mishandle: they
// replace an unpaired surrogate by U+FFFD, and take megabytes of stack for deep nesting.
// It leaves the syntax to them.
func CheckJSON(text []byte) error {
	if isTooDeep(text) {
		return SerializationErrorf("The JSON is nested more than %d levels deep", maxJSONDepth)
	}
	if escape := findUnpairedSurrogate(text); escape != nil {
		return SerializationErrorf("A string is not valid Unicode: the surrogate %s is unpaired, as in text that was cut inside a character", escape)
	}
	return nil
}

func isTooDeep(text []byte) bool {
	if bytes.Count(text, []byte("{"))+bytes.Count(text, []byte("[")) <= maxJSONDepth {
		return false
	}
	depth, isInString := 0, false
	for index := 0; index < len(text) && depth <= maxJSONDepth; index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '{' || character == '[':
			depth++
		case character == '}' || character == ']':
			depth--
		}
	}
	return depth > maxJSONDepth
}

// findUnpairedSurrogate returns the first escape of half a UTF-16 pair, or nil.
func findUnpairedSurrogate(text []byte) []byte {
	for index := bytes.IndexByte(text, '\\'); index >= 0; index = bytes.IndexByte(text, '\\') {
		text = text[index:]
		switch first := parseUnicodeEscape(text); {
		case !utf16.IsSurrogate(first):
			text = text[min(len(text), len(`\\`)):]
		case utf16.DecodeRune(first, parseUnicodeEscape(text[unicodeEscapeLength:])) == unicode.ReplacementChar:
			return text[:unicodeEscapeLength]
		default:
			text = text[2*unicodeEscapeLength:]
		}
	}
	return nil
}

// parseUnicodeEscape returns the code unit of the \u escape at the start of text, or 0 if there is none.
func parseUnicodeEscape(text []byte) rune {
	if len(text) < unicodeEscapeLength || text[0] != '\\' || text[1] != 'u' {
		return 0
	}
	unit, _ := strconv.ParseUint(viewString(text[2:unicodeEscapeLength]), 16, 16) // A syntax error gives 0.
	return rune(unit)
}
