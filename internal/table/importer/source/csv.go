package source

import (
	"bufio"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// csvFormat reads CSV as DynamoDB does: a column is a string, unless it is a key of the
// table or of an index, and an empty field is an absent attribute.
type csvFormat struct {
	fileName  string
	text      *bufio.Reader
	options   Options
	keyTypes  map[string]catalog.KeyType
	tableKeys []catalog.KeyAttribute

	// The first readRecord sets the remaining fields.
	rows *csv.Reader
	// limited is the input of rows. It bounds a row with an unclosed quote.
	limited io.LimitedReader
	// header is the column names as they were written.
	header  []string
	columns []column
}

// column has no name if its header is empty, as after a trailing delimiter.
type column struct {
	name    string
	keyType catalog.KeyType
}

func collectKeyTypes(table *catalog.Table) map[string]catalog.KeyType {
	attributes, types := table.KeySchema.ListAttributes(), map[string]catalog.KeyType{}
	for _, index := range table.Indexes {
		attributes = append(attributes, index.KeySchema.ListAttributes()...)
	}
	for _, attribute := range attributes {
		types[attribute.Name] = attribute.Type
	}
	return types
}

func (f *csvFormat) readRecord() (record, error) {
	if f.rows == nil {
		if err := f.readHeader(); err != nil {
			return record{}, err
		}
	}
	for {
		next, err := f.readRow()
		if err != nil || !f.isRepeatedHeader(next.fields) {
			return next, err
		}
	}
}

// isRepeatedHeader reports whether fields, which is not empty, is the header of a
// concatenated file. That file may start with its own byte order mark.
func (f *csvFormat) isRepeatedHeader(fields []string) bool {
	return strings.TrimPrefix(fields[0], "\uFEFF") == f.header[0] && slices.Equal(fields[1:], f.header[1:])
}

// readRow returns the next row that is not blank.
func (f *csvFormat) readRow() (record, error) {
	for {
		f.limited.N = maxRecordBytes
		start := f.rows.InputOffset()
		fields, err := f.rows.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return record{}, newRecordError(f.fileName, malformed.StartLine,
				fmt.Errorf(`%w. A field with a quote must be enclosed in quotes, with its own doubled: "a ""b"""`, malformed.Err))
		} else if errors.Is(err, io.EOF) && f.limited.N == 0 { // This is the limit, not the end of the file.
			return record{}, Errorf("%s has more than %d bytes of consecutive blank lines. Remove them", f.fileName, maxRecordBytes)
		} else if err != nil {
			return record{}, err
		}
		line, _ := f.rows.FieldPos(0)
		if f.limited.N == 0 {
			return record{}, newRecordError(f.fileName, line, errRecordTooLong)
		}
		if slices.ContainsFunc(fields, isFilled) {
			return record{line: line, fields: fields, size: int(f.rows.InputOffset() - start)}, nil
		}
	}
}

func isFilled(field string) bool { return strings.TrimSpace(field) != "" }

func (f *csvFormat) decodeRecord(_ *decoders, next record) (item.Item, error) {
	attributes := make([]item.Attribute, 0, len(f.columns))
	for i := range max(len(f.columns), len(next.fields)) {
		switch isNamed := i < len(f.columns) && f.columns[i].name != ""; {
		case !isNamed && (i >= len(next.fields) || !isFilled(next.fields[i])):
		case !isNamed:
			return nil, fmt.Errorf("field %d has no column name. Enclose a field in quotes if it contains the delimiter", i+1)
		case i >= len(next.fields):
			return nil, fmt.Errorf("the row ends after %d fields, before the column %q", len(next.fields), f.columns[i].name)
		case next.fields[i] != "":
			value, err := f.columns[i].convertField(next.fields[i])
			if err != nil {
				return nil, fmt.Errorf("column %q: %w", f.columns[i].name, err)
			}
			attributes = append(attributes, item.Attribute{Name: f.columns[i].name, Value: value})
		}
	}
	return item.New(attributes...), nil
}

var errNotUTF8 = errors.New("the text is not valid UTF-8. Save the file in the UTF-8 encoding")

func (c column) convertField(field string) (item.Value, error) {
	switch {
	case !utf8.ValidString(field):
		return item.Value{}, errNotUTF8
	case c.keyType == catalog.KeyNumber:
		number, err := item.ParseNumber(strings.TrimSpace(field))
		if err != nil {
			err = fmt.Errorf("%w. It is a key of type N, so write it like -1234.5, with no grouping or unit", err)
		}
		return number, err
	case c.keyType == catalog.KeyBinary:
		data, err := base64.StdEncoding.DecodeString(strings.TrimSpace(field))
		if err != nil {
			err = fmt.Errorf("a key of type B must be in base64: %w", err)
		}
		return item.Binary(data), err
	}
	return item.String(field), nil
}
