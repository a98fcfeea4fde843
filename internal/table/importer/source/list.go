package source

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// An export has this layout:
//
//	ROOT/manifest-summary.json   written last
//	ROOT/manifest-files.json     a line for each data file, with its checksum and item count
//	ROOT/data/NAME.json.gz
//
// ROOT ends with AWSDynamoDB/ID, unless the export was copied.
const (
	summaryName  = "manifest-summary.json"
	fileListName = "manifest-files.json"
	dataName     = "data"
	exportsName  = "AWSDynamoDB"

	// maxFileCount is DynamoDB's limit.
	maxFileCount     = 50_000
	maxManifestBytes = 64 << 20
)

// Listing is the files of an import, in name order.
type Listing struct {
	Files []File
	// ExportedTableARN is empty unless the files are an export.
	ExportedTableARN string
}

// HashNames returns a hash of the names of l.Files. Stored format: an import's record has it.
func (l Listing) HashNames() []byte {
	hash := sha256.New()
	for _, file := range l.Files {
		hash.Write([]byte(file.Name + "\x00"))
	}
	return hash.Sum(nil)
}

// ListFiles returns the files whose names start with prefix. If they belong to an
// export, its manifests decide, so that a missing file is noticed.
func ListFiles(ctx context.Context, location blob.Location, prefix string) (Listing, error) {
	files, emptyDirectory, err := listDataFiles(ctx, location, prefix)
	if _, hasFoundEntry := errors.AsType[*blob.EntryError](err); err != nil && !hasFoundEntry {
		return Listing{}, err
	}
	if err == nil && !blob.IsS3(location) {
		files, emptyDirectory, err = repeatListing(ctx, location, prefix, files)
	}
	if err != nil {
		return Listing{}, preventRetry(location, err)
	}
	if len(files) == 0 {
		return Listing{}, Errorf("The bucket has no file whose name starts with S3KeyPrefix %q", prefix)
	}
	if len(files) > maxFileCount {
		return Listing{}, Errorf("S3KeyPrefix %q matches %d files; the limit is %d", prefix, len(files), maxFileCount)
	}
	root, err := findExportRoot(ctx, location, files)
	if err != nil {
		return Listing{}, preventRetry(location, err)
	}
	if root != "" {
		return listExport(ctx, location, root, prefix, files)
	}
	if emptyDirectory != "" {
		return Listing{}, Errorf("The directory %s is empty, as the mount point of an unmounted volume is. Mount the volume, or delete the directory", emptyDirectory)
	}
	if !slices.ContainsFunc(files, func(file blob.File) bool { return file.Size > 0 }) {
		return Listing{}, Errorf("Under S3KeyPrefix %q every file is empty, so they were probably truncated", prefix)
	}
	var listing Listing
	for _, file := range files {
		listing.Files = append(listing.Files, File{Name: file.Name, Size: file.Size})
	}
	return listing, nil
}

// preventRetry makes err final for a directory in which the listing has found an entry.
// A failed volume is usually unmounted next, and a retry would take it for an empty directory.
func preventRetry(location blob.Location, err error) error {
	if _, isFinal := errors.AsType[*Error](err); isFinal || blob.IsS3(location) {
		return err
	}
	return &Error{CodeUnavailable, fmt.Sprintf("Not all files could be listed. Import them again when they are readable: %v", err)}
}

// listDataFiles also returns the name of an empty directory that could hide data files, or "". S3 has no mount points.
func listDataFiles(ctx context.Context, location blob.Location, prefix string) (files []blob.File, emptyDirectory string, err error) {
	entries, err := blob.ListWithEmptyDirectories(ctx, location, prefix)
	for _, entry := range entries {
		switch {
		case isInHiddenDirectory(entry.Name, prefix):
		case !isMetadata(entry):
			files = append(files, entry)
		case strings.HasSuffix(entry.Name, "/") && !blob.IsS3(location) && path.Base(entry.Name) != "lost+found":
			emptyDirectory = entry.Name
		}
	}
	return files, emptyDirectory, err
}

// repeatListing returns a second listing, if it has every file of first. A directory's listing omits
// the files that it reaches while their volume is unmounted, as it omits deleted ones, without an error.
// The error is final, because a retry during the unmount would list the remaining files twice.
func repeatListing(ctx context.Context, location blob.Location, prefix string, first []blob.File) (second []blob.File, emptyDirectory string, err error) {
	second, emptyDirectory, err = listDataFiles(ctx, location, prefix)
	if err != nil {
		return nil, "", err
	}
	for _, file := range first {
		if _, isPresent := slices.BinarySearchFunc(second, file.Name, compareFileName); !isPresent {
			return nil, "", Errorf("%s was deleted, or its volume was unmounted, while the files were listed", file.Name)
		}
	}
	return second, emptyDirectory, nil
}

func compareFileName(file blob.File, name string) int { return strings.Compare(file.Name, name) }

// markerName matches the files with which Hadoop, Spark and Databricks describe their output.
// Any other name that starts with an underscore may be data.
var markerName = regexp.MustCompile(`^_(SUCCESS|metadata|common_metadata|(started|committed)_\w+)$|_\$folder\$$`)

// isMetadata is true for a marker, and for a hidden file such as .DS_Store.
func isMetadata(file blob.File) bool {
	_, name := path.Split(file.Name)
	return name == "" || name[0] == '.' || (name[0] == '_' && file.Size == 0) || markerName.MatchString(name)
}

