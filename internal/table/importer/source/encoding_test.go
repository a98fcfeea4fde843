package source

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"
)

func TestUTF16IsDecodedExactlyOrRefused(t *testing.T) {
	encode := func(text string) []uint16 { return utf16.Encode([]rune(text)) }
	validID := strings.Repeat("😀é\uFFFD", 100)
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		for _, format := range []struct {
			options        Options
			prefix, suffix string
		}{{jsonOptions, "\n" + `{"Item":{"id":{"S":"`, `"}}}` + "\n"}, {csvOptions, "id\n", "\n"}} {
			readID := func(units ...uint16) (string, error) {
				content, _ := binary.Append(nil, order, slices.Concat(encode("\uFEFF"+strings.Repeat("\n", 1900)+format.prefix), units, encode(format.suffix)))
				return readItems(t.Context(), newLocation(t, map[string]string{"file": string(content)}), "", format.options)
			}
			if actual, err := readID(encode(validID)...); err != nil || actual != `{"id":{"S":"`+validID+`"}}`+"\n" {
				t.Errorf("%v, %v: error %v, items %s", order, format.options.Format, err, actual)
			}
			for _, surrogate := range []uint16{0xd83d, 0xde00} {
				_, err := readID('a', surrogate)
				checkFailure(t, format.prefix, err, "line 1902")
			}
		}
	}
}
