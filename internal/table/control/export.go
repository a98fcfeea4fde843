package control

import (
	"context"
	"errors"
	"strings"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

// ExportTableToPointInTime starts to write a table's items at one second to a configured bucket.
func (c *Controller) ExportTableToPointInTime(ctx context.Context, caller Caller, request *schema.ExportTableRequest) (*schema.ExportResponse, error) {
	tableName, err := request.ResolveTable(caller.Account)
	if err == nil {
		err = c.checkBackupsConfigured()
	}
	if err != nil {
		return nil, convertSchemaError(err)
	}
	target := &backup.ExportTarget{
		Bucket: request.S3Bucket, Prefix: request.S3Prefix, TableARN: caller.Account.FormatTableARN(tableName), ClientToken: request.ClientToken, Encryption: request.S3SseAlgorithm,
	}
	if _, err := target.Open(c.config.Buckets); err != nil {
		return nil, apierror.Errorf(apierror.CodeValidation, "%v", err)
	}
	if prefix := strings.TrimSuffix(request.S3Prefix, "/"); prefix != "" {
		if err := blob.CheckName(prefix); err != nil {
			return nil, apierror.Errorf(apierror.CodeValidation, "Invalid S3Prefix %v", err)
		}
	}
	finder := &recoveryFinder{tableName: tableName, requested: request.ExportTime, invalidTime: codeInvalidExportTime}
	caller.Token.ClientToken = request.ClientToken
	response, err := changeFromSource(ctx, c, caller, "ExportTableToPointInTime", request, finder.findSource, func(transaction *kv.Transaction, source restoreSource) (*schema.ExportResponse, error) {
		operation := backup.NewOperation(transaction, backup.KindExport, source.table)
		operation.Point, operation.IsTimeRequested, operation.Export = source.point, source.isTimeRequested, target
		if err := stream.RecordExport(ctx, transaction, source.table, int64(source.point.Time)); err != nil {
			return nil, err
		}
		return describeExport(caller.Account, operation), operation.Start(transaction)
	})
	if refusal, isRefusal := errors.AsType[*apierror.Error](err); isRefusal && refusal.Code == apierror.CodeTokenMismatch {
		return nil, apierror.Errorf(codeExportConflict, "The ClientToken was used for an export with other parameters")
	}
	return response, err
}

func describeExport(account schema.Account, operation *backup.Operation) *schema.ExportResponse {
	target, tableARN := operation.Export, account.FormatTableARN(operation.Source.Name)
	description := schema.ExportDescription{
		ExportSummary: schema.ExportSummary{ExportArn: tableARN + "/export/" + operation.ID, ExportStatus: "IN_PROGRESS", ExportType: "FULL_EXPORT", TableName: operation.Source.Name},
		StartTime:     schema.NewEpochSeconds(operation.StartTime), EndTime: schema.NewEpochSeconds(operation.EndTime), ExportTime: schema.EpochSeconds(operation.Point.Time),
		TableArn: tableARN, TableID: operation.Source.UUID, ClientToken: target.ClientToken,
		S3Bucket: target.Bucket, S3Prefix: target.Prefix, S3SseAlgorithm: target.Encryption, ExportFormat: "DYNAMODB_JSON",
	}
	if operation.Failure != "" {
		description.ExportStatus, description.FailureCode, description.FailureMessage = "FAILED", "InternalServerError", operation.Failure
	} else if operation.IsDone() {
		description.ExportStatus, description.ExportManifest = "COMPLETED", operation.GetExportManifestName()
		description.ItemCount, description.BilledSizeBytes = &operation.ItemCount, &operation.SizeBytes
	}
	return &schema.ExportResponse{ExportDescription: description}
}

// DescribeExport describes an export.
func (c *Controller) DescribeExport(ctx context.Context, caller Caller, request *schema.DescribeExportRequest) (*schema.ExportResponse, error) {
	tableName, id, err := caller.Account.ParseExportARN(request.ExportArn)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.ExportResponse, error) {
		switch operation, err := backup.ReadOperation(ctx, transaction, backup.KindExport, id); {
		case err != nil:
			return nil, err
		case operation == nil || operation.Source.Name != tableName:
			return nil, apierror.Errorf(codeExportNotFound, "Export not found: %s", request.ExportArn)
		default:
			return describeExport(caller.Account, operation), nil
		}
	})
}

// ListExports returns one page of exports, oldest first.
func (c *Controller) ListExports(ctx context.Context, caller Caller, request *schema.ListExportsRequest) (*schema.ListExportsResponse, error) {
	position, err := request.Validate(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	page, hasMore, err := listOperations(ctx, c, backup.KindExport, position, func(*backup.Operation) bool { return true })
	response := &schema.ListExportsResponse{ExportSummaries: []schema.ExportSummary{}}
	for _, operation := range page {
		response.ExportSummaries = append(response.ExportSummaries, describeExport(caller.Account, operation).ExportDescription.ExportSummary)
	}
	if hasMore {
		response.NextToken = response.ExportSummaries[len(page)-1].ExportArn
	}
	return response, err
}
