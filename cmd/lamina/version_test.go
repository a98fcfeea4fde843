package main

import (
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// versionDeclaration matches a format's version. An index entry's is the high nibble of a byte.
var versionDeclaration = regexp.MustCompile(`(?:[fF]ormat|heartbeat|forward|Protocol)Version += (\d+)|formatTrailer += 0x(\d)0`)

func TestEveryBuildNamesARelease(t *testing.T) {
	for moduleVersion, expected := range map[string]string{
		"(devel)":                            sourceVersion + "+source",
		"":                                   sourceVersion + "+source",
		"v0.0.0-20270110162742-0eeee8c3654f": sourceVersion + "+20270110162742-0eeee8c3654f",
		"v0.0.0-20270110162742-0eeee8c3654f+dirty": sourceVersion + "+20270110162742-0eeee8c3654f.dirty",
		"v0.4.0":                               "v0.4.0",
		"v0.4.1-0.20270110162742-0eeee8c3654f": "v0.4.1-0.20270110162742-0eeee8c3654f",
	} {
		laminatest.RequireEqual(t, "version of the module version "+moduleVersion, formatModuleVersion(moduleVersion), expected)
	}
	requireContains(t, runCommand(t, 0, "version"), "lamina "+sourceVersion)
}

func TestSourceVersionMatchesChangelogAndChart(t *testing.T) {
	number := strings.TrimPrefix(sourceVersion, "v")
	newestHeading := regexp.MustCompile(`(?m)^## \d.*`).FindString(laminatest.ReadFile(t, "../../CHANGELOG.md"))
	laminatest.RequireEqual(t, "the changelog's newest release", newestHeading, "## "+number)
	requireContains(t, laminatest.ReadFile(t, "../../deploy/helm/lamina/Chart.yaml"), "\nversion: "+number+"\nappVersion: "+sourceVersion+"\n")
}

func TestFormatVersionsMatchSourceAndChangelog(t *testing.T) {
	output := runCommand(t, 0, "version", "--json")
	var expectedRows []string
	for _, entry := range formats {
		match := versionDeclaration.FindStringSubmatch(laminatest.ReadFile(t, "../../internal/"+entry.sourceFile))
		if match == nil || match[1]+match[2] != strconv.Itoa(entry.Version) {
			t.Errorf("version.go lists %s at version %d, but %s declares %q", entry.Name, entry.Version, entry.sourceFile, match)
		}
		expectedRows = append(expectedRows, fmt.Sprintf("| %s | %d |", entry.Name, entry.Version))
		requireContains(t, output, fmt.Sprintf(`{"name":%q,"version":%d}`, entry.Name, entry.Version))
	}
	_, newestTable, _ := strings.Cut(laminatest.ReadFile(t, "../../CHANGELOG.md"), "### Format versions")
	newestTable, _, _ = strings.Cut(newestTable, "\n#")
	actualRows := regexp.MustCompile(`(?m)^\| [^|]+ \| \d+ \|`).FindAllString(newestTable, -1)
	slices.Sort(actualRows)
	slices.Sort(expectedRows)
	laminatest.RequireEqual(t, "the changelog's newest table of formats", actualRows, expectedRows)
}

func TestEveryDeclaredFormatIsListed(t *testing.T) {
	laminatest.RequireNoError(t, fs.WalkDir(os.DirFS("../../internal"), ".", func(path string, _ fs.DirEntry, err error) error {
		if path == "bench" { // No node reads the benchmark's reports.
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		isListed := slices.ContainsFunc(formats, func(entry format) bool { return entry.sourceFile == path })
		if declaration := versionDeclaration.FindString(laminatest.ReadFile(t, "../../internal/"+path)); declaration != "" && !isListed {
			t.Errorf("%s declares %q, which version.go does not list", path, declaration)
		}
		return nil
	}))
}
