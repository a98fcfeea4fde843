package source

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/schema"
)

// This file finds a CSV file's delimiter and columns. The header must name the table's
// key, so the right delimiter is the one that splits those names out of it. A file that
// has two plausible readings is refused.

// separatorHint matches the first line by which a file tells Excel its delimiter.
var separatorHint = regexp.MustCompile(`^(?i)sep=.\r?\n`)

func newCSVReader(text io.Reader, delimiter rune) *csv.Reader {
	rows := csv.NewReader(text)
	rows.Comma, rows.FieldsPerRecord = delimiter, -1
	return rows
}

func (f *csvFormat) readHeader() error {
	peeked, err := f.text.Peek(bufferBytes)
	if err == io.EOF { //nolint:errorlint // Only the bare value means the end.
		err = nil
	} else if err != nil {
		return err
	}
	start := string(peeked)
	if hint := separatorHint.FindString(start); hint != "" {
		_, _ = f.text.Discard(len(hint) - 1) // The line feed stays, so that lines keep their numbers.
		start = start[len(hint)-1:]
	}
	f.limited.R = f.text
	f.rows = newCSVReader(&f.limited, rune(cmp.Or(f.options.Delimiter, ",")[0]))
	header := record{line: 1, fields: f.options.HeaderList}
	f.header = header.fields
	f.hasHeader = f.detectDialect(start)
	switch {
	case header.fields == nil:
		header, err = f.readRow()
	case !f.hasHeader && f.options.Delimiter == "":
		f.rows.Comma, err = f.chooseDelimiter(start)
	}
	if err != nil {
		return err
	}
	f.header = trimBlankFields(header.fields)
	f.columns, err = f.buildColumns(f.header)
	if err != nil {
		return newRecordError(f.fileName, header.line, err)
	}
	return nil
}

// detectDialect configures f.rows for the first row in start, if that is a header.
func (f *csvFormat) detectDialect(start string) (hasHeader bool) {
	for _, delimiter := range cmp.Or(f.options.Delimiter, schema.CSVDelimiters) {
		for _, trimsSpace := range []bool{false, true} {
			rows := newCSVReader(strings.NewReader(start), delimiter)
			rows.TrimLeadingSpace = trimsSpace
			names, err := rows.Read()
			for err == nil && !slices.ContainsFunc(names, isFilled) {
				names, err = rows.Read()
			}
			// In "id, name" the space is part of the delimiter, in the other rows too.
			isSpaced := len(names) > 1 && !slices.ContainsFunc(names[1:], func(name string) bool { return !strings.HasPrefix(name, " ") })
			if err == nil && !isSpaced && f.findMissingKey(names) == "" && (f.options.HeaderList == nil || f.isRepeatedHeader(names)) {
				f.rows.Comma, f.rows.TrimLeadingSpace = delimiter, trimsSpace
				return true
			}
		}
	}
	return false
}

// chooseDelimiter returns the delimiter that splits most rows of start into the columns of
// HeaderList, or else a comma. It tries no colon or space, which ordinary values contain.
func (f *csvFormat) chooseDelimiter(start string) (rune, error) {
	var fitting []rune
	for _, delimiter := range ",;\t|" {
		rows, rowCount, fittingCount := newCSVReader(strings.NewReader(start), delimiter), 0, 0
		for fields, err := rows.Read(); !errors.Is(err, io.EOF); fields, err = rows.Read() {
			rowCount++
			if err == nil && len(fields) >= len(f.header) && len(trimBlankFields(fields)) <= len(f.header) {
				fittingCount++
			}
		}
		if 2*fittingCount > rowCount {
			fitting = append(fitting, delimiter)
		}
	}
	switch {
	case len(fitting) == 0 || len(f.header) == 1:
		return ',', nil
	case len(fitting) > 1:
		return 0, Errorf("In %s, both %q and %q split the rows into the %d columns of HeaderList. Set Delimiter to the file's", f.fileName, fitting[0], fitting[1], len(f.header))
	}
	return fitting[0], nil
}

func trimBlankFields(fields []string) []string {
	for len(fields) > 0 && !isFilled(fields[len(fields)-1]) {
		fields = fields[:len(fields)-1]
	}
	return fields
}

