package source

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/item"
)

// jsonFormat reads DynamoDB JSON: each line that is not blank is {"Item":{...}}.
type jsonFormat struct {
	fileName  string
	text      *bufio.Reader
	lineCount int
}

// decoders is the reusable state of decoding one batch.
type decoders struct {
	input jx.Decoder
	items item.JSONDecoder
}

var (
	errRecordTooLong = fmt.Errorf("the record has more than %d bytes", maxRecordBytes)
	errNotOneItem    = errors.New(`expected exactly one {"Item":{...}} on each line`)
)

func (f *jsonFormat) readRecord() (record, error) {
	for {
		f.lineCount++
		line, err := f.readLine()
		if err != nil {
			return record{}, err
		}
		if text := bytes.TrimSpace(line); len(text) > 0 {
			return record{line: f.lineCount, text: text, size: len(line)}, nil
		}
	}
}

// readLine returns a copy of the next line, unless it is blank. The last one need not end with a line feed.
func (f *jsonFormat) readLine() (line []byte, err error) {
	for len(line) <= maxRecordBytes {
		part, err := f.text.ReadSlice('\n')
		if line == nil && err == nil && len(bytes.TrimSpace(part)) == 0 {
			return nil, nil
		}
		line = append(line, part...)
		if err == io.EOF && len(line) > 0 {
			return line, nil
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return line, err
		}
	}
	return nil, newRecordError(f.fileName, f.lineCount, errRecordTooLong)
}

func (*jsonFormat) decodeRecord(state *decoders, next record) (decoded item.Item, err error) {
	if err := item.CheckJSON(next.text); err != nil {
		return nil, err
	}
	state.input.ResetBytes(next.text)
	err = state.input.ObjBytes(func(input *jx.Decoder, name []byte) (err error) {
		if string(name) != "Item" || decoded != nil {
			return item.SerializationErrorf("found the member %.100q", name)
		}
		decoded, err = state.items.DecodeItem(input)
		return err
	})
	err = item.TranslateJSONError(err)
	if malformed, ok := errors.AsType[*item.SerializationError](err); ok {
		return nil, fmt.Errorf("%w: %w", errNotOneItem, malformed)
	}
	if err == nil && (decoded == nil || state.input.Skip() != io.EOF) { //nolint:errorlint // A wrapped EOF is a truncated second value.
		return nil, errNotOneItem
	}
	return decoded, err
}
