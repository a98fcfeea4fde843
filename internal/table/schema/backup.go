package schema

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
)

// MaxRecoveryPeriodDays is the default of RecoveryPeriodInDays too.
const MaxRecoveryPeriodDays = 35

// maxListExportsLimit is the page size of ListExports.
const maxListExportsLimit = 25

// GetTime returns s rounded down to a second.
func (s EpochSeconds) GetTime() time.Time {
	return time.Unix(int64(math.Floor(min(max(float64(s), 0), math.MaxUint32*64))), 0).UTC()
}

// parseChildARN returns the table name and the id in the ARN of a backup or an export.
func (a Account) parseChildARN(member, arn, kind string) (tableName, id string, err error) {
	parts := strings.Split(arn, "/")
	if len(parts) != 4 || parts[2] != kind || parts[3] == "" || len(arn) > maxStreamARNLength {
		return "", "", item.ValidationErrorf("Invalid %s '%.2048s': expected arn:aws:dynamodb:<region>:<account>:table/<name>/%s/<id>", member, arn, kind)
	}
	tableName, err = a.ResolveResourceARN(parts[0] + "/" + parts[1])
	return tableName, parts[3], err
}

// ParseBackupARN returns the table name and the id in a backup's ARN.
func (a Account) ParseBackupARN(arn string) (tableName, id string, err error) {
	return a.parseChildARN("BackupArn", arn, "backup")
}

// ParseExportARN returns the table name and the id in an export's ARN.
func (a Account) ParseExportARN(arn string) (tableName, id string, err error) {
	return a.parseChildARN("ExportArn", arn, "export")
}

// UpdateContinuousBackupsRequest is the input of UpdateContinuousBackups.
type UpdateContinuousBackupsRequest struct {
	TableName                        *string
	PointInTimeRecoverySpecification *struct {
		PointInTimeRecoveryEnabled *bool
		RecoveryPeriodInDays       *int64
	}
}

// ResolveTable validates r and returns its table's name.
func (r *UpdateContinuousBackupsRequest) ResolveTable(account Account) (string, error) {
	var c constraints
	if specification := r.PointInTimeRecoverySpecification; c.checkPresent("pointInTimeRecoverySpecification", specification != nil) {
		c.checkPresent("pointInTimeRecoverySpecification.pointInTimeRecoveryEnabled", specification.PointInTimeRecoveryEnabled != nil)
		c.checkOptionalNumber("pointInTimeRecoverySpecification.recoveryPeriodInDays", specification.RecoveryPeriodInDays, 1, MaxRecoveryPeriodDays)
	}
	if err := c.getError(); err != nil {
		return "", err
	}
	return account.ResolveTableName(r.TableName)
}

// ContinuousBackupsResponse is the output of DescribeContinuousBackups and UpdateContinuousBackups.
type ContinuousBackupsResponse struct {
	ContinuousBackupsDescription struct {
		ContinuousBackupsStatus        string
		PointInTimeRecoveryDescription struct {
			PointInTimeRecoveryStatus  string
			RecoveryPeriodInDays       int          `json:",omitempty"`
			EarliestRestorableDateTime EpochSeconds `json:",omitempty"`
			LatestRestorableDateTime   EpochSeconds `json:",omitempty"`
		}
	}
}

// RestoreTableToPointInTimeRequest is the input of RestoreTableToPointInTime.
type RestoreTableToPointInTimeRequest struct {
	SourceTableArn, SourceTableName *string
	UseLatestRestorableTime         bool
	RestoreDateTime                 *EpochSeconds
	RestoreTarget
}

// ResolveTable validates r and returns the name of its source table.
func (r *RestoreTableToPointInTimeRequest) ResolveTable(account Account) (string, error) {
	switch {
	case (r.SourceTableArn == nil) == (r.SourceTableName == nil):
		return "", item.ValidationErrorf("Exactly one of SourceTableArn and SourceTableName must be specified")
	case r.UseLatestRestorableTime == (r.RestoreDateTime != nil):
		return "", item.ValidationErrorf("Exactly one of RestoreDateTime and UseLatestRestorableTime must be specified")
	case r.SourceTableArn != nil:
		return account.ResolveResourceARN(*r.SourceTableArn)
	default:
		return account.ResolveTableName(r.SourceTableName)
	}
}

