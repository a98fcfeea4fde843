// Package token makes a write take effect at most once. It does no I/O.
//
// A transaction reads Keys.Lookup. If DecodeResult finds a record, the call is
// a replay. Otherwise the transaction adds Keys.Conflict to its read and write
// sets and stores AppendRecord's value under Keys.GetRecordKey, with its other
// writes. Records are immutable and expire by whole time buckets.
//
//	record = format version, [8-byte fingerprint, for an explicit token], result
package token

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// Window is how long after a call's end a retry is guaranteed to replay.
	Window = 10 * time.Minute
	// MaxCallDuration bounds the deadline of a call that has a token.
	MaxCallDuration = 30 * time.Second
	clockRateMargin = 25 * time.Second
	// BucketSpan is the store time that one time bucket covers.
	BucketSpan = Window + kv.TransactionLifetime + MaxCallDuration + clockRateMargin
	// MaxLifetime is the store time after which no lookup finds a record.
	MaxLifetime = 2 * BucketSpan
)

const (
	formatVersion   = 1
	fingerprintSize = 8
)

var (
	// ErrMismatch means that the token was first used with a different request.
	ErrMismatch = errors.New("token: fingerprint mismatch")
	// ErrCorrupt means that a record is malformed or has an unknown version.
	ErrCorrupt = errors.New("token: corrupt record")
)

// Identity holds what a client sent to identify a call. Any field may be empty.
type Identity struct {
	// ClientToken is ClientRequestToken, or else the Idempotency-Key header.
	ClientToken string
	// InvocationID is the amz-sdk-invocation-id header.
	InvocationID string
	AccessKey    string
	// IsRetry is true if the amz-sdk-request header has an attempt above 1.
	IsRetry bool
}

// Source says where a token came from.
type Source uint8

// The token sources, in order of precedence.
const (
	SourceExplicit Source = iota
	SourceInvocation
	SourceGenerated
)

// Token identifies one call across its attempts.
type Token struct {
	Digest keys.TokenDigest
	// Fingerprint is a hash of the request's meaning.
	Fingerprint uint64
	Source      Source
}

// New returns the token of a call. An invocation id can have as few as 48 random
// bits, so its digest also covers the access key and the fingerprint.
func New(identity Identity, fingerprint uint64) Token {
	token := Token{Fingerprint: fingerprint}
	input := make([]byte, 0, 128)
	switch {
	case identity.ClientToken != "":
		input = append(append(input, byte(SourceExplicit)), identity.ClientToken...)
	case identity.InvocationID != "":
		token.Source = SourceInvocation
		input = binary.BigEndian.AppendUint64(append(input, byte(SourceInvocation)), fingerprint)
		input = binary.AppendUvarint(input, uint64(len(identity.AccessKey)))
		input = append(append(input, identity.AccessKey...), identity.InvocationID...)
	default:
		token.Source = SourceGenerated
		binary.BigEndian.PutUint64(token.Digest[:], rand.Uint64())
		binary.BigEndian.PutUint64(token.Digest[8:], rand.Uint64())
		return token
	}
	sum := sha256.Sum256(input)
	copy(token.Digest[:], sum[:])
	return token
}

// Keys holds a token's keys for one attempt.
type Keys struct {
	// Lookup holds the record's key in the current and the previous time bucket.
	Lookup [2][]byte
	// Conflict names no time bucket, so attempts in different buckets conflict.
	Conflict []byte
}

// GetRecordKey returns the key under which this attempt stores its record.
func (k *Keys) GetRecordKey() []byte { return k.Lookup[0] }

// getTimeBucket starts at 1, so that every bucket has a predecessor.
func getTimeBucket(storeTime time.Duration) uint32 { return uint32(storeTime/BucketSpan) + 1 }

// GetKeys returns the keys for an attempt whose read version has storeTime.
func (t Token) GetKeys(storeTime time.Duration) Keys {
	timeBucket := getTimeBucket(storeTime)
	buffer := keys.AppendToken(make([]byte, 0, 64), t.Digest, timeBucket)
	size := len(buffer)
	buffer = keys.AppendTokenConflict(keys.AppendToken(buffer, t.Digest, timeBucket-1), t.Digest)
	return Keys{
		Lookup:   [2][]byte{buffer[:size:size], buffer[size : 2*size : 2*size]},
		Conflict: buffer[2*size : len(buffer) : len(buffer)],
	}
}

// GetExpiredRange returns the keys of a shard that no lookup reads from storeTime on.
func GetExpiredRange(shard uint8, storeTime time.Duration) kv.Range {
	return keys.TokensBefore(shard, getTimeBucket(storeTime)-1)
}

// AppendRecord appends the stored form of result, which ends the record.
func (t Token) AppendRecord(dst, result []byte) []byte {
	dst = append(dst, formatVersion)
	if t.Source == SourceExplicit {
		dst = binary.BigEndian.AppendUint64(dst, t.Fingerprint)
	}
	return append(dst, result...)
}

// DecodeResult returns the recorded result, given the values of Keys.Lookup.
// With ErrMismatch it returns the result of the other request.
func (t Token) DecodeResult(values [][]byte) (result []byte, found bool, err error) {
	for _, value := range values {
		switch {
		case value == nil:
			continue
		case len(value) == 0 || value[0] != formatVersion:
			return nil, false, ErrCorrupt
		case t.Source != SourceExplicit:
			return value[1:], true, nil
		case len(value) < 1+fingerprintSize:
			return nil, false, ErrCorrupt
		case binary.BigEndian.Uint64(value[1:]) != t.Fingerprint:
			err = ErrMismatch
		}
		return value[1+fingerprintSize:], true, err
	}
	return nil, false, nil
}
