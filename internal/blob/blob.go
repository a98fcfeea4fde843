// Package blob stores whole files by name, in a directory or an S3-compatible store.
//
// A name is a slash-separated path without "." or ".." elements, so no name leaves
// its Location. A write is atomic and durable: a reader sees all of a file or none.
package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

var (
	// ErrNotFound means that no file has the name.
	ErrNotFound = errors.New("the file does not exist")
	// ErrInvalidName means that a name is not a relative path within its Location.
	ErrInvalidName = errors.New(`a name must not have an empty, "." or ".." element`)

	errURLHasCredentials = errors.New("the URL must not hold credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
)

// EntryError means that the listing of a directory has found the file or subdirectory Name, and cannot read it.
type EntryError struct {
	Name string
	Err  error
}

func (e *EntryError) Error() string { return e.Name + ": " + e.Err.Error() }
func (e *EntryError) Unwrap() error { return e.Err }

// File describes a stored file.
type File struct {
	Name string
	Size int64
}

// Location is a set of files. It is safe for concurrent use. Its errors name the file.
type Location interface {
	// Open reads a file from offset to its end, or at most length bytes if length is positive.
	Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// CheckExists returns ErrNotFound unless a file exists. It reads no content.
	CheckExists(ctx context.Context, name string) error
	// Write creates or replaces a file. After an error it may still read content, and take effect.
	Write(ctx context.Context, name string, content []byte) error
	// Replace is Write in a directory that exists. It creates no directory, so it fails under an empty mount point.
	Replace(ctx context.Context, name string, content []byte) error
	// List returns the files whose names start with prefix, sorted by name.
	List(ctx context.Context, prefix string) ([]File, error)
	// ListRange is List for the names between after and before, both exclusive. An empty one is no bound.
	// Some S3 servers list a/b before a-b, so it suits only trees in which no directory's name starts a sibling's.
	ListRange(ctx context.Context, prefix, after, before string) ([]File, error)
	// Delete removes a file, if it exists.
	Delete(ctx context.Context, name string) error
	// DeletePartial removes what unfinished writes have left of the names that start with prefix and precede before, unless that is empty.
	DeletePartial(ctx context.Context, prefix, before string) error
	// String returns a URL from which Open returns the same location. It holds no secret.
	String() string
}

// Open returns the Location at a URL, without contacting it:
//
//	/a/directory, or file:///a/directory
//	s3://bucket/prefix?region=eu-west-1
//	s3://bucket/prefix?endpoint=https://host:9000
func Open(ctx context.Context, locationURL string) (Location, error) {
	directory := locationURL
	if strings.Contains(locationURL, "://") {
		parsed, err := url.Parse(locationURL)
		switch {
		case err != nil:
			return nil, fmt.Errorf("invalid URL: %w", errors.Unwrap(err)) // the outer error quotes the URL, which may hold a secret
		case parsed.User != nil:
			return nil, errURLHasCredentials
		case parsed.Scheme == "s3":
			return openS3(ctx, parsed, stallTimeout)
		case parsed.Scheme != "file" || parsed.Host != "" || parsed.RawQuery != "":
			return nil, fmt.Errorf("%q is not a directory, a file:///DIRECTORY URL or an s3://BUCKET/PREFIX URL", locationURL)
		}
		directory = parsed.Path
	}
	if directory == "" {
		return nil, errors.New("the directory name is empty")
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	return NewDirectory(vfs.Default, directory), nil
}

// CheckName returns an error that matches ErrInvalidName unless name can name a file.
func CheckName(name string) error {
	if !fs.ValidPath(name) || name == "." || strings.ContainsRune(name, 0) {
		return fmt.Errorf("%.200q: %w", name, ErrInvalidName)
	}
	return nil
}

// CheckPrefix is CheckName for the start of a name, which may be empty.
func CheckPrefix(prefix string) error {
	if directory, _ := path.Split(prefix); directory != "" {
		return CheckName(strings.TrimSuffix(directory, "/"))
	}
	return nil
}

// Read returns what Location.Open reads. It is shorter than length if the file ends first.
func Read(ctx context.Context, location Location, name string, offset, length int64) ([]byte, error) {
	reader, err := location.Open(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	if _, err := content.ReadFrom(reader); err != nil {
		return nil, describeError(location, name, err)
	}
	return content.Bytes(), nil
}

// deleteConcurrency hides the latency of an S3 request.
const deleteConcurrency = 16

// DeleteAll removes the files whose names start with prefix, and their partial writes.
func DeleteAll(ctx context.Context, location Location, prefix string) error {
	if err := location.DeletePartial(ctx, prefix, ""); err != nil {
		return err
	}
	files, err := location.List(ctx, prefix)
	if err != nil {
		return err
	}
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(deleteConcurrency)
	for _, file := range files {
		deletions.Go(func() error { return location.Delete(ctx, file.Name) })
	}
	return deletions.Wait()
}

func describeError(location Location, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s in %s: %w", name, location, err)
}

func sortFiles(files []File) {
	slices.SortFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
}

func isBelowBound(name, before string) bool { return before == "" || name < before }
