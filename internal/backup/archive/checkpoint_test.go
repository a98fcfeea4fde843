package archive_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
)

var errInjected = errors.New("injected failure")

// versionedLocation counts the versions of each name. Its write with the number failingWrite fails.
type versionedLocation struct {
	blob.Location
	versionCounts            map[string]int
	writeCount, failingWrite int
}

func (l *versionedLocation) Replace(ctx context.Context, name string, content []byte) error {
	l.writeCount++
	if l.writeCount == l.failingWrite {
		return errInjected
	}
	l.versionCounts[name]++
	return l.Location.Replace(ctx, name, content)
}

func newVersionedLocation(t *testing.T, latestTime archive.Second) *versionedLocation {
	location := &versionedLocation{Location: blob.NewDirectory(vfs.NewMem(), "/backup"), versionCounts: map[string]int{}}
	requireNoError(t, archive.InitializeLocation(t.Context(), location))
	requireNoError(t, archive.WriteCheckpoint(t.Context(), location, buildCheckpoint(latestTime)))
	return location
}

func buildCheckpoint(latestTime archive.Second) archive.Checkpoint {
	return archive.Checkpoint{Chain: archive.Chain{ID: "c", LatestTime: latestTime}}
}

func (l *versionedLocation) requireCheckpoint(t *testing.T, expected archive.Second) archive.Checkpoint {
	t.Helper()
	stored, err := archive.ReadCheckpoint(t.Context(), l, "c")
	if err != nil || stored.LatestTime != expected {
		t.Fatalf("the checkpoint is %+v with the error %v, expected the second %d", stored, err, expected)
	}
	return stored
}

// boundary starts a period of each depth.
const boundary = 430 << 22

func TestNoCheckpointFileHasManyVersions(t *testing.T) {
	const firstSecond, lastSecond = boundary - 5000, boundary + 6000
	location := newVersionedLocation(t, firstSecond)
	for second := archive.Second(firstSecond); second < lastSecond; second++ {
		stored := location.requireCheckpoint(t, second)
		requireNoError(t, archive.AdvanceCheckpoint(t.Context(), location, stored, buildCheckpoint(second+1)))
	}
	for name, count := range location.versionCounts {
		if count > 2048 {
			t.Errorf("%s has %d versions, expected at most 2048", name, count)
		}
	}
	// The names are a stored format.
	expectedNames := []string{"c", "c.1-429", "c.1-430", "c.2-880641", "c.2-880642"}
	files, err := location.List(t.Context(), "")
	requireNoError(t, err)
	for index, file := range files {
		if len(files) != len(expectedNames) || file.Name != "checkpoints/"+expectedNames[index] {
			t.Fatalf("the files are %v, expected %v", files, expectedNames)
		}
	}
}

func TestInterruptedCheckpointLeavesThePreviousOne(t *testing.T) {
	for writeNumber := 1; writeNumber <= 3; writeNumber++ {
		location := newVersionedLocation(t, boundary-2)
		requireNoError(t, archive.AdvanceCheckpoint(t.Context(), location, archive.Checkpoint{}, buildCheckpoint(boundary-1)))
		location.failingWrite = location.writeCount + writeNumber
		for _, expected := range []error{errInjected, nil} {
			stored := location.requireCheckpoint(t, boundary-1)
			if err := archive.AdvanceCheckpoint(t.Context(), location, stored, buildCheckpoint(boundary)); !errors.Is(err, expected) {
				t.Fatalf("with a failure of write %d the error is %v, expected %v", writeNumber, err, expected)
			}
		}
		location.requireCheckpoint(t, boundary)

		requireNoError(t, location.Delete(t.Context(), "checkpoints/c.2-880640"))
		if _, err := archive.ReadCheckpoint(t.Context(), location, "c"); !errors.Is(err, archive.ErrDamaged) || errors.Is(err, blob.ErrNotFound) {
			t.Fatalf("without the last file the error is %v, expected damage of a chain that exists", err)
		}
	}
}
