package stream

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Position is a commit's versionstamp and an ordinal within that commit. It is
// the suffix of a log key, and sorts in commit order.
type Position [keys.StreamPositionSize]byte

// getPositionAfter returns the lowest position above all commits up to version.
func getPositionAfter(version kv.Version) Position {
	var position Position
	binary.BigEndian.PutUint64(position[:], uint64(version)+1)
	return position
}

// GetLastPosition returns the highest position of the commits up to version.
func GetLastPosition(version kv.Version) Position {
	var position Position
	binary.BigEndian.PutUint64(position[:], uint64(version))
	binary.BigEndian.PutUint32(position[8:], math.MaxUint32)
	return position
}

// GetKeyVersion returns the commit version in the key of a log row or a shard event.
func GetKeyVersion(key []byte) kv.Version { return getKeyPosition(key).GetVersion() }

// getKeyPosition returns the position that ends key.
func getKeyPosition(key []byte) Position {
	return Position(key[len(key)-len(Position{}):])
}

// newUnstampedPosition returns a position whose versionstamp the commit fills in.
func newUnstampedPosition(ordinal uint16) Position { return Position{}.replaceOrdinal(ordinal) }

// setStampedKey returns the write of a key that ends in an unstamped position.
func setStampedKey(key, value []byte) kv.Mutation {
	return kv.SetVersionstampedKey(key, len(key)-len(Position{}), value).WithoutConflict()
}

// getCommitStart returns the lowest position of the commit at p.
func (p Position) getCommitStart() Position { return p.replaceOrdinal(0) }

// getCommitEnd returns the highest position of the commit at p.
func (p Position) getCommitEnd() Position { return p.replaceOrdinal(math.MaxUint16) }

// getCallStart returns the position of the first change of the call that wrote the record at p.
func (p Position) getCallStart() Position {
	return p.replaceOrdinal(getCallOrdinal(binary.BigEndian.Uint16(p[kv.VersionstampSize:])))
}

func (p Position) replaceOrdinal(ordinal uint16) Position {
	binary.BigEndian.PutUint16(p[kv.VersionstampSize:], ordinal)
	return p
}

// GetVersion returns the commit version in p.
func (p Position) GetVersion() kv.Version {
	return kv.Version(binary.BigEndian.Uint64(p[:]))
}

// Compare orders positions as bytes.Compare does.
func (p Position) Compare(other Position) int { return bytes.Compare(p[:], other[:]) }

func (p Position) isBefore(other Position) bool { return p.Compare(other) < 0 }

func getEarlier(a, b Position) Position {
	if a.isBefore(b) {
		return a
	}
	return b
}

func getLater(a, b Position) Position {
	if a.isBefore(b) {
		return b
	}
	return a
}

func (p Position) getPredecessor() Position {
	for i := len(p) - 1; i >= 0; i-- {
		p[i]--
		if p[i] != math.MaxUint8 {
			break
		}
	}
	return p
}

func (p Position) getSuccessor() Position {
	for i := len(p) - 1; i >= 0; i-- {
		p[i]++
		if p[i] != 0 {
			break
		}
	}
	return p
}

// A sequence number is "1", the version in 20 digits, and the rest of the
// position in 10 digits. It sorts the same as text and as an integer.
const (
	sequenceNumberZero = "1" + "00000000000000000000" + "0000000000"
	versionDigitsEnd   = 21
)

// AppendSequenceNumber appends the protocol's decimal form of p to dst.
func (p Position) AppendSequenceNumber(dst []byte) []byte {
	dst = append(dst, sequenceNumberZero...)
	digits := dst[len(dst)-len(sequenceNumberZero):]
	putTrailingDigits(digits[:versionDigitsEnd], uint64(p.GetVersion()))
	putTrailingDigits(digits, uint64(binary.BigEndian.Uint32(p[8:])))
	return dst
}

func putTrailingDigits(digits []byte, number uint64) {
	for i := len(digits) - 1; number > 0; i, number = i-1, number/10 {
		digits[i] = '0' + byte(number%10)
	}
}

// String returns the sequence number of p.
func (p Position) String() string {
	return string(p.AppendSequenceNumber(nil))
}

// ParseSequenceNumber is the inverse of Position.String.
func ParseSequenceNumber(text string) (position Position, ok bool) {
	if len(text) != len(sequenceNumberZero) || text[0] != '1' {
		return position, false
	}
	version, versionErr := strconv.ParseUint(text[1:versionDigitsEnd], 10, 63)
	rest, restErr := strconv.ParseUint(text[versionDigitsEnd:], 10, 32)
	binary.BigEndian.PutUint64(position[:], version)
	binary.BigEndian.PutUint32(position[8:], uint32(rest))
	return position, versionErr == nil && restErr == nil
}
