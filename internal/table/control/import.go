package control

import (
	"cmp"
	"context"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/importer"
	"github.com/beacon-ledger/lamina/internal/table/importer/source"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

const codeImportNotFound apierror.Code = "ImportNotFoundException"

// ImportTable creates a table, which is CREATING until it has the items in the request's
// files. readableTables has the patterns of the tables that the caller may read.
func (c *Controller) ImportTable(ctx context.Context, caller Caller, request *schema.ImportTableRequest, readableTables []string) (*schema.ImportResponse, error) {
	tableName, err := request.ResolveTable(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	// An SDK makes a new ClientToken for each call, which must not make a retry with one Idempotency-Key differ.
	fingerprinted := *request
	caller.Token.ClientToken, fingerprinted.ClientToken = request.ClientToken, ""
	response, err := changeSchema(ctx, c, caller, "ImportTable", fingerprinted, func(transaction *kv.Transaction) (*schema.ImportResponse, error) {
		table, err := createTable(ctx, transaction, tableName, request.BuildCreateRequest())
		if err != nil {
			return nil, err
		}
		if err := c.checkImportSource(request.S3BucketSource); err != nil {
			return nil, err
		}
		table.IsCreating = true
		record := &importer.Record{Request: request, Options: buildSourceOptions(request), AccountID: caller.Account.ID, ReadableTables: readableTables}
		if err := record.Start(transaction, table); err != nil {
			return nil, err
		}
		return describeImport(caller.Account, record), catalog.Write(transaction, table)
	})
	if err == nil {
		c.presplitTable(ctx, tableName)
		c.config.Imports.RequestPoll()
	}
	return response, err
}

func (c *Controller) checkImportSource(bucket *schema.S3BucketSource) error {
	if _, err := c.config.Buckets.Resolve(bucket.S3Bucket); err != nil {
		return apierror.Errorf(apierror.CodeValidation, "%v", err)
	}
	if err := blob.CheckPrefix(bucket.S3KeyPrefix); err != nil {
		return apierror.Errorf(apierror.CodeValidation, "Invalid S3KeyPrefix %v", err)
	}
	return nil
}

func buildSourceOptions(request *schema.ImportTableRequest) source.Options {
	csv := request.GetCSVOptions()
	return source.Options{
		Format:      source.Format(request.InputFormat),
		Compression: cmp.Or(source.Compression(request.InputCompressionType), source.CompressionNone),
		Delimiter:   csv.Delimiter,
		HeaderList:  csv.HeaderList,
	}
}

func describeImport(account schema.Account, record *importer.Record) *schema.ImportResponse {
	request, tableARN := record.Request, account.FormatTableARN(record.TableName)
	description := schema.ImportDescription{
		ImportSummary: schema.ImportSummary{
			ImportArn:      tableARN + "/import/" + record.ID,
			ImportStatus:   string(record.Status),
			TableArn:       tableARN,
			TableName:      record.TableName,
			S3BucketSource: request.S3BucketSource,
			InputFormat:    request.InputFormat,
			StartTime:      schema.NewEpochSeconds(record.StartTime),
			EndTime:        schema.NewEpochSeconds(record.EndTime),
		},
		TableID:                 record.TableUUID,
		ClientToken:             request.ClientToken,
		InputFormatOptions:      request.InputFormatOptions,
		InputCompressionType:    string(record.Options.Compression),
		TableCreationParameters: request.TableCreationParameters,
		ProcessedSizeBytes:      record.Processed.SizeBytes,
		ProcessedItemCount:      record.Processed.RecordCount,
	}
	switch record.Status {
	case importer.StatusInProgress, importer.StatusCompleted:
		description.ImportedItemCount = record.StoredItemCount
	case importer.StatusFailed:
		description.ErrorCount = 1
	}
	if record.Failure != nil {
		description.FailureCode, description.FailureMessage = record.Failure.Code, record.Failure.Message
	}
	return &schema.ImportResponse{ImportTableDescription: description}
}

// DescribeImport describes an import. Its progress is a few seconds old.
func (c *Controller) DescribeImport(ctx context.Context, caller Caller, request *schema.DescribeImportRequest) (*schema.ImportResponse, error) {
	tableName, id, err := caller.Account.ParseImportARN(request.ImportArn)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return readSchema(ctx, c, func(transaction *kv.Transaction) (*schema.ImportResponse, error) {
		switch record, err := importer.ReadRecord(ctx, transaction, id); {
		case err != nil:
			return nil, err
		case record == nil || record.TableName != tableName: // The caller's rights were checked against that name.
			return nil, apierror.Errorf(codeImportNotFound, "Import not found: Import with arn: %s doesn't exist", request.ImportArn)
		default:
			return describeImport(caller.Account, record), nil
		}
	})
}

// ListImports returns one page of imports, newest first.
func (c *Controller) ListImports(ctx context.Context, caller Caller, request *schema.ListImportsRequest) (*schema.ListImportsResponse, error) {
	const recordsPerRead = 100
	position, err := request.Validate(caller.Account)
	if err != nil {
		return nil, convertSchemaError(err)
	}
	response := &schema.ListImportsResponse{ImportSummaryList: []schema.ImportSummary{}}
	for {
		records, err := readSchema(ctx, c, func(transaction *kv.Transaction) (*[]*importer.Record, error) {
			records, err := importer.ListRecords(ctx, transaction, position.ExclusiveStartID, recordsPerRead)
			return &records, err
		})
		if err != nil {
			return nil, err
		}
		for _, record := range *records {
			position.ExclusiveStartID = record.ID
			if position.TableName != "" && position.TableName != record.TableName {
				continue
			}
			if len(response.ImportSummaryList) == position.Limit {
				response.NextToken = response.ImportSummaryList[position.Limit-1].ImportArn
				return response, nil
			}
			response.ImportSummaryList = append(response.ImportSummaryList, describeImport(caller.Account, record).ImportTableDescription.ImportSummary)
		}
		if len(*records) < recordsPerRead {
			return response, nil
		}
	}
}
