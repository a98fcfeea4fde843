package token

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// A stored record is
//
//	record  = format version, [details, for an explicit token], result
//	details = request hash (16), uvarint Unix milliseconds, uvarint read version, uvarint table count, uvarint table id*
//
// Versions 1 and 2 are still read. They have Fingerprint.Version2Hash (8) for the request hash. Version 1
// has no other details, and version 2 no read version.
const (
	formatVersion    = 3
	formatVersion1   = 1
	version2HashSize = 8
)

// Origin says when and where the write behind a record happened. Only an explicit
// token's record has one, from format version 2 on.
type Origin struct {
	// Time is the wall time of the write's read version, which precedes its commit by
	// less than kv.TransactionLifetime.
	Time time.Time
	// ReadVersion is 0 in format version 2.
	ReadVersion kv.Version
	// TableIDs holds each table of the write once, with 0 for one that was not resolved.
	TableIDs []uint32
}

// AppendHeader appends the part of a record that precedes the result.
func (t *Token) AppendHeader(dst []byte, origin Origin) []byte {
	dst = append(dst, formatVersion)
	if t.Source != SourceExplicit {
		return dst
	}
	dst = append(dst, t.Fingerprint.Hash[:]...)
	dst = binary.AppendUvarint(dst, uint64(origin.Time.UnixMilli()))
	dst = binary.AppendUvarint(dst, uint64(origin.ReadVersion))
	dst = binary.AppendUvarint(dst, uint64(len(origin.TableIDs)))
	for _, tableID := range origin.TableIDs {
		dst = binary.AppendUvarint(dst, uint64(tableID))
	}
	return dst
}

// Record is a token's stored result.
type Record struct {
	Origin
	// Key is where the record was found.
	Key    []byte
	Result []byte
	// Keys has, for an explicit token, the key of each of its digests in the time bucket of Key.
	Keys [][]byte
	// PrecedesVersion3 is true for an explicit token's record of format version 1 or 2.
	PrecedesVersion3 bool
	// Copy, unless its Key is nil, stores the record under the token's other digest,
	// which has none. A replay must commit it before it answers, or a retry that
	// repeats only that digest would run again. The copy is in the original's time
	// bucket, so it does not outlive the chunks and parts that Result refers to.
	Copy kv.Mutation
}

// FindRecord returns the token's record, or nil, given the values of tokenKeys.Lookup.
// With ErrMismatch it returns the record of the other request.
func (t *Token) FindRecord(tokenKeys *Keys, values [][]byte) (*Record, error) {
	var found *Record
	var foundIndex, recordedDigests int
	for i, value := range values {
		if value == nil {
			continue
		}
		record, err := t.decodeRecord(value)
		if record != nil {
			record.Key = tokenKeys.Lookup[i]
			record.Keys = tokenKeys.Lookup[i-i%t.digestCount:][:t.digestCount]
		}
		if err != nil {
			return record, keys.LocateError(err, tokenKeys.Lookup[i])
		}
		recordedDigests |= 1 << (i % t.digestCount)
		if found == nil {
			found, foundIndex = record, i
		}
	}
	if found != nil && recordedDigests != 1<<t.digestCount-1 {
		// With two digests, the keys of one bucket are at an even index and the next.
		found.Copy = kv.Set(tokenKeys.Lookup[foundIndex^1], values[foundIndex]).WithoutConflict()
	}
	return found, nil
}

func (t *Token) decodeRecord(value []byte) (*Record, error) {
	if len(value) == 0 {
		return nil, corruption.ErrCorrupt
	}
	if value[0] < formatVersion1 || value[0] > formatVersion {
		return nil, corruption.NewVersionError(int(value[0]))
	}
	if t.Source != SourceExplicit {
		return &Record{Result: value[1:]}, nil
	}
	record, expectedHash := &Record{PrecedesVersion3: value[0] < 3}, t.Fingerprint.Hash[:]
	if record.PrecedesVersion3 {
		expectedHash = binary.BigEndian.AppendUint64(make([]byte, 0, version2HashSize), t.Fingerprint.Version2Hash)
	}
	if len(value) < 1+len(expectedHash) {
		return nil, corruption.ErrCorrupt
	}
	record.Result = value[1+len(expectedHash):]
	if value[0] != formatVersion1 && !record.consumeOrigin() {
		return nil, corruption.ErrCorrupt
	}
	if !bytes.HasPrefix(value[1:], expectedHash) {
		return record, ErrMismatch
	}
	return record, nil
}

// GuessOrigin returns the Origin of a stored value without its token. The result is exact
// for an explicit token's record. For any other value it is zero, or meaningless.
func GuessOrigin(value []byte) Origin {
	record, _ := (&Token{Source: SourceExplicit}).decodeRecord(value) // A record comes with ErrMismatch.
	if record == nil {
		return Origin{}
	}
	return record.Origin
}

// consumeOrigin moves the start of r.Result to r.Origin.
func (r *Record) consumeOrigin() (ok bool) {
	ok = true
	readNumber := func() uint64 {
		number, size := binary.Uvarint(r.Result)
		ok = ok && size > 0
		r.Result = r.Result[max(size, 0):]
		return number
	}
	r.Time = time.UnixMilli(int64(readNumber()))
	if !r.PrecedesVersion3 {
		r.ReadVersion = kv.Version(readNumber())
	}
	for count := readNumber(); count > 0 && ok; count-- {
		r.TableIDs = append(r.TableIDs, uint32(readNumber()))
	}
	return ok
}
