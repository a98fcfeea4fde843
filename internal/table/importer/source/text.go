package source

import (
	"bufio"
	"bytes"
	"context"
	"io"

	"golang.org/x/text/transform"

	"github.com/beacon-ledger/lamina/internal/admission"
)

// newTextReader returns content as UTF-8 in which every line ends with a line feed.
func newTextReader(ctx context.Context, content io.Reader, format Format) *bufio.Reader {
	decoded := transform.NewReader(content, &textDecoder{})
	return bufio.NewReaderSize(&pacedReader{ctx: ctx, text: transform.NewReader(decoded, &lineEndingConverter{hasQuotes: format == FormatCSV})}, bufferBytes)
}

// lineEndingConverter turns CR LF, and CR alone, into LF, except in the quoted fields of CSV.
// There it doubles the CR of CR LF, because encoding/csv removes one.
type lineEndingConverter struct {
	transform.NopResetter
	hasQuotes                       bool
	isQuoted, followsCarriageReturn bool
}

func (c *lineEndingConverter) Transform(dst, src []byte, _ bool) (writtenCount, readCount int, err error) {
	// Only the first byte can grow without a byte before it that does not.
	if maxLength := (len(dst) - 1) * 2 / 3; len(src) > maxLength {
		src, err = src[:maxLength], transform.ErrShortDst
	}
	if !c.followsCarriageReturn && bytes.IndexByte(src, '\r') < 0 {
		c.isQuoted = c.isQuoted != (c.hasQuotes && bytes.Count(src, []byte{'"'})%2 == 1)
		return copy(dst, src), len(src), err
	}
	output := dst[:0]
	for _, character := range src {
		switch endsPair := character == '\n' && c.followsCarriageReturn; {
		case endsPair && c.isQuoted:
			output = append(output, '\r', '\n')
		case endsPair:
		case character == '\r' && !c.isQuoted:
			output = append(output, '\n')
		default:
			output = append(output, character)
		}
		c.isQuoted, c.followsCarriageReturn = c.isQuoted != (c.hasQuotes && character == '"'), character == '\r'
	}
	return len(output), len(src), err
}

// pacedReader yields to the node's calls, and ends with ctx. It charges for all text, since
// a small compressed file can hold any number of lines that give no record.
type pacedReader struct {
	ctx         context.Context
	text        io.Reader
	unpacedCost int
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if r.unpacedCost >= batchBytes {
		if err := admission.PaceLoad(r.ctx, r.unpacedCost); err != nil {
			return 0, err
		}
		r.unpacedCost = 0
	}
	length, err := r.text.Read(buffer)
	r.unpacedCost += length*admission.RequestByteCost + bytes.Count(buffer[:length], []byte{'\n'})*admission.RowReadCost
	return length, err
}
