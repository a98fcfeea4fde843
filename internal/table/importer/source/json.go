package source

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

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

// These match the start of a file that is one JSON document with all items.
var (
	scanOutputStart = regexp.MustCompile(`^\s*\{\s*"(Items|Count|ScannedCount)"\s*:`)
	arrayStart      = regexp.MustCompile(`^\s*\[`)
)

// checkLayout names the usual layouts that do not have one item on each line.
func (f *jsonFormat) checkLayout() error {
	start, err := f.text.Peek(bufferBytes)
	var layout, filter string
	switch {
	case err != nil && err != io.EOF:
		return err
	case scanOutputStart.Match(start):
		layout, filter = "the output of a Scan or Query", "{Item: .Items[]}"
	case arrayStart.Match(start):
		layout, filter = "a JSON array", ".[] | {Item: (.Item // .)}"
	default:
		return nil
	}
	return newRecordError(f.fileName, 1,
		fmt.Errorf("the file is %s; %w. Convert it with `jq -c '%s'`", layout, errNotOneItem, filter))
}

func (f *jsonFormat) readRecord() (record, error) {
	if f.lineCount == 0 {
		if err := f.checkLayout(); err != nil {
			return record{}, err
		}
	}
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
	invalidName := ""
	err = state.input.ObjBytes(func(input *jx.Decoder, name []byte) (err error) {
		if string(name) != "Item" || decoded != nil {
			return item.SerializationErrorf("found the member %.100q", name)
		}
		decoded, err = state.items.DecodeItem(input)
		invalidName = state.items.GetInvalidName()
		return err
	})
	if err != nil {
		return nil, describeDecodingError(next.text, invalidName, item.TranslateJSONError(err))
	}
	if decoded == nil || state.input.Skip() != io.EOF { //nolint:errorlint // A wrapped EOF is a truncated second value.
		return nil, errNotOneItem
	}
	return decoded, nil
}

// describeDecodingError adds the likely cause to the error of line, which is not blank.
// attributeName is empty unless err is in that attribute's value.
func describeDecodingError(line []byte, attributeName string, err error) error {
	_, isMalformed := errors.AsType[*item.SerializationError](err)
	switch {
	case bytes.ContainsAny(line[len(line)-1:], "{[,"):
		return fmt.Errorf("the JSON is indented, or the line is incomplete; %w. Join the lines with `jq -c .`", errNotOneItem)
	case isMalformed && (attributeName == "" || !jx.Valid(line)):
		return fmt.Errorf("%w: %w", errNotOneItem, err)
	case isMalformed:
		return fmt.Errorf(`attribute %.100q: %w. Write values like {"S":"a"} and {"N":"1"}`, attributeName, err)
	case attributeName != "":
		return fmt.Errorf("attribute %.100q: %w", attributeName, err)
	}
	return err
}
