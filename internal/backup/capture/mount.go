package capture

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Mount describes how the path MountedLocation leads to its volume.
type Mount struct {
	MountPoint, MountedLocation string `json:",omitempty"`
	LinkCount                   int    `json:",omitempty"`
}

func findMount(ctx context.Context, location blob.Location) (mount Mount, err error) {
	mount.MountedLocation = location.String()
	mount.MountPoint, err = location.FindMountPoint(ctx)
	if err == nil {
		mount.LinkCount, err = location.CountLinks(ctx)
	}
	return mount, err
}

// recordMountPoint lets checkMounted protect a location in which no chain has started yet.
func (c *coordinator) recordMountPoint(ctx context.Context) error {
	location := c.config.Location
	if c.claim.State.MountedLocation == location.String() {
		return nil
	}
	mount, err := findMount(ctx, location)
	if err != nil {
		return err
	}
	return c.claim.Change(ctx, func(_ *kv.Transaction, state *State) error {
		state.Mount = mount
		return nil
	})
}

// checkMounted fails if the location has never held a backup, and is no longer on the volume that state records.
// Its path then leads to the file system below the mount point. An emptied location is still on its volume.
func (r *Runner) checkMounted(ctx context.Context, state *State) error {
	location := r.config.Location
	if state.MountedLocation != location.String() {
		return nil
	}
	mount, err := findMount(ctx, location)
	if err != nil {
		return err
	}
	var cause string
	switch mountPoint := mount.MountPoint; {
	case mount.LinkCount < state.LinkCount:
		cause = fmt.Sprintf("a symbolic link in the path %s is gone; mount the volume that has it", location)
	case mountPoint == state.MountPoint || isParent(state.MountPoint, mountPoint):
		return nil
	case isParent(mountPoint, state.MountPoint) || isParent(mountPoint, location.String()):
		// An unmount exposes the file system of a parent, of the files or of a symbolic link to them.
		cause = fmt.Sprintf("no volume is mounted at %s; mount it", state.MountPoint)
	default:
		return nil // A changed link may lead to any other file system.
	}
	if err := location.CheckExists(ctx, archive.CheckpointDirectoryName); !errors.Is(err, blob.ErrNotFound) {
		return err
	}
	return fmt.Errorf("%w: %s, or create the directory %s/%s to back up without it", errChainMissing, cause, location, archive.CheckpointDirectoryName)
}

// isParent reports whether the directory parent is above path, at any depth.
func isParent(parent, path string) bool {
	return parent != path && strings.HasPrefix(path, strings.TrimSuffix(parent, "/")+"/")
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
	if err := r.checkMounted(ctx, &status.State); err != nil {
		return err
	}
	presentCount, _, err := r.pollPeers(ctx, logTask{ProbedName: markerName})
	if presentCount > 0 {
		return markerError
	}
	return err
}
