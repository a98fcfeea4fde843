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
	// A second file has the RestoreVersions, so that earlier releases can parse the first.
	versionsNameFormat string = "versions_%x_%x_%d"
)

// RestoreRecord says that a cluster was restored to the second Time of a chain. It never expires.
type RestoreRecord struct {
	ChainID string
	Time    Second
	// The version of that state is from MinVersion to MaxVersion.
	MinVersion, MaxVersion kv.Version
}

// getRestorePrefix is the same for all sources of one cluster, which share their early history.
func getRestorePrefix(source string) string { return restoreDirectory + GetOwnerID(source) + "/" }

// WriteRestoreRecord stores record for the cluster that wrote source. It may be repeated.
func WriteRestoreRecord(ctx context.Context, location blob.Location, source string, record RestoreRecord) error {
	name := fmt.Sprintf(restoreNameFormat, int64(record.Time), record.MinVersion, record.MaxVersion, record.ChainID)
	return location.Write(ctx, getRestorePrefix(source)+name, nil)
}

// RestoreVersions describes the versions of a restored cluster.
type RestoreVersions struct {
	// KeptVersion is the MinVersion of its RestoreRecord, and FirstVersion the first of its own.
	KeptVersion, FirstVersion kv.Version
	// ClockOffset is one of its versions minus that version's time in Unix microseconds.
	ClockOffset int64
}

// WriteRestoreVersions stores versions beside the RestoreRecord.
func WriteRestoreVersions(ctx context.Context, location blob.Location, source string, versions RestoreVersions) error {
	name := fmt.Sprintf(versionsNameFormat, versions.KeptVersion, versions.FirstVersion, versions.ClockOffset)
	return location.Write(ctx, getRestorePrefix(source)+name, nil)
}

// ListRestoreVersions returns the versions of each restore of the cluster that wrote source.
func ListRestoreVersions(ctx context.Context, location blob.Location, source string) (restores []RestoreVersions, err error) {
	prefix := getRestorePrefix(source)
	files, err := location.List(ctx, prefix)
	for _, file := range files {
		var versions RestoreVersions
		name := strings.TrimPrefix(file.Name, prefix)
		_, parseError := fmt.Sscanf(name, versionsNameFormat, &versions.KeptVersion, &versions.FirstVersion, &versions.ClockOffset)
		if parseError == nil {
			restores = append(restores, versions)
		}
	}
	return restores, err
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
