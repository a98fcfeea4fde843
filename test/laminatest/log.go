package laminatest

import (
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"
)

const logTimeout = time.Minute

// ReadFile returns the content of the file at path, or ends the test.
func ReadFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	RequireNoError(t, err)
	return string(content)
}

// WaitForLog returns the first group of pattern once it matches the file at path.
func WaitForLog(t *testing.T, path, pattern string) string {
	t.Helper()
	expression := regexp.MustCompile(pattern)
	var match []string
	pollUntil(t, logTimeout, "a log line", func() error {
		log := ReadFile(t, path)
		match = expression.FindStringSubmatch(log)
		if match == nil {
			return fmt.Errorf("no match for %s in:\n%s", pattern, log)
		}
		return nil
	})
	return match[1]
}

// WaitForEndpoint returns the URL of the API node that writes the log at path.
func WaitForEndpoint(t *testing.T, path string) string {
	t.Helper()
	return "http://" + WaitForLog(t, path, `serving the DynamoDB protocol".* address=(127\.0\.0\.1:\d+)\n`)
}
