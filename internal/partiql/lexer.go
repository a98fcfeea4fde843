package partiql

import (
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/beacon-ledger/lamina/internal/item"
)

type tokenKind uint8

const (
	tokenEnd        tokenKind = iota // The end of the text.
	tokenWord                        // A keyword, function name or bare attribute name.
	tokenQuotedName                  // "name"
	tokenString                      // 'text'
	tokenNumber                      // Without a sign.
	tokenSymbol
)

type token struct {
	kind tokenKind
	// text is the content of a quoted token, and otherwise its spelling.
	text       string
	start, end int // Byte offsets in the statement.
}

// is reports whether t is the given symbol or, in any letter case, word.
func (t token) is(text string) bool {
	return (t.kind == tokenWord || t.kind == tokenSymbol) && strings.EqualFold(t.text, text)
}

// formatPosition returns the token's line, column and length, in characters.
func (t token) formatPosition(statement string) string {
	before := statement[:t.start]
	column := utf8.RuneCountInString(before[strings.LastIndexByte(before, '\n')+1:]) + 1
	return fmt.Sprintf("%d:%d:%d", strings.Count(before, "\n")+1, column, utf8.RuneCountInString(statement[t.start:t.end]))
}

func newSyntaxError(detail string) error {
	return item.ValidationErrorf("Statement wasn't well formed, can't be processed: %s", detail)
}

const whitespace = " \t\r\n\f\v"

var (
	numberPattern = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?`)
	// symbols has each symbol before its prefixes.
	symbols = strings.Fields("<< >> <= >= <> != || = < > ( ) [ ] { } , . : ; ? * / % + -")
)

// scanTokens returns the tokens of text. The last one is a tokenEnd.
func scanTokens(text string) ([]token, error) {
	tokens := make([]token, 0, 32)
	for rest := text; ; {
		rest = skipSpace(rest)
		start := len(text) - len(rest)
		if rest == "" {
			return append(tokens, token{kind: tokenEnd, start: start, end: start}), nil
		}
		next, problem := scanToken(rest)
		next.start, next.end = start, start+next.end
		if problem != "" {
			return nil, newSyntaxError(problem + " at " + next.formatPosition(text))
		}
		tokens, rest = append(tokens, next), text[next.end:]
	}
}

// skipSpace removes leading whitespace and complete comments.
func skipSpace(text string) string {
	for {
		text = strings.TrimLeft(text, whitespace)
		switch {
		case strings.HasPrefix(text, "--"):
			lineEnd := strings.IndexAny(text, "\r\n")
			if lineEnd < 0 {
				return ""
			}
			text = text[lineEnd:]
		case strings.HasPrefix(text, "/*") && strings.Contains(text[2:], "*/"):
			_, text, _ = strings.Cut(text[2:], "*/")
		default:
			return text
		}
	}
}

// scanToken returns the token at the start of text, or the reason why there is none.
func scanToken(text string) (next token, problem string) {
	first := text[0]
	switch {
	case first == '\'':
		return scanQuoted(text, tokenString)
	case first == '"':
		return scanQuoted(text, tokenQuotedName)
	case strings.HasPrefix(text, "/*"):
		return token{end: 2}, "Unterminated comment"
	case isDigit(first) || (first == '.' && len(text) > 1 && isDigit(text[1])):
		number := numberPattern.FindString(text)
		if item.CheckNumberLiteral(number) != nil {
			problem = "Exponent out of range"
		}
		return token{kind: tokenNumber, text: number, end: len(number)}, problem
	case isWordCharacter(first):
		end := 1
		for end < len(text) && isWordCharacter(text[end]) {
			end++
		}
		return token{kind: tokenWord, text: text[:end], end: end}, ""
	}
	for _, symbol := range symbols {
		if strings.HasPrefix(text, symbol) {
			return token{kind: tokenSymbol, text: symbol, end: len(symbol)}, ""
		}
	}
	character, length := utf8.DecodeRuneInString(text)
	return token{end: length}, fmt.Sprintf("Unexpected character %q", character)
}

// scanQuoted reads a token in which two quotes stand for one.
func scanQuoted(text string, kind tokenKind) (next token, problem string) {
	quote := text[:1]
	for end := 1; ; end++ {
		length := strings.Index(text[end:], quote)
		if length < 0 {
			return token{end: 1}, "Unterminated quote"
		}
		end += length + 1
		if !strings.HasPrefix(text[end:], quote) {
			return token{kind: kind, text: strings.ReplaceAll(text[1:end-1], quote+quote, quote), end: end}, ""
		}
	}
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordCharacter(character byte) bool {
	return isDigit(character) || ('a' <= character|0x20 && character|0x20 <= 'z') || character == '_' || character == '$'
}
