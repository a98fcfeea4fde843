package archive

import (
	"context"
	"fmt"
	"strings"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Stored format: a RestoreRecord is the name of an empty file, so it cannot be damaged.
const (
	restoreDirectory  string = "restores/"
	restoreNameFormat string = "%d-%x-%x-%s"
	// A second file has the VersionOffset, so that earlier releases can parse the first.
	offsetNameFormat string = "version-offset_%d"
)

// RestoreRecord says that a cluster was restored to the second Time of a chain. It never expires.
type RestoreRecord struct {
	ChainID string
	Time    Second
	// The version of that state is from MinVersion to MaxVersion.
	MinVersion, MaxVersion kv.Version
	// VersionOffset is a version of the restored cluster minus its time in Unix microseconds. ListRestoreRecords omits it.
	VersionOffset int64
}

// getRestorePrefix is the same for all sources of one cluster, which share their early history.
func getRestorePrefix(source string) string { return restoreDirectory + GetOwnerID(source) + "/" }

// WriteRestoreRecord stores record for the cluster that wrote source. It may be repeated.
func WriteRestoreRecord(ctx context.Context, location blob.Location, source string, record RestoreRecord) error {
	name := fmt.Sprintf(restoreNameFormat, int64(record.Time), record.MinVersion, record.MaxVersion, record.ChainID)
	if err := location.Write(ctx, getRestorePrefix(source)+name, nil); err != nil {
		return err
	}
	return location.Write(ctx, getRestorePrefix(source)+fmt.Sprintf(offsetNameFormat, record.VersionOffset), nil)
}

// ListVersionOffsets returns the VersionOffset of each restore of the cluster that wrote source.
func ListVersionOffsets(ctx context.Context, location blob.Location, source string) (offsets []int64, err error) {
	prefix := getRestorePrefix(source)
	files, err := location.List(ctx, prefix)
	for _, file := range files {
		var offset int64
		if _, parseError := fmt.Sscanf(strings.TrimPrefix(file.Name, prefix), offsetNameFormat, &offset); parseError == nil {
			offsets = append(offsets, offset)
		}
	}
	return offsets, err
}

// ListRestoreRecords returns the restores of the cluster that wrote source. It ignores the files that no restore wrote.
func ListRestoreRecords(ctx context.Context, location blob.Location, source string) (records []RestoreRecord, err error) {
	prefix := getRestorePrefix(source)
	files, err := location.List(ctx, prefix)
	for _, file := range files {
		var record RestoreRecord
		name := strings.TrimPrefix(file.Name, prefix)
		_, parseError := fmt.Sscanf(name, restoreNameFormat, &record.Time, &record.MinVersion, &record.MaxVersion, &record.ChainID)
		if parseError == nil && chainIDPattern.MatchString(record.ChainID) {
			records = append(records, record)
		}
	}
	return records, err
}
