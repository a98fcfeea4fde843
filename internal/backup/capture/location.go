package capture

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
)

// checkInitialized fails in a directory that archive.InitializeLocation has not prepared, such as an empty mount point.
func (r *Runner) checkInitialized(ctx context.Context) error {
	location := r.config.Location
	if blob.IsS3(location) {
		return nil
	}
	if err := location.CheckExists(ctx, archive.CheckpointDirectoryName); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	return fmt.Errorf("%w: %[2]s is not a backup directory; mount its volume, or run `lamina backup init --backup-url %[2]s`",
		errChainMissing, location)
}

// CheckLocation fails unless this node's location is the one that the cluster backs up to. Only then are missing files damage.
// While no chain runs, the evidence is markerName, a file that the cluster has written and that may really have been lost.
func (r *Runner) CheckLocation(ctx context.Context, status *Status, markerName string) error {
	if status.Chain != nil {
		return r.CheckSharedLocation(ctx, status.Chain.ID)
	}
	if blob.IsS3(r.config.Location) {
		return nil
	}
	markerError := blob.CheckMarker(ctx, r.config.Location, markerName)
	if !errors.Is(markerError, blob.ErrWrongLocation) {
		return markerError
	}
	if err := r.checkInitialized(ctx); err != nil {
		return err
	}
	presentCount, _, err := r.pollPeers(ctx, logTask{ProbedName: markerName})
	if presentCount > 0 {
		return markerError
	}
	return err
}
