package archive_test

import (
	"encoding/hex"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const pinnedLogs = "logs/c/00000000/"

// pinnedFiles has one history in each format version, by file name, with data files in hexadecimal.
// Every later release must read them.
var pinnedFiles = map[int]map[string]string{
	1: {
		pinnedLogs + "0000000000000009-0000000000000005-1700000000": "28b52ffd000071000000016101310201620132010163003c6c6f67732f632f30303030303030302f303030303030303030303030303030392d" +
			"303030303030303030303030303030352d3137303030303030303001177817eb94816ce5750163016201630000004db4c84c5241251fc0016c616d696e612d6261636b7570",
		"snapshots/c/001700000000-0000000000000005": "lamina-backup 1 a97265453f238e5f\n" + pinnedSnapshot,
		"checkpoints/c": "lamina-backup 1 71cd00d4f8d33c41\n" + `{"ID":"c","Source":"s","FirstTime":1700000000,"LatestTime":1700000001,"Version":9}`,
	},
	2: {
		pinnedLogs + "0000000000000009-0000000000000005-1700000000-1700000001-0": "28b52ffd00007100000001610131020162013201016300496c6f67732f632f30303030303030302f30303030303030303030" +
			"3030303030392d303030303030303030303030303030352d313730303030303030302d313730303030303030312d3001177817eb94816ce5750163016201630000" +
			"00005b0366ff2c3d1e35e2026c616d696e612d6261636b7570",
		pinnedLogs + "0000000000000009-0000000000000005-1700000000-1700000001-1": "28b52ffd0000e900008080e2cfaa06016101318280e2cfaa06016201328180e2cfaa06016300496c6f67732f632f30303030" +
			"303030302f303030303030303030303030303030392d303030303030303030303030303030352d313730303030303030302d313730303030303030312d31012633" +
			"a8b3022e24468501630162016380e2cfaa060000005fd5368ef89a4cf40e026c616d696e612d6261636b7570",
		"snapshots/c/001700000000-0000000000000005-0000000000000005": "lamina-backup 1 a97265453f238e5f\n" + pinnedSnapshot,
		"checkpoints/c": "lamina-backup 1 8f3bd523e4091755\n" + `{"ID":"c","Source":"s","FirstTime":1700000000,"LatestTime":1700000001,"Version":9,"Horizon":1600000000,"DamagedFiles":["f"]}`,
	},
}

const pinnedSnapshot = `[{"Name":"ranges/c/0000000000000005/R","Size":70,"Keys":{"Begin":"eg==","End":"ew=="}}]`

var pinnedBase = archive.File{Name: "ranges/c/0000000000000005/R", Size: 70, Keys: kv.PrefixRange([]byte("z"))}

func TestFormatIsPinned(t *testing.T) {
	ctx, location := t.Context(), blob.NewDirectory(vfs.NewMem(), "/backup")
	var delta archive.Delta
	for _, mutation := range []kv.Mutation{kv.Set([]byte("a"), []byte("1")), kv.Set([]byte("b"), []byte("2")), kv.ClearRange(kv.PrefixRange([]byte("b"))), kv.Clear([]byte("c"))} {
		delta.AddMutation(&mutation)
	}
	logFile := archive.LogFile{ChainID: "c", After: 5, Until: 9, Second: 1700000000, EndTime: 1700000001}
	size, err := delta.Write(ctx, location, logFile)
	logFile.Size = size
	_, mergeError := archive.Merge{Inputs: []archive.LogFile{logFile}}.Write(ctx, location, skipPacing)
	chain := archive.Chain{ID: "c", Source: "s", FirstTime: 1700000000, LatestTime: 1700000001, Version: 9}
	requireNoError(t, errors.Join(err, mergeError, archive.InitializeLocation(ctx, location),
		archive.WriteCheckpoint(ctx, location, archive.Checkpoint{Chain: chain, Horizon: 1600000000, DamagedFiles: []string{"f"}}),
		archive.WriteSnapshot(ctx, location, "c", archive.Snapshot{Time: 1700000000, Begin: 5, Version: 5}, []archive.File{pinnedBase})))
	for name, expected := range pinnedFiles[2] {
		content, err := blob.Read(ctx, location, name, 0, 0)
		actual := string(content)
		if strings.HasPrefix(name, pinnedLogs) {
			actual = hex.EncodeToString(content)
		}
		if err != nil || actual != expected {
			t.Errorf("%s has %q, error %v; expected %q", name, actual, err, expected)
		}
	}
}

func TestEveryFormatVersionIsRead(t *testing.T) {
	for version, files := range pinnedFiles {
		ctx, location := t.Context(), blob.NewDirectory(vfs.NewMem(), "/backup")
		requireNoError(t, location.Write(ctx, pinnedBase.Name, make([]byte, pinnedBase.Size)))
		for name, text := range files {
			content := []byte(text)
			if strings.HasPrefix(name, pinnedLogs) {
				content, _ = hex.DecodeString(text) // The scan detects an error.
			}
			requireNoError(t, location.Write(ctx, name, content))
		}
		checkpoint, err := archive.ReadCheckpoint(ctx, location, "c")
		requireNoError(t, err)
		view, err := archive.OpenView(ctx, location, archive.Point{Chain: checkpoint.Chain, Time: checkpoint.LatestTime})
		requireNoError(t, err)
		for ignoresRangeClears, expected := range map[bool]map[string]string{false: {"a": "1"}, true: {"a": "1", "b": "2"}} {
			view.IgnoresRangeClears = ignoresRangeClears
			if actual, err := scanView(t, view, kv.Range{End: []byte("y")}); err != nil || !maps.Equal(actual, expected) {
				t.Errorf("version %d: with IgnoresRangeClears %v the rows are %v, error %v; expected %v", version, ignoresRangeClears, actual, err, expected)
			}
		}
	}
}
