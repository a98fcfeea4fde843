package blob

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

// Buckets maps the S3Bucket of an export or import call to a Location. Callers
// reach only these, which the operator configured.
type Buckets map[string]Location

// OpenBuckets opens the Location of each NAME=URL in definitions.
func OpenBuckets(ctx context.Context, definitions []string) (Buckets, error) {
	buckets := Buckets{}
	for index, definition := range definitions {
		name, locationURL, hasURL := strings.Cut(definition, "=")
		if !hasURL || name == "" || strings.Contains(name, "/") {
			// The error omits definition, which may be a URL with credentials.
			return nil, fmt.Errorf("definition %d is not NAME=URL, such as exports=/var/lib/exports, with no slash in NAME", index+1)
		}
		if buckets[name] != nil {
			return nil, fmt.Errorf("bucket %q is defined twice", name)
		}
		location, err := Open(ctx, locationURL)
		if err != nil {
			return nil, fmt.Errorf("bucket %q: %w", name, err)
		}
		if opened, isDirectory := location.(*directory); isDirectory {
			opened.fs = confinedFS{opened.fs, opened.root}
		}
		buckets[name] = location
	}
	return buckets, nil
}

// CreateDirectories creates the buckets that are directories, which no write does. An export reports one that is still absent.
func (b Buckets) CreateDirectories() {
	for _, location := range b {
		if opened, isDirectory := location.(*directory); isDirectory {
			_ = durable.MakeDirectory(vfs.Default, opened.root)
		}
	}
}

// Resolve returns the Location of a bucket. Its error is meant for the caller of an API.
func (b Buckets) Resolve(name string) (Location, error) {
	if b[name] == nil {
		return nil, fmt.Errorf("S3Bucket %.255q is not configured; the operator defines it with --bucket NAME=URL on every API node", name)
	}
	return b[name], nil
}

// CheckDisjoint fails if a bucket contains other, or is inside it.
func (b Buckets) CheckDisjoint(other Location) error {
	otherPrefix := resolvePrefix(other)
	for name, location := range b {
		if prefix := resolvePrefix(location); strings.HasPrefix(prefix, otherPrefix) || strings.HasPrefix(otherPrefix, prefix) {
			return fmt.Errorf("bucket %q at %s overlaps %s, which its callers could then read or damage; give them separate directories or prefixes", name, location, other)
		}
	}
	return nil
}

// resolvePrefix returns the URL of location, with a final slash and without symbolic links or parameters.
func resolvePrefix(location Location) string {
	name := location.String()
	if _, isDirectory := location.(*directory); isDirectory {
		name = resolveLinks(name)
	} else {
		name, _, _ = strings.Cut(name, "?") // Two endpoints can name one server.
	}
	return strings.TrimSuffix(name, "/") + "/"
}

// resolveLinks is filepath.EvalSymlinks for an absolute path whose end need not exist yet.
func resolveLinks(name string) string {
	resolved, err := filepath.EvalSymlinks(name)
	if parent := filepath.Dir(name); err != nil && parent != name {
		return filepath.Join(resolveLinks(parent), filepath.Base(name))
	}
	return resolved
}
