package expr

import (
	"strings"
	"unicode/utf8"
)

type tokenKind uint8

const (
	tokenEnd     tokenKind = iota
	tokenWord              // A keyword, function name or bare attribute name.
	tokenName              // #name
	tokenValue             // :value
	tokenInteger           // Decimal digits with no leading zero.
	tokenSymbol            // A comparator or any other character.
)

type token struct {
	kind  tokenKind
	text  string
	start int // The offset of text in the expression.
}

func (t token) getEnd() int { return t.start + len(t.text) }

// scanToken returns the first token of text at or after offset.
func scanToken(text string, offset int) token {
	rest := strings.TrimLeft(text[offset:], " \t\r\n")
	if rest == "" {
		return token{kind: tokenEnd, start: offset}
	}
	kind := tokenSymbol
	_, length := utf8.DecodeRuneInString(rest)
	switch first, wordEnd := rest[0], findWordEnd(rest, 1); {
	case isLetter(first):
		kind, length = tokenWord, wordEnd
	case first == '#' && wordEnd > 1:
		kind, length = tokenName, wordEnd
	case first == ':' && wordEnd > 1:
		kind, length = tokenValue, wordEnd
	case isDigit(first):
		kind = tokenInteger
		for first != '0' && length < len(rest) && isDigit(rest[length]) {
			length++
		}
	case strings.HasPrefix(rest, "<=") || strings.HasPrefix(rest, ">=") || strings.HasPrefix(rest, "<>"):
		length = 2
	}
	return token{kind, rest[:length], len(text) - len(rest)}
}

// findWordEnd returns the end of the letters, digits and underscores at offset.
func findWordEnd(text string, offset int) int {
	for offset < len(text) && (isLetter(text[offset]) || isDigit(text[offset]) || text[offset] == '_') {
		offset++
	}
	return offset
}

func isLetter(character byte) bool { return 'a' <= character|0x20 && character|0x20 <= 'z' }
func isDigit(character byte) bool  { return '0' <= character && character <= '9' }

// isKeyword reports whether word is syntax wherever it appears. REMOVE is not:
// it is a legal attribute name.
func isKeyword(word string) bool {
	switch strings.ToUpper(word) {
	case "AND", "OR", "NOT", "BETWEEN", "IN", "SET", "ADD", "DELETE":
		return true
	}
	return false
}