// isSameName ignores letter case, spaces and the byte order mark of a concatenated file.
func isSameName(field, name string) bool {
	return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(field, "\uFEFF")), strings.TrimSpace(name))
}

// isRepeatedHeader reports whether fields is the header again, as in concatenated files.
// In the middle of a single column, a value in another letter case is data.
func (f *csvFormat) isRepeatedHeader(fields []string) bool {
	return slices.EqualFunc(trimBlankFields(fields), f.header, isSameName) &&
		(len(f.header) > 1 || f.mayBeOwnHeader() || strings.TrimPrefix(fields[0], "\uFEFF") == f.header[0])
}

// mayBeOwnHeader is true in the first row of a file whose columns HeaderList names.
func (f *csvFormat) mayBeOwnHeader() bool { return f.options.HeaderList != nil && f.rowCount == 1 }

// maxTitleRowCount is how far below a title the real header is looked for.
const maxTitleRowCount = 10

var errOtherHeader = errors.New("the row looks like a header, but the first row or HeaderList names other columns. " +
	"Remove any title, and keep one header. If the row is data, start the file with a header and give the same names in HeaderList")

// isOtherHeader reports whether fields, which is no repeated header, is more likely a header than an item.
func (f *csvFormat) isOtherHeader(fields []string) bool {
	isAbsent := func(name string) bool { return findColumn(fields, strings.TrimSpace(name)) < 0 }
	switch {
	case len(f.header) > 1 && !slices.ContainsFunc(f.header, isAbsent): // The columns are in another order.
		return true
	case f.mayBeOwnHeader():
		for i, name := range f.header {
			if position := findColumn(fields, name); position == i || (position >= 0 && !hasDigit(fields)) {
				return true
			}
		}
		return false
	case f.options.HeaderList != nil || f.rowCount > maxTitleRowCount || f.findMissingKey(fields) != "":
		return false
	case f.hasExactKeys(fields) != f.hasExactKeys(f.header):
		return f.hasExactKeys(fields)
	}
	return !hasDigit(fields)
}

func hasDigit(fields []string) bool { return strings.ContainsAny(strings.Join(fields, ""), digits) }

// hasExactKeys reports whether names has the table's keys in their own letter case.
func (f *csvFormat) hasExactKeys(names []string) bool {
	return !slices.ContainsFunc(f.tableKeys, func(key catalog.KeyAttribute) bool { return !slices.Contains(names, key.Name) })
}

// findColumn returns the index in names of the key attribute keyName, or -1. Letter case
// matters only if it must.
func findColumn(names []string, keyName string) int {
	if i := slices.IndexFunc(names, func(name string) bool { return strings.TrimSpace(name) == keyName }); i >= 0 {
		return i
	}
	return slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(strings.TrimSpace(name), keyName) })
}

func (f *csvFormat) findMissingKey(names []string) string {
	if i := slices.IndexFunc(f.tableKeys, func(key catalog.KeyAttribute) bool { return findColumn(names, key.Name) < 0 }); i >= 0 {
		return f.tableKeys[i].Name
	}
	return ""
}

func (f *csvFormat) buildColumns(names []string) ([]column, error) {
	if !utf8.ValidString(strings.Join(names, "")) {
		return nil, errNotUTF8
	}
	if missing := f.findMissingKey(names); missing != "" {
		return nil, fmt.Errorf("the header %.200q has no column for the key attribute %q. "+
			"The header must be the first row, unless HeaderList replaces it, and Delimiter must be the file's", strings.Join(names, string(f.rows.Comma)), missing)
	}
	columns := make([]column, len(names))
	for i, name := range names {
		name = strings.TrimSpace(name)
		columns[i] = column{name, f.keyTypes[name]}
	}
	for _, keyName := range slices.Sorted(maps.Keys(f.keyTypes)) {
		if i := findColumn(names, keyName); i >= 0 && columns[i].keyType == "" {
			columns[i] = column{keyName, f.keyTypes[keyName]}
		}
	}
	isSeen := map[string]bool{}
	for _, next := range columns {
		if next.name == "" {
			continue
		}
		if isSeen[next.name] {
			return nil, fmt.Errorf("the header has the column %.200q twice", next.name)
		}
		if len(next.name) > item.MaxNameLength {
			return nil, errors.New("a column's name is too long for an attribute")
		}
		isSeen[next.name] = true
	}
	return columns, nil
}
