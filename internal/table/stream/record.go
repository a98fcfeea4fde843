package stream

import (
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

var errCorruptRow = errors.New("stream: corrupt row or unknown format version")

// Record is one change as a consumer sees it.
type Record struct {
	Position Position
	// IsExpiry marks a deletion by time to live, which carries a userIdentity.
	IsExpiry bool
	// EventName is INSERT, MODIFY or REMOVE.
	EventName string
	// CreatedAtSeconds is the ApproximateCreationDateTime, in epoch seconds.
	CreatedAtSeconds int64
	SizeBytes        int
	// An image is nil if the item did not exist or the view leaves it out.
	Keys, NewImage, OldImage item.Item
}

// Page is the result of GetRecords.
type Page struct {
	StreamID uint32
	View     catalog.StreamView
	Records  []Record
	// NextShardIterator is empty at the end of a closed shard.
	NextShardIterator string
}

// AppendEventID appends the eventID of record, 32 hexadecimal digits, to dst.
func (p *Page) AppendEventID(dst []byte, record *Record) []byte {
	var id [16]byte
	binary.BigEndian.PutUint32(id[:], p.StreamID)
	copy(id[4:], record.Position[:])
	return hex.AppendEncode(dst, id[:])
}