// BackupRequest is the input of DescribeBackup and DeleteBackup.
type BackupRequest struct {
	BackupArn string
}

// ResolveTable returns the name of the table that was backed up.
func (r *BackupRequest) ResolveTable(account Account) (string, error) {
	tableName, _, err := account.ParseBackupARN(r.BackupArn)
	return tableName, err
}

// RestoreTableFromBackupRequest is the input of RestoreTableFromBackup.
type RestoreTableFromBackupRequest struct {
	BackupRequest
	RestoreTarget
}

// CreateBackupRequest is the input of CreateBackup.
type CreateBackupRequest struct {
	TableName  *string
	BackupName *string
}

// ResolveTable validates r and returns its table's name.
func (r *CreateBackupRequest) ResolveTable(account Account) (string, error) {
	var c constraints
	if c.checkPresent("backupName", r.BackupName != nil) {
		c.checkName("backupName", *r.BackupName)
	}
	if err := c.getError(); err != nil {
		return "", err
	}
	return account.ResolveTableName(r.TableName)
}

// BackupDetails describes an on-demand backup.
type BackupDetails struct {
	BackupArn, BackupName    string
	BackupStatus, BackupType string
	BackupSizeBytes          int64
	BackupCreationDateTime   EpochSeconds
	BackupExpiryDateTime     EpochSeconds `json:",omitempty"`
}

// CreateBackupResponse is the output of CreateBackup.
type CreateBackupResponse struct {
	BackupDetails BackupDetails
}

// BackupTable identifies the table of a backup.
type BackupTable struct {
	TableName, TableArn string
	TableID             string `json:"TableId"`
}

// BackupResponse is the output of DescribeBackup and DeleteBackup.
type BackupResponse struct {
	BackupDescription struct {
		BackupDetails      BackupDetails
		SourceTableDetails struct {
			BackupTable
			KeySchema                 []KeySchemaElement
			TableCreationDateTime     EpochSeconds
			ItemCount, TableSizeBytes int64
			BillingMode               string
			CapacityDescription
		}
		SourceTableFeatureDetails struct {
			LocalSecondaryIndexes  []IndexDescription   `json:",omitempty"`
			GlobalSecondaryIndexes []IndexDescription   `json:",omitempty"`
			StreamDescription      *StreamSpecification `json:",omitempty"`
			*DescribeTimeToLiveResponse
		}
	}
}

// ListBackupsRequest is the input of ListBackups.
type ListBackupsRequest struct {
	TableName                                *string
	Limit                                    *int64
	TimeRangeLowerBound, TimeRangeUpperBound *EpochSeconds
	ExclusiveStartBackupArn                  string
	BackupType                               string
}

// ListPosition is the validated form of a request for a page of backups or exports.
type ListPosition struct {
	// TableName is empty for all tables.
	TableName, ExclusiveStartID string
	Limit                       int
}

// Validate returns the position of the page.
func (r *ListBackupsRequest) Validate(account Account) (position ListPosition, err error) {
	var c constraints
	position.Limit = c.checkLimit(r.Limit, maxListLimit)
	c.checkOptionalEnum("backupType", r.BackupType, "USER", "SYSTEM", "AWS_BACKUP", "ALL")
	err = c.getError()
	if err == nil && r.TableName != nil {
		position.TableName, err = account.ResolveTableName(r.TableName)
	}
	if err == nil && r.ExclusiveStartBackupArn != "" {
		_, position.ExclusiveStartID, err = account.ParseBackupARN(r.ExclusiveStartBackupArn)
	}
	return position, err
}

// Includes reports whether the filters of r admit a backup.
func (r *ListBackupsRequest) Includes(details BackupDetails) bool {
	created := details.BackupCreationDateTime
	return (r.BackupType == "ALL" || cmp.Or(r.BackupType, "USER") == details.BackupType) &&
		getOrDefault(r.TimeRangeLowerBound, created) <= created && created < getOrDefault(r.TimeRangeUpperBound, created+1)
}

// BackupSummary is one element of ListBackups.
type BackupSummary struct {
	BackupTable
	BackupDetails
}

