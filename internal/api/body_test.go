package api

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/uuid"
)

func TestGzipShrinksTextWithoutRepeats(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var uuids []byte
	for len(uuids) < 200_000 {
		uuids = append(uuids, uuid.Must(uuid.NewRandomFromReader(random)).String()...)
	}
	noise := make([]byte, 150_000)
	_, _ = random.Read(noise)
	encodedNoise := base64.StdEncoding.AppendEncode(nil, noise)
	var partlyRepeated []byte
	for part := range slices.Chunk(encodedNoise[:11_100], 100) {
		partlyRepeated = append(append(partlyRepeated, part...), part[:35]...)
	}
	for name, testCase := range map[string]struct {
		content []byte
		maxSize int
	}{
		"UUIDs":  {uuids, 120_000},
		"Base64": {encodedNoise, 152_000},
		// Matching leaves 60%, which is still less than Huffman coding alone.
		"partly repeated": {partlyRepeated, 10_000},
	} {
		var compressed buffer
		compressed.compressBody(testCase.content)
		if size := len(compressed.data); size > testCase.maxSize {
			t.Errorf("%s: %d bytes compress to %d, expected at most %d", name, len(testCase.content), size, testCase.maxSize)
		}
		reader, err := gzip.NewReader(bytes.NewReader(compressed.data))
		requireSuccess(t, err)
		decompressed, err := io.ReadAll(reader)
		if err != nil || !bytes.Equal(decompressed, testCase.content) {
			t.Errorf("%s: the decompressed content differs, error %v", name, err)
		}
	}
}
