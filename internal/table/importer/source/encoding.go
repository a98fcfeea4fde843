package source

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

const (
	utf8ByteOrderMark = "\uFEFF"
	// invalidUTF8Byte stands for invalid UTF-16, so that the record's checks refuse it with its line.
	invalidUTF8Byte = 0xff
)

// textDecoder removes a byte order mark, and converts UTF-16 that has one to UTF-8.
// The decoders of x/text would replace invalid UTF-16 by U+FFFD, which is valid text.
type textDecoder struct {
	transform.NopResetter
	hasStarted bool
	// order is nil for UTF-8.
	order binary.ByteOrder
}

func (d *textDecoder) Transform(dst, src []byte, atEOF bool) (writtenCount, readCount int, err error) {
	if !d.hasStarted {
		switch {
		case len(src) < len(utf8ByteOrderMark) && !atEOF:
			return 0, 0, transform.ErrShortSrc
		case bytes.HasPrefix(src, []byte(utf8ByteOrderMark)):
			readCount = len(utf8ByteOrderMark)
		case bytes.HasPrefix(src, []byte{0xff, 0xfe}):
			d.order, readCount = binary.LittleEndian, 2
		case bytes.HasPrefix(src, []byte{0xfe, 0xff}):
			d.order, readCount = binary.BigEndian, 2
		}
		d.hasStarted = true
	}
	if d.order == nil {
		writtenCount, _, err = transform.Nop.Transform(dst, src[readCount:], atEOF)
		return writtenCount, readCount + writtenCount, err
	}
	for readCount < len(src) {
		if len(src)-readCount < 4 && !atEOF {
			return writtenCount, readCount, transform.ErrShortSrc
		}
		if len(dst)-writtenCount < utf8.UTFMax {
			return writtenCount, readCount, transform.ErrShortDst
		}
		output, size := d.appendCharacter(dst[:writtenCount], src[readCount:])
		writtenCount, readCount = len(output), readCount+size
	}
	return writtenCount, readCount, nil
}

// appendCharacter converts the first character of encoded, and returns its size there.
func (d *textDecoder) appendCharacter(dst, encoded []byte) (output []byte, size int) {
	if len(encoded) >= 2 {
		if unit := rune(d.order.Uint16(encoded)); !utf16.IsSurrogate(unit) {
			return utf8.AppendRune(dst, unit), 2
		}
	}
	if len(encoded) >= 4 {
		if character := utf16.DecodeRune(rune(d.order.Uint16(encoded)), rune(d.order.Uint16(encoded[2:]))); character != utf8.RuneError {
			return utf8.AppendRune(dst, character), 4
		}
	}
	return append(dst, invalidUTF8Byte), min(len(encoded), 2)
}
