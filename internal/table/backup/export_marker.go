package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
)

// markerCallTimeout bounds the wait for a peer's view of an export's marker.
const markerCallTimeout = 3 * time.Second

// markerCall asks a peer whether its bucket has a file.
type markerCall struct{ Bucket, MarkerName string }

// startExport writes an empty marker file, beside which every later file must be. Each attempt has
// its own, since an earlier one may have run on a node with another location.
func (j *job) startExport(ctx context.Context) (markerName string, err error) {
	markerName = j.operation.getExportPrefix() + "_started_" + rand.Text()
	location, err := j.operation.Export.Open(j.config.Buckets)
	if err != nil || blob.IsS3(location) {
		return "", err // An S3 bucket needs no marker, and may allow no read.
	}
	if err := location.Write(ctx, markerName, nil); err != nil || j.config.CallPeer == nil {
		return markerName, err
	}
	if err := j.confirmMarker(ctx, markerCall{j.operation.Export.Bucket, markerName}); err != nil {
		return "", errors.Join(err, location.Delete(ctx, markerName))
	}
	return markerName, nil
}

// confirmMarker requires most of the API nodes that can read the bucket to see the marker,
// because an empty mount point looks like an empty bucket.
func (j *job) confirmMarker(ctx context.Context, call markerCall) error {
	ctx, cancel := context.WithTimeout(ctx, markerCallTimeout)
	defer cancel()
	message, _ := json.Marshal(call) // markerCall has no field that can fail
	var presentCount, absentCount atomic.Int64
	var calls sync.WaitGroup
	for _, address := range j.config.ListPeers() {
		calls.Go(func() {
			var isPresent bool
			switch reply, err := j.config.CallPeer(ctx, address, message); {
			case err != nil || json.Unmarshal(reply, &isPresent) != nil:
			case isPresent:
				presentCount.Add(1)
			default:
				absentCount.Add(1)
			}
		})
	}
	calls.Wait()
	if absentCount.Load() > presentCount.Load() {
		return fmt.Errorf("bucket %q must be the same location on every API node, but %d of them lack %s", call.Bucket, absentCount.Load(), call.MarkerName)
	}
	return nil
}

// handleMarkerCall fails unless this node could have written the marker itself.
func (r *Runner) handleMarkerCall(ctx context.Context, call markerCall) (reply []byte, err error) {
	location, err := r.config.Buckets.Resolve(call.Bucket)
	if err != nil {
		return nil, err
	}
	_, err = blob.Read(ctx, location, call.MarkerName, 0, 0)
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return nil, err
	}
	return json.Marshal(err == nil)
}

// openStartedExport returns the export's bucket, unless this node's lacks the marker.
func (j *job) openStartedExport(ctx context.Context) (blob.Location, error) {
	location, err := j.operation.Export.Open(j.config.Buckets)
	markerName := j.operation.Export.MarkerName
	if err != nil || markerName == "" {
		return location, err
	}
	return blob.RequireMarker(location, markerName), blob.CheckMarker(ctx, location, markerName)
}
