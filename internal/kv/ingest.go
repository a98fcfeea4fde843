package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// Ingester loads sorted rows as files, which the Store keeps as they are.
//
// An ingestion is one Mutation of an ordinary commit. It equals ClearRange(span) followed by a
// Set of each row, in every respect but cost: it is atomic with the other mutations, durable,
// fenced by the read set, subject to admission control, and a write of all of span for conflicts.
// A ChangeFeed reports it as that clear and those sets. It may be committed again.
//
// It is cheap if span has no rows and no other write in the same minute. Commit one
// at a time for each span, with PriorityBackground, and many spans in parallel.
type Ingester interface {
	NewFileBuilder() FileBuilder
}

// FileBuilder compresses rows into files. It does no I/O, and is not safe for concurrent use.
// Its errors match ErrInvalidRequest, and end its use.
type FileBuilder interface {
	// AddRow copies a row. key must be above the previous key of the file.
	AddRow(key, value []byte) error
	// IsFull reports whether the file has the best size for one commit, a few megabytes of rows.
	// The next call must then be Finish.
	IsFull() bool
	// UseLargeFiles trades the latency of other commits for fewer files. It must precede the first row.
	UseLargeFiles()
	// Finish returns the mutation that replaces all rows of span by those of the file,
	// which span must contain, and starts the next file. A file may have no rows.
	Finish(span Range) (Mutation, error)
}

// Ingest returns a mutation that replaces the rows of span by those that file has there.
// Only a Store knows the format of its files: others call FileBuilder.Finish.
// Stored format: the commit log holds Value, which is uvarint(len(span.End)), span.End, file.
func Ingest(span Range, file []byte) Mutation {
	return Mutation{Kind: KindIngest, Key: span.Begin, Value: slices.Concat(binary.AppendUvarint(nil, uint64(len(span.End))), span.End, file)}
}

// IsRangeWrite reports whether m replaces all rows of m.GetSpan().
func (m Mutation) IsRangeWrite() bool { return m.Kind == KindClearRange || m.Kind == KindIngest }

// GetSpan returns the keys of a range write. They are empty if m is malformed.
func (m Mutation) GetSpan() Range {
	if m.Kind == KindIngest {
		end, _ := m.splitIngestion()
		return Range{Begin: m.Key, End: end}
	}
	return Range{Begin: m.Key, End: m.Value}
}

// ClipTo returns the effect of a range write on keys.
func (m Mutation) ClipTo(keys Range) Mutation {
	switch span := m.GetSpan().Intersect(keys); {
	case m.Kind == KindClearRange:
		return ClearRange(span)
	case bytes.Equal(span.End, m.GetSpan().End):
		return Mutation{Kind: KindIngest, Key: span.Begin, Value: m.Value}
	default:
		return Ingest(span, m.GetFile())
	}
}

// GetFile returns the file of a mutation of KindIngest.
func (m Mutation) GetFile() []byte {
	_, file := m.splitIngestion()
	return file
}

func (m Mutation) splitIngestion() (end, file []byte) {
	length, offset := binary.Uvarint(m.Value)
	if offset <= 0 || length > uint64(len(m.Value)-offset) {
		return nil, nil
	}
	return slices.Clip(m.Value[offset:][:length]), m.Value[offset:][length:]
}

// RowChecker enforces the contract of FileBuilder for its implementations. The zero value is an empty file.
type RowChecker struct{ firstKey, lastKey []byte }

// CheckRow takes the arguments of FileBuilder.AddRow.
func (c *RowChecker) CheckRow(key, value []byte) error {
	if err := Set(key, value).validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if bytes.Compare(key, c.lastKey) <= 0 {
		return fmt.Errorf("%w: the key with prefix %.6x is not above the previous key of the file", ErrInvalidRequest, key)
	}
	if c.firstKey == nil {
		c.firstKey = bytes.Clone(key)
	}
	c.lastKey = append(c.lastKey[:0], key...)
	return nil
}

// FinishFile takes the argument of FileBuilder.Finish, and resets c.
func (c *RowChecker) FinishFile(span Range) error {
	containsRows := c.firstKey == nil || (span.Contains(c.firstKey) && span.Contains(c.lastKey))
	*c = RowChecker{}
	if span.IsEmpty() || !containsRows {
		return fmt.Errorf("%w: the span between key prefixes %.6x and %.6x is empty or lacks rows of its file", ErrInvalidRequest, span.Begin, span.End)
	}
	return nil
}
