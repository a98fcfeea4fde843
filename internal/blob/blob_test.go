package blob_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/blob/blobtest"
)

func TestDirectory(t *testing.T) { checkLocation(t, "file://"+t.TempDir()+"/new") }

func TestS3(t *testing.T) { checkLocation(t, blobtest.StartS3(t)) }

func checkLocation(t *testing.T, locationURL string) {
	ctx := t.Context()
	location, err := blob.Open(ctx, locationURL)
	if err != nil {
		t.Fatal(err)
	}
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
