package main

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestFormatVersionsMatchSourceAndChangelog(t *testing.T) {
	// An index entry's version is the high nibble of a byte.
	declaration := regexp.MustCompile(`(?:[fF]ormat|heartbeat|forward|Protocol)Version += (\d+)|formatInline += 0x(\d)0`)
	changelog, output := laminatest.ReadFile(t, "../../CHANGELOG.md"), runCommand(t, 0, "version", "--json")
	for _, entry := range formats {
		match := declaration.FindStringSubmatch(laminatest.ReadFile(t, "../../internal/"+entry.sourceFile))
		if match == nil || match[1]+match[2] != strconv.Itoa(entry.Version) {
			t.Errorf("version.go lists %s at version %d, but %s declares %q", entry.Name, entry.Version, entry.sourceFile, match)
		}
		requireContains(t, changelog, fmt.Sprintf("| %s | %d |", entry.Name, entry.Version))
		requireContains(t, output, fmt.Sprintf(`{"name":%q,"version":%d}`, entry.Name, entry.Version))
	}
}
