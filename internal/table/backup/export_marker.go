package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"

	"github.com/beacon-ledger/lamina/internal/blob"
)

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
	if err := location.Write(ctx, markerName, nil); err != nil {
		return "", err
	}
	if err := j.capture.ConfirmWithPeers(ctx, location, markerCall{j.operation.Export.Bucket, markerName}); err != nil {
		return "", errors.Join(err, location.Delete(ctx, markerName))
	}
	return markerName, nil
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
