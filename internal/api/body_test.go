package api

import (
	"math/rand/v2"
	"testing"

	"github.com/google/uuid"
)

func TestGzipShrinksTextWithoutRepeats(t *testing.T) {
	var content []byte
	for random := rand.NewChaCha8([32]byte{}); len(content) < 200_000; {
		content = append(content, uuid.Must(uuid.NewRandomFromReader(random)).String()...)
	}
	var compressed buffer
	compressed.compressBody(content)
	if size := len(compressed.data); size > 120_000 {
		t.Errorf("200 kB of UUIDs compress to %d bytes, expected at most 120,000", size)
	}
}
