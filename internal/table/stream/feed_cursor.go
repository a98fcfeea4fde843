package stream

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// FeedCursor is a position in the commit order of certain streams. Its text is the position's sequence
// number, "-" and the other fields in hexadecimal, so the cursors of one feed sort as text. It never expires.
type FeedCursor struct {
	// Position is the last one that the reader has passed.
	Position Position
	// IsPartial means that the rest of the call at Position has yet to be returned. Otherwise that rest is skipped.
	IsPartial bool
	scope     feedScope
	// restartMicros is the time of the last kv.Restart before Position, or 0.
	restartMicros int64
}

// feedScope identifies the streams of a feed.
type feedScope struct {
	// newestStreamID selects them: each table's newest stream whose id is at most this.
	newestStreamID uint32
	// tablesHash covers the tables' names, and streamsHash the streams' ids, labels and RestoredAt, and the incarnations.
	tablesHash, streamsHash uint32
}

// The suffix of a cursor is iteratorFormatVersion<<4 | IsPartial, the fields of feedScope, and restartMicros unless it is 0.
const (
	feedCursorSuffixSize int = 1 + 3*4
	restartTimeSize      int = 8
)

// getLastWholePosition returns the position up to which the reader has passed whole calls.
func (c FeedCursor) getLastWholePosition() Position {
	if c.IsPartial {
		return c.Position.getCallStart().getPredecessor()
	}
	return c.Position
}

// AppendText appends the text of c to dst.
func (c FeedCursor) AppendText(dst []byte) []byte {
	suffix := [feedCursorSuffixSize + restartTimeSize]byte{iteratorFormatVersion << 4}
	if c.IsPartial {
		suffix[0] |= 1
	}
	binary.BigEndian.PutUint32(suffix[1:], c.scope.newestStreamID)
	binary.BigEndian.PutUint32(suffix[5:], c.scope.tablesHash)
	binary.BigEndian.PutUint32(suffix[9:], c.scope.streamsHash)
	encoded := suffix[:feedCursorSuffixSize]
	if c.restartMicros != 0 {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(c.restartMicros))
	}
	return hex.AppendEncode(append(c.Position.AppendSequenceNumber(dst), '-'), encoded)
}

// String returns the text of c.
func (c FeedCursor) String() string { return string(c.AppendText(nil)) }

// ParseFeedCursor is the inverse of FeedCursor.String.
func ParseFeedCursor(text string) (parsed FeedCursor, isValid bool) {
	sequenceNumber, encoded, _ := strings.Cut(text, "-")
	suffix, err := hex.DecodeString(encoded)
	if len(suffix) == feedCursorSuffixSize+restartTimeSize {
		suffix, parsed.restartMicros = suffix[:feedCursorSuffixSize], int64(binary.BigEndian.Uint64(suffix[feedCursorSuffixSize:]))
	}
	if err != nil || len(suffix) != feedCursorSuffixSize || suffix[0]&^1 != iteratorFormatVersion<<4 {
		return parsed, false
	}
	parsed.Position, isValid = ParseSequenceNumber(sequenceNumber)
	parsed.IsPartial = suffix[0]&1 != 0
	parsed.scope = feedScope{
		binary.BigEndian.Uint32(suffix[1:]), binary.BigEndian.Uint32(suffix[5:]), binary.BigEndian.Uint32(suffix[9:]),
	}
	return parsed, isValid
}
