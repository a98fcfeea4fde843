package engine

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

const testWatermarkPath = testDirectory + "/" + manifestWatermarkFile

// manifestFixture is a closed database whose manifest starts with tables, and has later records.
type manifestFixture struct {
	t       *testing.T
	disk    *vfs.MemFS
	rows    model
	path    string
	content []byte
}

func newManifestFixture(t *testing.T) *manifestFixture {
	disk := vfs.NewCrashableMem()
	db := openTestDB(t, disk)
	sets := newSets('i', 0, 0, 10)
	db.flushMutations(sets...)
	db.close()
	db = openTestDB(t, disk)
	rows := db.appendToSequences(2).apply(sets...)
	db.close()
	description, err := pebble.Peek(testDirectory, disk)
	requireNoError(t, err)
	content, err := durable.ReadFile(disk, description.ManifestFilename)
	requireNoError(t, err)
	return &manifestFixture{t, disk, rows, description.ManifestFilename, content}
}

// cloneDisk returns the disk after a power loss, with another content of the manifest and without removedPaths.
func (f *manifestFixture) cloneDisk(content []byte, removedPaths ...string) vfs.FS {
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	err := durable.WriteFile(disk, f.path, slices.Clone(content))
	for _, path := range removedPaths {
		err = errors.Join(err, disk.Remove(path))
	}
	requireNoError(f.t, err)
	return disk
}

func (f *manifestFixture) flipBit(offset int) []byte {
	content := slices.Clone(f.content)
	content[offset] ^= 1 << (offset % 8)
	return content
}

func (f *manifestFixture) expectDamage(description string, disk vfs.FS) {
	f.t.Helper()
	listTables := func() []string {
		paths := slices.Concat(listFiles(f.t, disk, testDirectory, tableSuffix), listFiles(f.t, disk, testDirectory+"/"+runDirectory, tableSuffix))
		return slices.DeleteFunc(paths, func(path string) bool { return isStagedTable(disk.PathBase(path)) })
	}
	expected := listTables()
	if _, err := tryOpenTestDB(f.t, disk, newTestSizes()); err == nil || !IsDamage(err) || !slices.Equal(listTables(), expected) {
		f.t.Fatalf("%s: Open returned %v and left %q, expected damage and %q", description, err, listTables(), expected)
	}
}

// A truncation at the end of a record is also an older copy of the file.
func TestFlippedBitOrTruncationOfTheManifestIsDamage(t *testing.T) {
	f := newManifestFixture(t)
	for offset := range f.content {
		f.expectDamage(fmt.Sprintf("flipped bit at offset %d", offset), f.cloneDisk(f.flipBit(offset)))
		f.expectDamage(fmt.Sprintf("truncation at offset %d", offset), f.cloneDisk(f.content[:offset]))
	}
}

func TestInvalidManifestRecordBeforeTheLastIsDamageWithoutAWatermark(t *testing.T) {
	f := newManifestFixture(t)
	_, lastRecordOffset := measureIntactRecords(f.content[:len(f.content)-1])
	for offset := range lastRecordOffset {
		f.expectDamage(fmt.Sprintf("flipped bit at offset %d", offset), f.cloneDisk(f.flipBit(offset), testWatermarkPath))
	}
	f.expectDamage("empty manifest", f.cloneDisk(nil, testWatermarkPath))
}

func TestMissingOrOlderMarkerIsDamage(t *testing.T) {
	f := newManifestFixture(t)
	markerPath := listFiles(t, f.disk, testDirectory, "marker.manifest")[0]
	f.expectDamage("no marker", f.cloneDisk(f.content, markerPath))
	f.expectDamage("no marker or watermark", f.cloneDisk(f.content, markerPath, testWatermarkPath))
	f.expectDamage("no format marker", f.cloneDisk(f.content, listFiles(t, f.disk, testDirectory, "marker.format")...))
	disk := f.cloneDisk(f.content)
	olderName := disk.PathBase(listFiles(t, disk, testDirectory, manifestPrefix)[0])
	requireNoError(t, disk.Rename(markerPath, testDirectory+"/marker.manifest.000001."+olderName))
	f.expectDamage("older marker", disk)
}

func TestTornManifestRecordAndDamagedWatermarkLoseNoRow(t *testing.T) {
	f := newManifestFixture(t)
	_, lastRecordOffset := measureIntactRecords(f.content[:len(f.content)-1])
	for _, tail := range [][]byte{f.content[lastRecordOffset : len(f.content)-1], append(make([]byte, 10), f.content[lastRecordOffset+10:]...)} {
		content := slices.Concat(f.content, tail)
		openTestDB(t, f.cloneDisk(content)).expectRows(allKeys, f.rows)
		disk := f.cloneDisk(content)
		corruptFile(t, disk, testWatermarkPath, 3)
		openTestDB(t, disk).expectRows(allKeys, f.rows)
	}
}
