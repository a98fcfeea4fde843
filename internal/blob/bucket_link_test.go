package blob_test

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// Its target may be on an unmounted volume, so an import must not complete without it.
func TestBucketListsALinkWithoutATarget(t *testing.T) {
	directory := t.TempDir()
	if err := os.Symlink("volume/part-1", directory+"/part-1"); err != nil {
		t.Fatal(err)
	}
	location := openBucket(t, directory)["files"]
	files, err := location.List(t.Context(), "part")
	if err != nil || len(files) != 1 || files[0].Size == 0 {
		t.Fatalf("List returned %v and the error %v, expected one file that is not empty", files, err)
	}
	if content, err := blob.Read(t.Context(), location, files[0].Name, 0, 0); err == nil {
		t.Errorf("Read returned %q, expected an error", content)
	}
}

func TestBucketWritesNothingThroughALinkWithoutATarget(t *testing.T) {
	directory := t.TempDir()
	if err := os.Symlink("volume/exports", directory+"/exports"); err != nil {
		t.Fatal(err)
	}
	err := openBucket(t, directory)["files"].Write(t.Context(), "exports/1/data", nil)
	if entries, _ := os.ReadDir(directory); err == nil || len(entries) != 1 {
		t.Errorf("Write returned %v and left %v, expected an error and only the link", err, entries)
	}
}

func TestDeleteKeepsALinkToTheFilesDirectory(t *testing.T) {
	directory := t.TempDir()
	if err := errors.Join(os.Mkdir(directory+"/volume", 0o700), os.Mkdir(directory+"/team", 0o700), os.Symlink("../volume", directory+"/team/exports")); err != nil {
		t.Fatal(err)
	}
	location := blob.NewDirectory(vfs.Default, directory)
	if err := errors.Join(location.Write(t.Context(), "team/exports/1/data", nil), location.Delete(t.Context(), "team/exports/1/data")); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(directory + "/team/exports"); err != nil || len(entries) != 0 {
		t.Errorf("the link leads to %v with the error %v, expected an empty directory", entries, err)
	}
}

// An empty directory may be a mount point, whose removal unmounts the volume in other mount namespaces.
func TestDeleteInABucketRemovesNoDirectory(t *testing.T) {
	directory := t.TempDir()
	if err := errors.Join(os.MkdirAll(directory+"/team/volume", 0o700), os.Symlink("volume", directory+"/team/link")); err != nil {
		t.Fatal(err)
	}
	location := openBucket(t, directory)["files"]
	for _, prefix := range []string{"team/volume/", "team/link/"} {
		if err := errors.Join(location.Write(t.Context(), prefix+"AWSDynamoDB/1/data", nil), blob.DeleteAll(t.Context(), location, prefix+"AWSDynamoDB/1/")); err != nil {
			t.Fatal(err)
		}
		if entries, err := os.ReadDir(directory + "/" + prefix + "AWSDynamoDB/1"); err != nil || len(entries) != 0 {
			t.Errorf("under %s the export's directory has %v with the error %v, expected an empty directory", prefix, entries, err)
		}
	}
}
