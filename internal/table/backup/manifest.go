package backup

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// Manifest is the document that makes the files of an on-demand backup complete.
type Manifest struct {
	BackupName string
	Time       archive.Second
	// Source is archive.Chain.Source. It is empty if release 0.2.0 made the backup.
	Source string `json:",omitempty"`
	// IsContinuous means that the cluster always keeps a chain beside this backup.
	IsContinuous bool `json:",omitempty"`
	Table        *catalog.Table
	Tags         ReservedTags `json:",omitzero"`
	catalog.Usage
	// Files holds the items, and then the chunks, under the source table's keys.
	Files []archive.File
}

// manifestPrefix is apart from the data files, so that listing the backups is cheap.
const manifestPrefix = "manifests/"

var operationIDPattern = regexp.MustCompile(`^[0-9]{14}-[0-9a-f]{8}$`)

// getBackupPrefix returns the prefix of the data files of an on-demand backup.
func getBackupPrefix(id string) string { return "tables/" + id + "/" }

// ListBackupIDs returns the on-demand backups that are complete in location, oldest first.
func ListBackupIDs(ctx context.Context, location blob.Location) (ids []string, err error) {
	files, err := location.List(ctx, manifestPrefix)
	for _, file := range files {
		if id := file.Name[len(manifestPrefix):]; operationIDPattern.MatchString(id) {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// ReadManifest returns the manifest of an on-demand backup.
func ReadManifest(ctx context.Context, location blob.Location, id string) (Manifest, error) {
	return archive.ReadDocument[Manifest](ctx, location, manifestPrefix+id)
}

// BuildOperation returns the finished KindBackup that m describes, for a cluster that may not have made it.
func (m Manifest) BuildOperation(id string) *Operation {
	source := *m.Table
	source.RestoredFrom = nil // The ids of its ancestors may be those of other tables here.
	return &Operation{
		Kind: KindBackup, ID: id, StartTime: m.Time.Time(), EndTime: m.Time.Time(), Source: &source, Tags: m.Tags, BackupName: m.BackupName,
		Point: &archive.Point{Chain: archive.Chain{Source: m.Source}, Time: m.Time}, Phase: phaseDone, Usage: m.Usage, IsForeign: true,
	}
}

// AdoptBackups adds to a restored cluster the on-demand backups that its source completed after the
// restored second. isFromSource selects their manifests, and change runs a transaction on store.
func AdoptBackups(ctx context.Context, store kv.Store, location blob.Location, isFromSource func(Manifest) bool, change func(func(*kv.Transaction) error) error) error {
	ids, listError := ListBackupIDs(ctx, location)
	known, readError := listCompleteBackups(ctx, store)
	if err := errors.Join(listError, readError); err != nil {
		return err
	}
	for _, id := range ids {
		if _, isKnown := slices.BinarySearchFunc(known, id, func(saved Operation, id string) int { return strings.Compare(saved.ID, id) }); isKnown {
			continue
		}
		manifest, err := ReadManifest(ctx, location, id)
		if err == nil && isFromSource(manifest) {
			err = change(func(transaction *kv.Transaction) error {
				transaction.Write(kv.ClearRange(kv.PrefixRange(keys.BackupOperationJobPrefix(id))))
				adopted := manifest.BuildOperation(id)
				adopted.IsForeign = false // This incarnation skips the ids that the source went on to issue.
				return endOperation(ctx, transaction, adopted)
			})
		}
		// `lamina backup list` reports a damaged manifest, which must not block this restore.
		if err != nil && !errors.Is(err, archive.ErrDamaged) {
			return err
		}
	}
	return nil
}
