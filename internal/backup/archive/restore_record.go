package archive

import (
	"context"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const restoreDirectory string = "restores/"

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
	name := fmt.Sprintf("%s%s-%d", getRestorePrefix(source), record.ChainID, int64(record.Time))
	return WriteDocument(ctx, location, name, record)
}

// ListRestoreRecords returns the restores of the cluster that wrote source.
func ListRestoreRecords(ctx context.Context, location blob.Location, source string) ([]RestoreRecord, error) {
	files, err := location.List(ctx, getRestorePrefix(source))
	records := make([]RestoreRecord, len(files))
	for index := 0; index < len(files) && err == nil; index++ {
		records[index], err = ReadDocument[RestoreRecord](ctx, location, files[index].Name)
	}
	return records, err
}
