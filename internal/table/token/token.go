// Package token makes a write take effect at most once.
//
// Each attempt of a call takes a read version and passes it to Token.Admit. It then
// reads Keys.Lookup. If Token.FindRecord finds a record, the call is a replay.
// Otherwise the attempt adds Keys.Conflicts to its read and write sets, and stores a
// record with its other writes. Records are immutable, and expire by whole time buckets.
//
// lifetime.go shows that a record outlives every attempt that could repeat its write.
package token

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
)

// ErrMismatch means that the token was first used with a different request.
var ErrMismatch = errors.New("token: fingerprint mismatch")

// Identity holds what a client sent to identify a call. Any field may be empty.
type Identity struct {
	// ClientToken is the ClientRequestToken parameter, and IdempotencyKey the
	// Idempotency-Key header. They share one namespace, and each protects the call.
	ClientToken, IdempotencyKey string
	// InvocationID is the amz-sdk-invocation-id header.
	InvocationID string
	AccessKey    string
	// IsRetry is true if the amz-sdk-request header has an attempt above 1.
	IsRetry bool
	// RequestTime is the X-Amz-Date header: the client's clock when it sent this attempt.
	RequestTime time.Time
	// IsInBatch is true for a statement of BatchExecuteStatement, and BatchIndex is its
	// index. The first has the call's IdempotencyKey, and each other a name that no call has.
	IsInBatch  bool
	BatchIndex uint8
}

// IsExplicit reports whether the application named the call.
func (i *Identity) IsExplicit() bool { return i.ClientToken != "" || i.IdempotencyKey != "" }

// Source says where a token came from.
type Source uint8

// The token sources, in order of precedence. The values are part of stored digests.
const (
	SourceExplicit   Source = 0
	SourceInvocation Source = 1
	SourceGenerated  Source = 2
)

// Stored format: batchNamespace starts the digest input of a batch's later statements, in place of a Source.
const batchNamespace = 3

// Token identifies one call across its attempts.
type Token struct {
	// digests[:digestCount] name the call. Only an explicit token can have two.
	digests     [maxDigestCount]keys.TokenDigest
	digestCount int
	// Fingerprint is a hash of the request's meaning.
	Fingerprint uint64
	Source      Source
	// alternateFingerprint, unless 0, also matches a record from before format version 3; see UseStatementFingerprint.
	alternateFingerprint uint64

	requestTime time.Time
	// deadline is the last store time at which an attempt may read, or 0 before Admit.
	deadline time.Duration
}

const maxDigestCount = 2

// New returns the token of a call. An invocation id can have as few as 48 random
// bits, so its digest also covers the access key and the fingerprint.
func New(identity Identity, fingerprint uint64) Token {
	token := Token{Fingerprint: fingerprint, requestTime: identity.RequestTime}
	var scratch [128]byte
	switch {
	case identity.IdempotencyKey != "" && identity.BatchIndex > 0:
		token.addDigest(append(append(scratch[:0], batchNamespace, identity.BatchIndex), identity.IdempotencyKey...))
	case identity.IsExplicit():
		prefix := append(scratch[:0], byte(SourceExplicit))
		if identity.ClientToken != "" {
			token.addDigest(append(prefix, identity.ClientToken...))
		}
		if identity.IdempotencyKey != "" && identity.IdempotencyKey != identity.ClientToken {
			token.addDigest(append(prefix, identity.IdempotencyKey...))
		}
	case identity.InvocationID != "":
		token.Source = SourceInvocation
		input := binary.BigEndian.AppendUint64(append(scratch[:0], byte(SourceInvocation)), fingerprint)
		input = binary.AppendUvarint(input, uint64(len(identity.AccessKey)))
		token.addDigest(append(append(input, identity.AccessKey...), identity.InvocationID...))
	default:
		token.Source = SourceGenerated
		token.digestCount = 1
		binary.BigEndian.PutUint64(token.digests[0][:], rand.Uint64())
		binary.BigEndian.PutUint64(token.digests[0][8:], rand.Uint64())
	}
	return token
}

// UseStatementFingerprint makes an explicit token record the hash of PartiQL statements,
// which a retry can compute after their tables are gone. Before format version 3, a
// record has that of their actions, which therefore still matches.
func (t *Token) UseStatementFingerprint(fingerprint uint64) {
	if fingerprint != 0 && t.Source == SourceExplicit {
		t.Fingerprint, t.alternateFingerprint = fingerprint, t.Fingerprint
	}
}

func (t *Token) addDigest(input []byte) {
	sum := sha256.Sum256(input)
	copy(t.digests[t.digestCount][:], sum[:])
	t.digestCount++
}

// GetDigests returns the one or two names of the call.
func (t *Token) GetDigests() []keys.TokenDigest { return t.digests[:t.digestCount] }

// A token travels between API nodes as
//
//	source, digest count, fingerprint (8), deadline (8), digest (16)*
const forwardedHeaderSize = 18

// AppendForwarded appends an admitted token for Decode on another node.
func (t *Token) AppendForwarded(dst []byte) []byte {
	dst = append(dst, byte(t.Source), byte(t.digestCount))
	dst = binary.BigEndian.AppendUint64(dst, t.Fingerprint)
	dst = binary.BigEndian.AppendUint64(dst, uint64(t.deadline))
	for i := range t.digestCount {
		dst = append(dst, t.digests[i][:]...)
	}
	return dst
}

// DecodeForwarded parses what AppendForwarded appended. ok is false if message is
// malformed, or if the token was not admitted.
func DecodeForwarded(message []byte) (token Token, rest []byte, ok bool) {
	if len(message) < forwardedHeaderSize {
		return token, nil, false
	}
	token = Token{
		Source:      Source(message[0]),
		digestCount: int(message[1]),
		Fingerprint: binary.BigEndian.Uint64(message[2:]),
		deadline:    time.Duration(binary.BigEndian.Uint64(message[10:])),
	}
	rest = message[forwardedHeaderSize:]
	if token.deadline <= 0 || token.digestCount == 0 || token.digestCount > maxDigestCount || len(rest) < token.digestCount*len(keys.TokenDigest{}) {
		return Token{}, nil, false
	}
	for i := range token.digestCount {
		rest = rest[copy(token.digests[i][:], rest):]
	}
	return token, rest, true
}
