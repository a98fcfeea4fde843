package blob_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/blob/blobtest"
)

func TestDirectory(t *testing.T) { checkLocation(t, openLocation(t, "file://"+t.TempDir()+"/new")) }

func TestS3(t *testing.T) { checkLocation(t, openLocation(t, blobtest.StartS3(t))) }

func openLocation(t *testing.T, locationURL string) blob.Location {
	t.Helper()
	location, err := blob.Open(t.Context(), locationURL)
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func checkLocation(t *testing.T, location blob.Location) {
	ctx := t.Context()
	checkList := func(prefix string, expected ...blob.File) {
		t.Helper()
		if actual, err := location.List(ctx, prefix); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("List(%q) returned %v, %v; expected %v", prefix, actual, err, expected)
		}
	}
	checkList("")
	for _, name := range []string{"a/b/c", "a/b/c", "a/b-1", "a/x", "d"} {
		if err := location.Write(ctx, name, []byte("0123456789")); err != nil {
			t.Fatal(err)
		}
	}
	checkList("a/b", blob.File{Name: "a/b-1", Size: 10}, blob.File{Name: "a/b/c", Size: 10})
	for bounds, expected := range map[[2]string]string{{"a/a", ""}: "[{a/b-1 10} {a/b/c 10} {a/x 10}]", {"a/c", ""}: "[{a/x 10}]", {"", "a/b/c"}: "[{a/b-1 10}]", {"a/b/b", "a/x"}: "[{a/b/c 10}]"} {
		if actual, err := location.ListRange(ctx, "a/", bounds[0], bounds[1]); err != nil || fmt.Sprint(actual) != expected {
			t.Errorf("ListRange between %q returned %v, %v; expected %s", bounds, actual, err, expected)
		}
	}
	for _, c := range []struct {
		offset, length int64
		expected       string
	}{{0, 0, "0123456789"}, {7, 0, "789"}, {2, 3, "234"}, {8, 5, "89"}, {10, 5, ""}} {
		if actual, err := blob.Read(ctx, location, "a/b/c", c.offset, c.length); err != nil || string(actual) != c.expected {
			t.Errorf("Read at offset %d, length %d returned %q, %v; expected %q", c.offset, c.length, actual, err, c.expected)
		}
	}
	if err := errors.Join(blob.DeleteAll(ctx, location, "a/"), location.Delete(ctx, "absent")); err != nil {
		t.Fatal(err)
	}
	checkList("", blob.File{Name: "d", Size: 10})
	if _, err := blob.Read(ctx, location, "a/x", 0, 0); !errors.Is(err, blob.ErrNotFound) || !strings.Contains(err.Error(), "a/x") {
		t.Errorf("reading a deleted file returned %v, expected ErrNotFound with its name", err)
	}
	for _, name := range []string{"../d", "/d", "a/../../d", "a//b"} {
		_, readError := blob.Read(ctx, location, name, 0, 0)
		_, listError := location.List(ctx, name)
		for _, err := range []error{readError, listError, location.Write(ctx, name, nil), location.Delete(ctx, name)} {
			if !errors.Is(err, blob.ErrInvalidName) {
				t.Errorf("name %q gave %v, expected ErrInvalidName", name, err)
			}
		}
	}
}

func TestOpenRefusesInvalidURLs(t *testing.T) {
	for _, locationURL := range []string{"", "gs://bucket", "file://relative", "s3:///prefix", "s3://b?endpoint=host", "s3://b?regoin=x", "s3://key:secret@b"} {
		if _, err := blob.Open(t.Context(), locationURL); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("Open(%q) returned %v, expected an error without the secret", locationURL, err)
		}
	}
}

func TestBucketsResolveOnlyConfiguredNames(t *testing.T) {
	directory := t.TempDir()
	buckets, err := blob.OpenBuckets(t.Context(), []string{"exports=" + directory})
	if err != nil {
		t.Fatal(err)
	}
	if location, err := buckets.Resolve("exports"); err != nil || fmt.Sprint(location) != directory {
		t.Errorf("Resolve returned %v, %v; expected %s", location, err, directory)
	}
	if _, err := buckets.Resolve(directory); err == nil {
		t.Error("Resolve accepted a path as a bucket")
	}
	if _, err := blob.OpenBuckets(t.Context(), []string{directory}); err == nil {
		t.Error("OpenBuckets accepted a definition without a name")
	}
}

func TestBucketErrorsOmitCredentials(t *testing.T) {
	for _, definition := range []string{"s3://key:secret@bucket", "s3://key:secret@bucket?region=local", "exports=s3://key:secret@bucket"} {
		if _, err := blob.OpenBuckets(t.Context(), []string{definition}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("OpenBuckets(%q) returned %v, expected an error without the secret", definition, err)
		}
	}
}

func openBucket(t *testing.T, locationURL string) blob.Buckets {
	t.Helper()
	buckets, err := blob.OpenBuckets(t.Context(), []string{"files=" + locationURL})
	if err != nil {
		t.Fatal(err)
	}
	return buckets
}

func TestDirectoryBucket(t *testing.T) {
	buckets := openBucket(t, t.TempDir()+"/new/bucket")
	if err := buckets["files"].Write(t.Context(), "a/b", nil); err == nil {
		t.Error("a write has created the bucket's directory")
	}
	buckets.CreateDirectories()
	checkLocation(t, buckets["files"])
}

func TestBucketFollowsNoLinkOutOfItsDirectory(t *testing.T) {
	ctx, directory, outside := t.Context(), t.TempDir(), t.TempDir()
	if err := errors.Join(os.WriteFile(outside+"/secret", []byte("secret"), 0o600), os.Symlink(outside, directory+"/linked"), os.Symlink(outside+"/secret", directory+"/file")); err != nil {
		t.Fatal(err)
	}
	location := openBucket(t, directory)["files"]
	for _, name := range []string{"file", "linked/secret"} {
		content, readError := blob.Read(ctx, location, name, 0, 0)
		if files, listError := location.List(ctx, name); readError == nil || listError == nil {
			t.Errorf("%s has the content %q and the listing %v, expected two errors", name, content, files)
		}
	}
	for _, err := range []error{location.Write(ctx, "linked/new", nil), location.Write(ctx, "linked/export/new", nil), location.Delete(ctx, "linked/secret")} {
		if entries, _ := os.ReadDir(outside); err == nil || len(entries) != 1 {
			t.Errorf("a change through the link returned %v and left %v", err, entries)
		}
	}
}

func TestBucketsMustNotOverlapAnotherLocation(t *testing.T) {
	blobtest.SetEnvironment(t)
	directory, link := t.TempDir(), t.TempDir()+"/link"
	if err := os.Symlink(directory, link); err != nil {
		t.Fatal(err)
	}
	const endpoint = "?endpoint=http://127.0.0.1:1" // It is never contacted.
	for _, c := range []struct {
		bucket, other string
		overlaps      bool
	}{
		{directory, directory + "/backup", true}, {directory + "/backup/exports", link + "/backup", true}, {directory + "/a", directory + "/ab", false},
		{"s3://b" + endpoint, "s3://b/backup" + endpoint, true}, {"s3://b/a" + endpoint, "s3://b/ab" + endpoint, false},
	} {
		if err := openBucket(t, c.bucket).CheckDisjoint(openLocation(t, c.other)); (err != nil) != c.overlaps {
			t.Errorf("bucket %s beside %s: error %v", c.bucket, c.other, err)
		}
	}
}
