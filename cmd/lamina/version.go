package main

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
)

// sourceVersion is the newest release in CHANGELOG.md.
const sourceVersion string = "v0.4.0"

// releaseVersion is set by the linker in a release build.
var releaseVersion string

// formatModuleVersion returns the program's version for the one that Go gave its module. Go derives
// that from a git tag, so without a tag or a repository it names no release.
func formatModuleVersion(moduleVersion string) string {
	if commit, isUntagged := strings.CutPrefix(moduleVersion, "v0.0.0-"); isUntagged {
		return sourceVersion + "+" + strings.ReplaceAll(commit, "+", ".")
	}
	if !strings.HasPrefix(moduleVersion, "v") {
		return sourceVersion + "+source"
	}
	return moduleVersion
}

// format is a disk or wire format. A test compares Version with the constant
// in sourceFile, which is relative to internal/, and with CHANGELOG.md.
type format struct {
	Name       string `json:"name"`
	Version    int    `json:"version"`
	sourceFile string
}

var formats = []format{
	{"Data directory", 5, "store/directory.go"},
	{"Sequencer log", 3, "store/sequencer/raftlog/frame.go"},
	{"Commit log segment", 3, "store/commitlog/segment.go"},
	{"Storage database", 6, "store/storage/engine/format.go"},
	{"Handoff log", 1, "store/wire/handoff.go"},
	{"FoundationDB adapter state", 1, "kv/fdb/state.go"},
	{"Table data", 4, "table/catalog/format.go"},
	{"Catalog and job values", 1, "metadata/value.go"},
	{"Item head and chunks", 1, "table/record/record.go"},
	{"Trailer of an add", 2, "table/record/trailer.go"},
	{"Index entry", 2, "table/index/entry.go"},
	{"Stream record", 1, "table/stream/write.go"},
	{"Shard iterator", 2, "table/stream/iterator.go"},
	{"PartiQL NextToken", 1, "partiql/cursor.go"},
	{"Token record", 3, "table/token/record.go"},
	{"API node heartbeat", 2, "heartbeat/heartbeat.go"},
	{"API node load report", 1, "heartbeat/summary.go"},
	{"Backup files", 2, "backup/archive/doc.go"},
	{"Backup documents", 1, "backup/archive/document.go"},
	{"Protocol between nodes", 8, "rpc/preface.go"},
	{"Forwarded write", 5, "table/write/forward.go"},
	{"Credentials file", 1, "api/auth/credentials.go"},
}

// buildDescription is the output of `lamina version`.
type buildDescription struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// Settings holds CGO_ENABLED and, where present, the build tags and the commit.
	Settings []string `json:"settings"`
	Formats  []format `json:"formats"`
}

func describeBuild() buildDescription {
	build := buildDescription{Version: releaseVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH, Formats: formats}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		if build.Version == "" {
			build.Version = formatModuleVersion(info.Main.Version)
		}
		for _, setting := range info.Settings {
			if setting.Key == "CGO_ENABLED" || setting.Key == "-tags" || setting.Key == "vcs.revision" {
				build.Settings = append(build.Settings, setting.Key+"="+setting.Value)
			}
		}
	}
	return build
}

func newVersionCommand() *cobra.Command {
	var output outputOptions
	command := &cobra.Command{
		Use:   "version",
		Short: "Show the version of the program and of each disk and wire format",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			build := describeBuild()
			var text strings.Builder
			fmt.Fprintf(&text, "lamina %s\n%s %s %s\n\nFormat versions:\n", build.Version, build.GoVersion, build.Platform, strings.Join(build.Settings, " "))
			for _, entry := range build.Formats {
				fmt.Fprintf(&text, "  %-28s %d\n", entry.Name, entry.Version)
			}
			return output.printResult(command, build, text.String())
		},
	}
	output.addFlags(command)
	return command
}
