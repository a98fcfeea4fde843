package bench

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// streamRecord is a decoded record. Its slices alias the response.
type streamRecord struct {
	eventName          []byte
	sequenceNumber     []byte
	oldImage, newImage image
}

func (r *streamRecord) decode(decoder *wire.Decoder) {
	*r = streamRecord{}
	for member := range decoder.Members() {
		switch string(member) {
		case "eventName":
			r.eventName = decoder.ReadString()
		case "dynamodb":
			r.decodeChange(decoder)
		default:
			decoder.SkipValue()
		}
	}
}

func (r *streamRecord) decodeChange(decoder *wire.Decoder) {
	for member := range decoder.Members() {
		switch string(member) {
		case "SequenceNumber":
			r.sequenceNumber = decoder.ReadString()
		case "OldImage":
			r.oldImage.decode(decoder)
		case "NewImage":
			r.newImage.decode(decoder)
		default:
			decoder.SkipValue()
		}
	}
}

// compareSequenceNumbers compares two decimal numbers of any length.
func compareSequenceNumbers(a, b []byte) int {
	a, b = bytes.TrimLeft(a, "0"), bytes.TrimLeft(b, "0")
	return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b))
}

// chainChecker checks that the old image of each record is the new image of the
// item's previous record. A shard shares it with those of its descendants that
// the same generator consumes. It is safe for concurrent use.
type chainChecker struct {
	table tableID
	// fromStart is false if another generator consumed an ancestor shard.
	fromStart bool

	mutex sync.Mutex
	// latestHashes omits settled payments, which never change again.
	latestHashes map[int64]uint64
}

func newChainChecker(table tableID, fromStart bool) *chainChecker {
	return &chainChecker{table: table, fromStart: fromStart, latestHashes: map[int64]uint64{}}
}

func (c *chainChecker) checkRecord(id int64, record *streamRecord) error {
	c.mutex.Lock()
	previousHash, hasPrevious := c.latestHashes[id]
	if bytes.HasPrefix(record.newImage.values[attributeStatus], []byte(statusSettled)) {
		delete(c.latestHashes, id)
	} else {
		c.latestHashes[id] = record.newImage.hash
	}
	c.mutex.Unlock()

	expectedName := "INSERT"
	if record.oldImage.exists() {
		expectedName = "MODIFY"
	}
	switch {
	case string(record.eventName) != expectedName:
		return fmt.Errorf("eventName is %q, expected %s", record.eventName, expectedName)
	case hasPrevious && record.oldImage.hash != previousHash:
		return errors.New("OldImage differs from the NewImage of the item's previous record")
	case !hasPrevious && c.table == paymentsTable && c.fromStart && record.oldImage.exists():
		return errors.New("MODIFY record does not follow the item's INSERT record")
	}
	return nil
}
