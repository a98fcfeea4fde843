package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// minReadBytes is what a smaller file counts against a read limit, which so bounds the requests too.
const minReadBytes = 64 << 10

// Listing is what a location can restore.
type Listing struct {
	// Windows is ordered by chain, and then by time.
	Windows      []archive.Window
	TableBackups []TableBackup
	// Problems describes the lost times and the damaged files.
	Problems []string
	// UnreadFileCount files exist, but were beyond the read limit.
	UnreadFileCount int
}

// TableBackup is an on-demand backup.
type TableBackup struct {
	ID string
	backup.Manifest
}

// DescribeWindow returns the times of window and their source.
func DescribeWindow(window archive.Window) string {
	return fmt.Sprintf("%v (source %s)", window, getSource(window.Chain))
}

// ListBackups checks that every file in location exists, and verifies the checksums of up
// to readLimit bytes, newest first, and of the files that a cluster has found damaged.
func ListBackups(ctx context.Context, location blob.Location, readLimit int64) (*Listing, error) {
	listing := &Listing{}
	inspector := &archive.Inspector{Location: location, Damage: archive.Damage{}, ShouldRead: func(file archive.File) bool {
		readLimit -= max(file.Size, minReadBytes)
		if readLimit < 0 {
			listing.UnreadFileCount++
		}
		return readLimit >= 0
	}}
	if err := listing.addChains(ctx, inspector); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(inspector.Damage)) {
		if !errors.Is(inspector.Damage[name], blob.ErrNotFound) { // It has expired, or was merged, since it was listed.
			listing.Problems = append(listing.Problems, inspector.Damage[name].Error())
		}
	}
	return listing, listing.addTableBackups(ctx, inspector)
}

func (l *Listing) addChains(ctx context.Context, inspector *archive.Inspector) error {
	chains, err := archive.FindChains(ctx, inspector.Location)
	for i := 0; i < len(chains) && err == nil; i++ {
		_, err = inspector.VerifySuspects(ctx, chains[i].DamagedFiles)
	}
	if err != nil {
		return err
	}
	for _, chain := range slices.Backward(chains) {
		report, err := inspector.InspectChain(ctx, chain.Chain, chain.Snapshots, chain.Horizon)
		if err != nil {
			return err
		}
		l.Windows = slices.Concat(archive.ExcludeAmbiguousTimes(report.Windows, archive.GetChains(chains)), l.Windows)
		for _, loss := range report.Losses {
			l.Problems = append(l.Problems, fmt.Sprintf("source %s has lost %s", getSource(chain.Chain), loss.Describe(chain.Chain)))
		}
		if len(report.Losses) == 0 && chain.FirstTime != 0 && report.NewestDamage != nil {
			l.Problems = append(l.Problems, report.NewestDamage.Error())
		}
		if chain.CheckpointDamage != nil {
			l.Problems = append(l.Problems, chain.CheckpointDamage.Error())
		}
	}
	return nil
}

func (l *Listing) addTableBackups(ctx context.Context, inspector *archive.Inspector) error {
	ids, err := backup.ListBackupIDs(ctx, inspector.Location)
	for i := 0; i < len(ids) && err == nil; i++ {
		var manifest backup.Manifest
		manifest, err = backup.InspectBackup(ctx, inspector, ids[i])
		if errors.Is(err, archive.ErrDamaged) {
			l.Problems, err = append(l.Problems, fmt.Sprintf("on-demand backup %s is lost: %v", ids[i], err)), nil
		} else {
			l.TableBackups = append(l.TableBackups, TableBackup{ids[i], manifest})
		}
	}
	return err
}
