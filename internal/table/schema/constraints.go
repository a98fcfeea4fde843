package schema

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/beacon-ledger/lamina/internal/table/resource"
)

const (
	maxKeyNameLength = 255
	unbounded        = math.MaxInt64

	// maxReportedViolations bounds the size of the message for an oversized request.
	maxReportedViolations = 10
)

// constraints collects violations of the protocol model's member constraints,
// which DynamoDB reports together, before any other fault.
type constraints struct {
	violations resource.Violations
}

func (c *constraints) addViolation(value any, path, rule string) {
	if len(c.violations) < maxReportedViolations {
		c.violations.Add(fmt.Sprint(value), path, "Member must "+rule)
	}
}

// checkPresent returns isPresent, so that checks of the member's content can follow.
func (c *constraints) checkPresent(path string, isPresent bool) bool {
	if !isPresent && len(c.violations) < maxReportedViolations {
		c.violations.AddMissing(path)
	}
	return isPresent
}

func (c *constraints) checkBounds(path string, value any, measure string, actual, minimum, maximum int64) {
	if actual < minimum {
		c.addViolation(value, path, fmt.Sprintf("have %s greater than or equal to %d", measure, minimum))
	} else if actual > maximum {
		c.addViolation(value, path, fmt.Sprintf("have %s less than or equal to %d", measure, maximum))
	}
}

func (c *constraints) checkText(path, text string, minLength, maxLength int64) {
	c.checkBounds(path, text, "length", int64(utf8.RuneCountInString(text)), minLength, maxLength)
}

func (c *constraints) checkOptionalNumber(path string, number *int64, minimum, maximum int64) {
	if number != nil {
		c.checkBounds(path, *number, "value", *number, minimum, maximum)
	}
}

// checkName checks the name of a table or index.
func (c *constraints) checkName(path, name string) {
	for _, rule := range slices.Backward(resource.CheckName(name)) {
		c.addViolation(name, path, rule)
	}
}

func (c *constraints) checkOptionalEnum(path, value string, allowed ...string) {
	if value != "" && !slices.Contains(allowed, value) {
		c.addViolation(value, path, "satisfy enum value set: ["+strings.Join(allowed, ", ")+"]")
	}
}

func (c *constraints) checkEnum(path, value string, allowed ...string) {
	c.checkPresent(path, value != "")
	c.checkOptionalEnum(path, value, allowed...)
}

func (c *constraints) getError() error {
	return c.violations.Err()
}

// formatMemberPrefix returns the path prefix of the members of a list's element.
func formatMemberPrefix(listPath string, index int) string {
	return fmt.Sprintf("%s.%d.member.", listPath, index+1)
}

// getOrDefault returns *optional, or defaultValue if optional is nil.
func getOrDefault[T any](optional *T, defaultValue T) T {
	if optional == nil {
		return defaultValue
	}
	return *optional
}
