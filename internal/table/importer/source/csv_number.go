package source

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// This file refuses a number key whose point may group digits, because its file has decimal commas.

var (
	// ambiguousPoint matches a number that is 1,000 times larger if its point groups digits.
	ambiguousPoint = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}\.\d{3}$`)
	// decimalComma matches an amount such as -1.234,50 EUR, and captures the digits after the comma.
	decimalComma = regexp.MustCompile(`^\D{0,4}\d[\d. ]*,(\d+)\D{0,4}$`)
)

// numberNotation is what the rows of one file have shown so far. Either may come first.
type numberNotation struct {
	hasDecimalComma bool
	// ambiguity describes the first key that matches ambiguousPoint.
	ambiguity error
}

// checkNumberNotation returns an *Error once the file has both an ambiguous key and a decimal comma.
func (f *csvFormat) checkNumberNotation(next record) error {
	notation := &f.notation
	for i, column := range f.columns[:min(len(f.columns), len(next.fields))] {
		field := next.fields[i]
		if column.keyType == catalog.KeyNumber {
			if notation.ambiguity == nil && ambiguousPoint.MatchString(strings.TrimSpace(field)) {
				notation.ambiguity = newRecordError(f.fileName, next.line, fmt.Errorf(
					"column %q: %s is ambiguous, because the file has decimal commas. "+
						"Remove the point if it groups digits, or add a 0 at the end if it is a decimal point",
					column.name, strings.TrimSpace(field)))
			}
		} else if !notation.hasDecimalComma && strings.Contains(field, ",") {
			// Where commas delimit fields, "1,250" is a grouped integer.
			match := decimalComma.FindStringSubmatch(field)
			notation.hasDecimalComma = match != nil && (len(match[1]) != 3 || f.rows.Comma != ',')
		}
	}
	if notation.hasDecimalComma {
		return notation.ambiguity
	}
	return nil
}
