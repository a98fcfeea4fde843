package schema

import (
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

const (
	maxListImportsLimit = 25
	maxCSVHeaderCount   = 255
	maxKeyPrefixLength  = 1024
)

// S3BucketSource names the files of an import. S3BucketOwner is ignored.
type S3BucketSource struct {
	S3Bucket      string
	S3KeyPrefix   string `json:",omitempty"`
	S3BucketOwner string `json:",omitempty"`
}

// InputFormatOptions holds the options of each input format.
type InputFormatOptions struct {
	Csv *CSVOptions `json:",omitempty"`
}

// CSVOptions says how to split CSV files.
type CSVOptions struct {
	Delimiter  string   `json:",omitempty"`
	HeaderList []string `json:",omitempty"`
}

// ImportTableRequest is the input of ImportTable.
type ImportTableRequest struct {
	ClientToken          string `json:",omitempty"`
	S3BucketSource       *S3BucketSource
	InputFormat          string
	InputFormatOptions   *InputFormatOptions `json:",omitempty"`
	InputCompressionType string              `json:",omitempty"`
	// TableCreationParameters is a subset of CreateTable's members in DynamoDB.
	TableCreationParameters *CreateTableRequest
}

// ResolveTable validates r, except for the table's definition, and returns the table's name.
func (r *ImportTableRequest) ResolveTable(account Account) (string, error) {
	var c constraints
	if c.checkPresent("s3BucketSource", r.S3BucketSource != nil) {
		c.checkPresent("s3BucketSource.s3Bucket", r.S3BucketSource.S3Bucket != "")
		c.checkText("s3BucketSource.s3KeyPrefix", r.S3BucketSource.S3KeyPrefix, 0, maxKeyPrefixLength)
	}
	c.checkEnum("inputFormat", r.InputFormat, "DYNAMODB_JSON", "ION", "CSV")
	c.checkOptionalEnum("inputCompressionType", r.InputCompressionType, "GZIP", "ZSTD", "NONE")
	c.checkPresent("tableCreationParameters", r.TableCreationParameters != nil)
	options := r.GetCSVOptions()
	c.checkOptionalEnum("inputFormatOptions.csv.delimiter", options.Delimiter, strings.Split(CSVDelimiters, "")...)
	if names := options.HeaderList; names != nil {
		c.checkBounds("inputFormatOptions.csv.headerList", names, "length", int64(len(names)), 1, maxCSVHeaderCount)
	}
	switch err := c.getError(); {
	case err != nil:
		return "", err
	case r.InputFormat == "ION":
		return "", item.InvalidParameterErrorf("InputFormat ION is not supported. Use DYNAMODB_JSON or CSV")
	case r.InputFormat != "CSV" && (options.Delimiter != "" || options.HeaderList != nil):
		return "", item.InvalidParameterErrorf("InputFormatOptions.Csv can be specified only when InputFormat is CSV")
	case slices.Contains(options.HeaderList, ""):
		return "", item.InvalidParameterErrorf("HeaderList has an empty name")
	case r.TableCreationParameters.StreamSpecification != nil || r.TableCreationParameters.DeletionProtectionEnabled != nil:
		return "", item.InvalidParameterErrorf("Set StreamSpecification and DeletionProtectionEnabled with UpdateTable after the import")
	}
	return account.ResolveTableName(r.TableCreationParameters.TableName)
}

// localIndexPrefix marks a local index among the global ones. No index name has a colon.
const localIndexPrefix = "local:"

// BuildCreateRequest returns the definition of the table. The SDKs have no member for an
// import's LocalSecondaryIndexes, so their callers use localIndexPrefix.
func (r *ImportTableRequest) BuildCreateRequest() *CreateTableRequest {
	request := *r.TableCreationParameters
	request.GlobalSecondaryIndexes, request.LocalSecondaryIndexes = nil, slices.Clone(request.LocalSecondaryIndexes)
	for _, index := range r.TableCreationParameters.GlobalSecondaryIndexes {
		if name, isLocal := strings.CutPrefix(index.IndexName, localIndexPrefix); isLocal {
			index.IndexName = name
			request.LocalSecondaryIndexes = append(request.LocalSecondaryIndexes, index)
		} else {
			request.GlobalSecondaryIndexes = append(request.GlobalSecondaryIndexes, index)
		}
	}
	return &request
}

// CSVDelimiters has each character that may separate the fields of a CSV file, the most usual first.
const CSVDelimiters = ",;\t|: "

// GetCSVOptions returns the options, which are zero if absent.
func (r *ImportTableRequest) GetCSVOptions() CSVOptions {
	return getOrDefault(getOrDefault(r.InputFormatOptions, InputFormatOptions{}).Csv, CSVOptions{})
}

// DescribeImportRequest is the input of DescribeImport.
type DescribeImportRequest struct {
	ImportArn string
}

// ParseImportARN returns the table name and the id in an import's ARN.
func (a Account) ParseImportARN(arn string) (tableName, id string, err error) {
	return a.parseChildARN("ImportArn", arn, "import")
}

// ResolveTable returns the name of the imported table.
func (r *DescribeImportRequest) ResolveTable(account Account) (string, error) {
	tableName, _, err := account.ParseImportARN(r.ImportArn)
	return tableName, err
}

// ImportSummary identifies an import.
type ImportSummary struct {
	ImportArn      string
	ImportStatus   string
	TableArn       string
	S3BucketSource *S3BucketSource
	InputFormat    string
	StartTime      EpochSeconds
	EndTime        EpochSeconds `json:",omitempty"`
	// TableName is for checking rights.
	TableName string `json:"-"`
}

// ImportDescription describes an import.
type ImportDescription struct {
	ImportSummary
	TableID                 string              `json:"TableId"`
	ClientToken             string              `json:",omitempty"`
	InputFormatOptions      *InputFormatOptions `json:",omitempty"`
	InputCompressionType    string
	TableCreationParameters *CreateTableRequest
	ProcessedSizeBytes      int64
	ProcessedItemCount      int64
	ImportedItemCount       int64
	ErrorCount              int64
	FailureCode             string `json:",omitempty"`
	FailureMessage          string `json:",omitempty"`
}

// ImportResponse is the output of ImportTable and DescribeImport.
type ImportResponse struct {
	ImportTableDescription ImportDescription
}

// ListImportsRequest is the input of ListImports. NextToken is the last listed import's ARN.
type ListImportsRequest struct {
	TableArn  *string
	PageSize  *int64
	NextToken string
}

// Validate returns where the page starts and what it holds.
func (r *ListImportsRequest) Validate(account Account) (position ListPosition, err error) {
	var c constraints
	c.checkOptionalNumber("pageSize", r.PageSize, 1, maxListImportsLimit)
	position.Limit = int(getOrDefault(r.PageSize, maxListImportsLimit))
	err = c.getError()
	if err == nil && r.TableArn != nil {
		position.TableName, err = account.ResolveTableName(r.TableArn)
	}
	if err == nil && r.NextToken != "" {
		_, position.ExclusiveStartID, err = account.parseChildARN("NextToken", r.NextToken, "import")
	}
	return position, err
}

// ListImportsResponse is the output of ListImports.
type ListImportsResponse struct {
	ImportSummaryList []ImportSummary
	NextToken         string `json:",omitempty"`
}
