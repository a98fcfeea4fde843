// Package source reads the files of an import: it lists them, checks an export against
// its manifests, and decodes DynamoDB JSON and CSV into valid items. It writes nothing.
//
// An *Error is a fault in the files, which ends the import. Any other error is the
// location's, and may pass.
package source

import "fmt"

// Format and Compression are spelled as in the protocol, and stored.
type (
	Format      string
	Compression string
)

// The formats and compressions.
const (
	FormatJSON Format = "DYNAMODB_JSON"
	FormatCSV  Format = "CSV"

	CompressionNone Compression = "NONE"
	CompressionGzip Compression = "GZIP"
	CompressionZstd Compression = "ZSTD"
)

// Options says how to decode the files.
type Options struct {
	Format      Format
	Compression Compression
	// Delimiter is one of schema.CSVDelimiters. If it is empty, the header shows which.
	Delimiter string `json:",omitempty"`
	// HeaderList names the columns of CSV files that have no header.
	HeaderList []string `json:",omitempty"`
}

// File is one file to import. It is stored in a job.
type File struct {
	Name string
	Size int64
	// MD5 and ItemCount are from an export's manifest. Both are zero without one.
	MD5       []byte `json:",omitempty"`
	ItemCount int64  `json:",omitempty"`
}

// The values of Error.Code.
const (
	CodeInvalidItem   = "ItemValidationError"
	CodeInvalidSource = "InvalidSourceError"
	CodeUnavailable   = "SourceUnavailable"
)

// Error is the FailureCode and FailureMessage of an import.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error about the source as a whole, or about a whole file.
func Errorf(format string, arguments ...any) error {
	return &Error{CodeInvalidSource, fmt.Sprintf(format, arguments...)}
}

func newRecordError(fileName string, line int, cause error) error {
	return &Error{CodeInvalidItem, fmt.Sprintf("%s, line %d: %v", fileName, line, cause)}
}
