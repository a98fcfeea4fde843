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
// key, so the right delimiter is the one that splits those names out of it.

// separatorHint matches the first line by which a file tells Excel its delimiter.
var separatorHint = regexp.MustCompile(`^(?i)sep=.\r?\n`)

func newCSVReader(text io.Reader, delimiter rune) *csv.Reader {
	rows := csv.NewReader(text)
	rows.Comma, rows.FieldsPerRecord = delimiter, -1
	return rows
}

func (f *csvFormat) readHeader() error {
	peeked, err := f.text.Peek(bufferBytes)
	if err != nil && err != io.EOF { //nolint:errorlint // Only the bare value means the end.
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
	if header.fields == nil {
		f.detectDialect(start)
		if header, err = f.readRow(); err != nil {
			return err
		}
	}
	f.header = header.fields
	if f.columns, err = f.buildColumns(header.fields); err != nil {
		return newRecordError(f.fileName, header.line, err)
	}
	return nil
}

// detectDialect configures f.rows for the first row in start.
func (f *csvFormat) detectDialect(start string) {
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
			if err == nil && !isSpaced && f.findMissingKey(names) == "" {
				f.rows.Comma, f.rows.TrimLeadingSpace = delimiter, trimsSpace
				return
			}
		}
	}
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
