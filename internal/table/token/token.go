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
	// AccessKey serves only to find an invocation id's record of format version 1 or 2.
	AccessKey string
	// ListAccessKeys, unless nil, returns the keys that an earlier attempt may have had, for the same purpose.
	ListAccessKeys func() []string
	// IsRetry is true if the amz-sdk-request header has an attempt above 1.
	IsRetry bool
	// RequestTime is the X-Amz-Date header: the client's clock when it sent this attempt.
	RequestTime time.Time
	// IsUndated is true for a client's request with no RequestTime. A call that the node itself makes has neither.
	IsUndated bool
	// IsInBatch is true for a statement of BatchExecuteStatement, and BatchIndex is its
	// index. The first has the call's IdempotencyKey, and each other a name that no call has.
	IsInBatch  bool
	BatchIndex uint8
	// IsReadOnly is true if the client may write none of the call's tables. The other fields are then ignored.
	IsReadOnly bool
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
	// SourceReadOnly is a generated token that gets no record. Its call changes no item, so it can run again.
	SourceReadOnly Source = 4
)

// Stored format: batchNamespace starts the digest input of a batch's later statements, in place of a Source.
const batchNamespace = 3

// Token identifies one call across its attempts.
type Token struct {
	// digests[:digestCount] name the call. Only an explicit token can have two.
	digests     [maxDigestCount]keys.TokenDigest
	digestCount int
	// version2Digests holds an invocation id's digest in format versions 1 and 2, for each access
	// key that an attempt may have had. Only Layout.NewToken sets them, and they are only read.
	version2Digests []keys.TokenDigest
	Fingerprint     Fingerprint
	Source          Source

	requestTime time.Time
	isUndated   bool
	// deadline is the last store time at which an attempt may read, or 0 before Admit.
	deadline time.Duration
}

const maxDigestCount = 2

// New returns the token of a call. An invocation id can have as few as 48 random
// bits, so its digest also covers the fingerprint. It omits the access key, which an SDK
// resolves again for each attempt.
func New(identity Identity, fingerprint Fingerprint) Token {
	token := Token{Fingerprint: fingerprint, requestTime: identity.RequestTime, isUndated: identity.IsUndated}
	var scratch [128]byte
	switch {
	case identity.IsReadOnly:
		token.Source = SourceReadOnly
		token.addRandomDigest()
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
		prefix := append(scratch[:0], byte(SourceInvocation))
		token.addDigest(append(append(prefix, fingerprint.Hash[:]...), identity.InvocationID...))
	default:
		token.Source = SourceGenerated
		token.addRandomDigest()
	}
	return token
}

func (t *Token) addVersion2Digest(accessKey, invocationID string) {
	var scratch [128]byte
	input := binary.BigEndian.AppendUint64(append(scratch[:0], byte(SourceInvocation)), t.Fingerprint.Version2Hash)
	input = append(binary.AppendUvarint(input, uint64(len(accessKey))), accessKey...)
	t.version2Digests = append(t.version2Digests, computeDigest(append(input, invocationID...)))
}

func computeDigest(input []byte) keys.TokenDigest {
	sum := sha256.Sum256(input)
	return keys.TokenDigest(sum[:])
}

func (t *Token) addDigest(input []byte) {
	t.digests[t.digestCount] = computeDigest(input)
	t.digestCount++
}

func (t *Token) addRandomDigest() {
	binary.BigEndian.PutUint64(t.digests[t.digestCount][:], rand.Uint64())
	binary.BigEndian.PutUint64(t.digests[t.digestCount][8:], rand.Uint64())
	t.digestCount++
}

// GetDigests returns the one or two names of the call.
func (t *Token) GetDigests() []keys.TokenDigest { return t.digests[:t.digestCount] }

// A token travels between API nodes as
//
//	source, digest count, version 2 hash (8), deadline (8), request hash (16), version 2 digest count (4),
//	digest (16)*, version 2 digest (16)*
const forwardedHeaderSize = 38

// AppendForwarded appends an admitted token for Decode on another node.
func (t *Token) AppendForwarded(dst []byte) []byte {
	dst = append(dst, byte(t.Source), byte(t.digestCount))
	dst = binary.BigEndian.AppendUint64(dst, t.Fingerprint.Version2Hash)
	dst = binary.BigEndian.AppendUint64(dst, uint64(t.deadline))
	dst = binary.BigEndian.AppendUint32(append(dst, t.Fingerprint.Hash[:]...), uint32(len(t.version2Digests)))
	for i := range t.digestCount {
		dst = append(dst, t.digests[i][:]...)
	}
	for _, digest := range t.version2Digests {
		dst = append(dst, digest[:]...)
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
		Fingerprint: Fingerprint{Hash: RequestHash(message[18:]), Version2Hash: binary.BigEndian.Uint64(message[2:])},
		deadline:    time.Duration(binary.BigEndian.Uint64(message[10:])),
	}
	rest = message[forwardedHeaderSize:]
	version2Count := int(binary.BigEndian.Uint32(message[34:]))
	if token.deadline <= 0 || token.digestCount == 0 || token.digestCount > maxDigestCount || len(rest) < (token.digestCount+version2Count)*len(keys.TokenDigest{}) {
		return Token{}, nil, false
	}
	for i := range token.digestCount {
		rest = rest[copy(token.digests[i][:], rest):]
	}
	token.version2Digests = make([]keys.TokenDigest, version2Count)
	for i := range token.version2Digests {
		rest = rest[copy(token.version2Digests[i][:], rest):]
	}
	return token, rest, true
}