// ListBackupsResponse is the output of ListBackups.
type ListBackupsResponse struct {
	BackupSummaries        []BackupSummary
	LastEvaluatedBackupArn string `json:",omitempty"`
}

// ExportTableRequest is the input of ExportTableToPointInTime.
type ExportTableRequest struct {
	TableArn                 *string
	ExportTime               *EpochSeconds
	ClientToken              string
	S3Bucket, S3Prefix       string
	S3SseAlgorithm           string
	ExportFormat, ExportType string
}

// ResolveTable validates r and returns its table's name.
func (r *ExportTableRequest) ResolveTable(account Account) (string, error) {
	var c constraints
	c.checkPresent("tableArn", r.TableArn != nil)
	c.checkPresent("s3Bucket", r.S3Bucket != "")
	c.checkText("s3Prefix", r.S3Prefix, 0, 1024)
	c.checkText("clientToken", r.ClientToken, 0, 1024)
	c.checkOptionalEnum("exportFormat", r.ExportFormat, "DYNAMODB_JSON", "ION")
	c.checkOptionalEnum("exportType", r.ExportType, "FULL_EXPORT", "INCREMENTAL_EXPORT")
	c.checkOptionalEnum("s3SseAlgorithm", r.S3SseAlgorithm, "AES256", "KMS")
	switch err := c.getError(); {
	case err != nil:
		return "", err
	case r.ExportFormat == "ION":
		return "", item.ValidationErrorf("ExportFormat ION is not supported; use DYNAMODB_JSON")
	case r.ExportType == "INCREMENTAL_EXPORT":
		return "", item.ValidationErrorf("ExportType INCREMENTAL_EXPORT is not supported; use FULL_EXPORT, or read the table's stream")
	case r.S3SseAlgorithm == "KMS":
		return "", item.ValidationErrorf("S3SseAlgorithm KMS is not supported; set the default encryption of the bucket instead")
	}
	return account.ResolveTableName(r.TableArn)
}

// DescribeExportRequest is the input of DescribeExport.
type DescribeExportRequest struct {
	ExportArn string
}

// ResolveTable returns the name of the table that was exported.
func (r *DescribeExportRequest) ResolveTable(account Account) (string, error) {
	tableName, _, err := account.ParseExportARN(r.ExportArn)
	return tableName, err
}

// ExportSummary is one element of ListExports.
type ExportSummary struct {
	ExportArn, ExportStatus, ExportType string
	// TableName is for the access check.
	TableName string `json:"-"`
}

// ExportDescription describes an export.
type ExportDescription struct {
	ExportSummary
	StartTime, ExportTime       EpochSeconds
	EndTime                     EpochSeconds `json:",omitempty"`
	ExportManifest              string       `json:",omitempty"`
	TableArn                    string
	TableID                     string `json:"TableId"`
	ClientToken                 string `json:",omitempty"`
	S3Bucket                    string
	S3Prefix                    string `json:",omitempty"`
	S3SseAlgorithm              string `json:",omitempty"`
	ExportFormat                string
	FailureCode, FailureMessage string `json:",omitempty"`
	ItemCount, BilledSizeBytes  *int64 `json:",omitempty"`
}

// ExportResponse is the output of ExportTableToPointInTime and DescribeExport.
type ExportResponse struct {
	ExportDescription ExportDescription
}

// ListExportsRequest is the input of ListExports.
type ListExportsRequest struct {
	TableArn   *string
	MaxResults *int64
	NextToken  string
}

// Validate returns the position of the page. A NextToken is the ARN of the last export.
func (r *ListExportsRequest) Validate(account Account) (position ListPosition, err error) {
	var c constraints
	c.checkOptionalNumber("maxResults", r.MaxResults, 1, maxListExportsLimit)
	position.Limit = int(getOrDefault(r.MaxResults, maxListExportsLimit))
	err = c.getError()
	if err == nil && r.TableArn != nil {
		position.TableName, err = account.ResolveTableName(r.TableArn)
	}
	if err == nil && r.NextToken != "" {
		_, position.ExclusiveStartID, err = account.parseChildARN("NextToken", r.NextToken, "export")
	}
	return position, err
}

// ListExportsResponse is the output of ListExports.
type ListExportsResponse struct {
	ExportSummaries []ExportSummary
	NextToken       string `json:",omitempty"`
}
