package backup

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/jobs"
)

// ExportTarget is where an export goes, in DynamoDB's layout.
type ExportTarget struct {
	Bucket string
	Prefix string `json:",omitempty"`
	// TableARN has the caller's region, for the manifest.
	TableARN    string
	ClientToken string `json:",omitempty"`
	// Encryption is the request's S3SseAlgorithm. Without one the bucket's default applies, which is unknown.
	Encryption string `json:",omitempty"`
	// MarkerName is the result of startExport. Release 0.2.0 wrote no marker.
	MarkerName string `json:",omitempty"`
}

// Open returns the location of the files. Its error is meant for the caller of an API.
func (t *ExportTarget) Open(buckets blob.Buckets) (blob.Location, error) {
	location, err := buckets.Resolve(t.Bucket)
	if err != nil || t.Encryption == "" {
		return location, err
	}
	location, err = blob.RequireEncryption(location)
	if err != nil {
		return nil, fmt.Errorf("S3SseAlgorithm must be omitted: %w", err)
	}
	return location, nil
}

func (o *Operation) getExportPrefix() string {
	return path.Join(o.Export.Prefix, "AWSDynamoDB", o.ID) + "/"
}

// GetExportManifestName returns the name of the file whose presence means that an export is complete.
func (o *Operation) GetExportManifestName() string {
	return o.getExportPrefix() + "manifest-summary.json"
}

// exportedFile is one line of manifest-files.json.
type exportedFile struct {
	ItemCount   int    `json:"itemCount"`
	MD5Checksum string `json:"md5Checksum"`
	ETag        string `json:"etag"`
	Name        string `json:"dataFileS3Key"`
}

// exportWriter writes the data files of one segment. Their names and contents are the
// same in every attempt, so a reader that lists the directory sees each item once.
type exportWriter struct {
	location   blob.Location
	namePrefix string
	content    bytes.Buffer
	compressor *gzip.Writer
	line       []byte
	itemCount  int
}

func (j *job) newExportWriter(ctx context.Context) (*exportWriter, error) {
	location, err := j.openStartedExport(ctx)
	w := &exportWriter{location: location, namePrefix: fmt.Sprintf("%sdata/%04d-", j.operation.getExportPrefix(), j.lease.State.Segment)}
	w.compressor = gzip.NewWriter(&w.content)
	return w, markBucketError(err)
}

func markBucketError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("writing to the bucket failed: %w", err)
}

func (w *exportWriter) addItem(it item.Item) error {
	w.line = append(item.AppendJSON(append(w.line[:0], `{"Item":`...), it), "}\n"...)
	w.itemCount++
	_, err := w.compressor.Write(w.line)
	return err
}

func (w *exportWriter) flush(ctx context.Context, fileIndex int) (any, error) {
	// As in DynamoDB, an empty table has a data file too.
	if w.itemCount == 0 && fileIndex > 0 {
		return nil, nil
	}
	if err := w.compressor.Close(); err != nil {
		return nil, err
	}
	checksum := md5.Sum(w.content.Bytes())
	file := exportedFile{w.itemCount, base64.StdEncoding.EncodeToString(checksum[:]), hex.EncodeToString(checksum[:]), fmt.Sprintf("%s%06d.json.gz", w.namePrefix, fileIndex)}
	err := w.location.Write(ctx, file.Name, w.content.Bytes())
	w.content, w.itemCount = bytes.Buffer{}, 0
	w.compressor.Reset(&w.content)
	return file, markBucketError(err)
}

// finishExport writes the manifests, the summary last, or removes the files of a failed export.
func (j *job) finishExport(ctx context.Context, isKept bool) error {
	operation, prefix := j.operation, j.operation.getExportPrefix()
	if !isKept {
		// The bucket may be the cause of the failure. Files without a manifest are not an export.
		if location, err := operation.Export.Open(j.config.Buckets); err == nil {
			_ = blob.DeleteAll(ctx, location, prefix)
		}
		return nil
	}
	location, err := j.openStartedExport(ctx)
	if err != nil {
		return markBucketError(err)
	}
	streamARN, sequenceNumber, err := j.findStreamBoundary(ctx)
	if err != nil {
		return err
	}
	files, err := jobs.ListResults[exportedFile](ctx, j.config.Store, j.getFileListPrefix(phaseItems))
	if err == nil {
		err = j.lease.Confirm(ctx)
	}
	if err != nil {
		return err
	}
	var fileList []byte
	for _, file := range files {
		line, _ := json.Marshal(file) // exportedFile has no field that can fail
		fileList = append(append(fileList, line...), '\n')
	}
	formatTime := func(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
	var encryption *string
	if operation.Export.Encryption != "" {
		encryption = &operation.Export.Encryption
	}
	summary, _ := json.Marshal(map[string]any{ // no value can fail
		"version": "2020-06-30", "exportArn": operation.Export.TableARN + "/export/" + operation.ID,
		"startTime": formatTime(operation.StartTime), "endTime": formatTime(time.Now()), "exportTime": formatTime(operation.Point.Time.Time()),
		"tableArn": operation.Export.TableARN, "tableId": operation.Source.UUID,
		"s3Bucket": operation.Export.Bucket, "s3Prefix": operation.Export.Prefix, "s3SseAlgorithm": encryption, "s3SseKmsKeyId": nil,
		"manifestFilesS3Key": prefix + "manifest-files.json", "billedSizeBytes": operation.SizeBytes, "itemCount": operation.ItemCount,
		"outputFormat": "DYNAMODB_JSON", "streamArn": streamARN, "streamSequenceNumber": sequenceNumber,
	})
	if err := writeManifestFile(ctx, location, prefix+"manifest-files", fileList); err != nil {
		return markBucketError(err)
	}
	return markBucketError(writeManifestFile(ctx, location, prefix+"manifest-summary", summary))
}

func writeManifestFile(ctx context.Context, location blob.Location, stem string, content []byte) error {
	if err := location.Write(ctx, stem+".md5", fmt.Appendf(nil, "%x", md5.Sum(content))); err != nil {
		return err
	}
	return location.Write(ctx, stem+".json", content)
}