// hiddenDirectoryName also matches the directories in which Hadoop, Hive and Spark keep partial output and logs.
var hiddenDirectoryName = regexp.MustCompile(`^(\.|_tmp\.|_(temporary|spark_metadata)$)`)

// isInHiddenDirectory ignores the directories that prefix names in full.
func isInHiddenDirectory(name, prefix string) bool {
	for end := strings.LastIndexByte(name, '/'); end > len(prefix); end = strings.LastIndexByte(name[:end], '/') {
		if hiddenDirectoryName.MatchString(path.Base(name[:end])) {
			return true
		}
	}
	return false
}

// getPossibleRoot returns the ROOT of the export that the named file would be part of, or "".
func getPossibleRoot(name string) string {
	switch directory := path.Dir(name); {
	case strings.HasPrefix(path.Base(name), "manifest-"):
		return directory
	case path.Base(directory) == dataName:
		return path.Dir(directory)
	}
	return ""
}

// findExportRoot returns the ROOT of the one export that has all files, or "" if no
// export has any. It looks outside the prefix, which usually names only ROOT/data.
func findExportRoot(ctx context.Context, location blob.Location, files []blob.File) (string, error) {
	isChecked := map[string]bool{"": true}
	for _, file := range files {
		root := getPossibleRoot(file.Name)
		if isChecked[root] {
			continue
		}
		isChecked[root] = true
		manifests, err := location.List(ctx, path.Join(root, "manifest-"))
		if err != nil {
			return "", err
		}
		isManifest := func(file blob.File) bool {
			return path.Base(file.Name) == summaryName || path.Base(file.Name) == fileListName
		}
		if !slices.ContainsFunc(manifests, isManifest) && path.Base(path.Dir(root)) != exportsName {
			continue
		}
		if i := slices.IndexFunc(files, func(other blob.File) bool { return getPossibleRoot(other.Name) != root }); i >= 0 {
			return "", Errorf("S3KeyPrefix matches the export in %s/ and also %s, which is not part of it. Name one export", root, files[i].Name)
		}
		return root, nil
	}
	return "", nil
}

type exportSummary struct {
	TableArn, OutputFormat, ExportType string
	ItemCount                          int64
}

type manifestEntry struct {
	DataFileS3Key string
	MD5Checksum   []byte
	ItemCount     int64
}

func listExport(ctx context.Context, location blob.Location, root, prefix string, present []blob.File) (Listing, error) {
	summaries, err := readManifest[exportSummary](ctx, location, path.Join(root, summaryName))
	if err != nil {
		return Listing{}, err
	}
	entries, err := readManifest[manifestEntry](ctx, location, path.Join(root, fileListName))
	if err != nil {
		return Listing{}, err
	}
	summary := summaries[0]
	if summary.ExportType == "INCREMENTAL_EXPORT" || summary.OutputFormat == "ION" {
		return Listing{}, Errorf("The export in %s/ is incremental or in Ion. Only a full export in DYNAMODB_JSON can be imported", root)
	}
	listing, itemCount := Listing{ExportedTableARN: summary.TableArn}, int64(0)
	for _, entry := range entries {
		itemCount += entry.ItemCount
		name := path.Join(root, dataName, path.Base(entry.DataFileS3Key))
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		i, isPresent := slices.BinarySearchFunc(present, name, compareFileName)
		if !isPresent {
			return Listing{}, Errorf("%s is missing, but %s lists it", name, fileListName)
		}
		listing.Files = append(listing.Files, File{Name: name, Size: present[i].Size, MD5: entry.MD5Checksum, ItemCount: entry.ItemCount})
	}
	if itemCount != summary.ItemCount {
		return Listing{}, Errorf("In %s/, %s lists %d items, but %s has %d", root, fileListName, itemCount, summaryName, summary.ItemCount)
	}
	if listing.Files == nil {
		return Listing{}, Errorf("S3KeyPrefix %q matches no data file of the export in %s/", prefix, root)
	}
	slices.SortFunc(listing.Files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	return listing, nil
}

// readManifest returns the one or more JSON values in the named file, after comparing it
// with the checksum file beside it, if there is one.
func readManifest[T any](ctx context.Context, location blob.Location, name string) (values []T, err error) {
	content, err := readSmallFile(ctx, location, name)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, Errorf("%s is missing, so the export is unfinished or was not copied whole. "+
			"To import its data files unchecked, move them to a directory of their own", name)
	} else if err != nil {
		return nil, err
	}
	checksum, err := readSmallFile(ctx, location, strings.TrimSuffix(name, ".json")+".md5")
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return nil, err
	}
	if err == nil && !matchesChecksum(content, strings.TrimSpace(string(checksum))) {
		return nil, Errorf("%s is damaged: it does not match its .md5 file", name)
	}
	for decoder := json.NewDecoder(bytes.NewReader(content)); values == nil || decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			return nil, Errorf("%s is damaged: %v", name, err)
		}
		values = append(values, value)
	}
	return values, nil
}

// matchesChecksum accepts an MD5 sum in hexadecimal or in base64.
func matchesChecksum(content []byte, checksum string) bool {
	sum := md5.Sum(content)
	return strings.EqualFold(checksum, fmt.Sprintf("%x", sum)) || checksum == base64.StdEncoding.EncodeToString(sum[:])
}

func readSmallFile(ctx context.Context, location blob.Location, name string) ([]byte, error) {
	file, err := location.Open(ctx, name, 0, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxManifestBytes))
}
