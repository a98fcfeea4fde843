package source

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// failingFS returns err from the List and Stat calls whose number is in [firstCall, endCall).
type failingFS struct {
	vfs.FS
	err                           error
	callCount, firstCall, endCall int
}

func (f *failingFS) selectError() error {
	f.callCount++
	if f.firstCall <= f.callCount && f.callCount < f.endCall {
		return f.err
	}
	return nil
}

func (f *failingFS) List(name string) ([]string, error) {
	if err := f.selectError(); err != nil {
		return nil, err
	}
	return f.FS.List(name)
}

func (f *failingFS) Stat(name string) (vfs.FileInfo, error) {
	if err := f.selectError(); err != nil {
		return nil, err
	}
	return f.FS.Stat(name)
}

// Every file under the mount point of an unmounted volume is absent, which is no error of a listing.
func TestInterruptedListingIsCompleteOrFails(t *testing.T) {
	names := []string{"in/a.csv", "in/b/a.csv", "in/b/b.csv", "in/c.csv", "in/d/a.csv"}
	fs := vfs.NewMem()
	for _, name := range names {
		if err := blob.NewDirectory(fs, "/bucket").Write(t.Context(), name, []byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	healthy := &failingFS{FS: fs}
	if listing, err := ListFiles(t.Context(), blob.NewDirectory(healthy, "/bucket"), "in/"); err != nil || len(listing.Files) != len(names) {
		t.Fatalf("ListFiles returned %v and the error %v, expected %v", listing.Files, err, names)
	}
	for _, cause := range []error{os.ErrNotExist, os.ErrPermission} {
		for firstCall := 1; firstCall <= healthy.callCount; firstCall++ {
			for endCall := firstCall + 1; endCall <= healthy.callCount+1; endCall++ {
				failing := &failingFS{FS: fs, err: cause, firstCall: firstCall, endCall: endCall}
				listing, err := ListFiles(t.Context(), blob.NewDirectory(failing, "/bucket"), "in/")
				if err == nil && len(listing.Files) != len(names) {
					t.Fatalf("with %q from call %d to %d, ListFiles returned %v, expected %v or an error", cause, firstCall, endCall, listing.Files, names)
				}
				// A retry would take an unmounted volume for an empty directory, so it is safe only if no entry was found.
				if _, isFinal := errors.AsType[*Error](err); err != nil && isFinal != (errors.Is(cause, os.ErrNotExist) || firstCall > 1) {
					t.Fatalf("with %q from call %d to %d, ListFiles returned the error %q, and isFinal is %v", cause, firstCall, endCall, err, isFinal)
				}
			}
		}
	}
}

func TestEmptyDirectoryFailsTheListing(t *testing.T) {
	for directory, expectsFailure := range map[string]bool{
		"in/west/": true, "in/east/2026/": true,
		"in/east/lost+found/": false, "in/_temporary/0/": false, "in/.snapshots/": false, "other/": false,
	} {
		fs := vfs.NewMem()
		location := blob.NewDirectory(fs, "/bucket")
		if err := errors.Join(location.Write(t.Context(), "in/east/a.csv", []byte("x")), fs.MkdirAll("/bucket/"+directory, 0o755)); err != nil {
			t.Fatal(err)
		}
		listing, err := ListFiles(t.Context(), location, "in/")
		refusal, isFinal := errors.AsType[*Error](err)
		if expectsFailure && (!isFinal || !strings.Contains(refusal.Message, directory)) {
			t.Errorf("with the empty directory %s, ListFiles returned the error %v, expected a final one that names it", directory, err)
		} else if !expectsFailure && (err != nil || len(listing.Files) != 1) {
			t.Errorf("with the empty directory %s, ListFiles returned %v and the error %v, expected one file", directory, listing.Files, err)
		}
	}
}
