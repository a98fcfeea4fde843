package keys

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// TokenDigest identifies an idempotency token.
type TokenDigest [16]byte

// TokenShardCount is the number of values of a digest's first byte.
const TokenShardCount = 256

// TokenShardPrefix returns the prefix of the tokens whose digest starts with shard.
func TokenShardPrefix(shard uint8) []byte { return []byte{classToken, shard} }

// AppendToken appends the key of a token's record in one time bucket.
func AppendToken(dst []byte, digest TokenDigest, timeBucket uint32) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, classToken, digest[0]), timeBucket), digest[1:]...)
}

// TokenPart returns the key of one part of a result that is too large for the
// record at recordKey. It is in the record's time bucket, and expires with it.
func TokenPart(recordKey []byte, partIndex uint8) []byte {
	return append(slices.Clip(recordKey), partIndex)
}

// TokenMark returns the key whose presence means that the copy of a table with
// markID has the write of the record at recordKey. It expires with the record.
func TokenMark(recordKey []byte, markID string) []byte {
	return append(slices.Clip(recordKey), markID...)
}

// ReplaceTokenBucket returns recordKey with the time bucket of otherKey, which is a record's key too.
func ReplaceTokenBucket(recordKey, otherKey []byte) []byte {
	const bucketStart, bucketEnd = 2, 6
	replaced := slices.Clone(recordKey)
	copy(replaced[min(bucketStart, len(replaced)):], otherKey[bucketStart:bucketEnd])
	return replaced
}

// AppendTokenConflict appends a token's conflict key, which holds no data and
// names no time bucket. Half the digest suffices: a collision costs one retry.
func AppendTokenConflict(dst []byte, digest TokenDigest) []byte {
	return append(append(dst, classTokenConflict), digest[:8]...)
}

// AppendTokenResult appends the conflict key of one result of a token. It holds no
// data, and depends on the half of each digest that the token's conflict keys lack.
// The hash is cryptographic, because an equal key proves an equal request and result.
func AppendTokenResult(dst []byte, digests []TokenDigest, requestHash [16]byte, result []byte) []byte {
	hasher := sha256.New()
	hasher.Write(requestHash[:])
	hasher.Write([]byte{byte(len(digests))})
	for i := range digests {
		hasher.Write(digests[i][8:])
	}
	hasher.Write(result)
	var sum [sha256.Size]byte
	return append(append(dst, classTokenResult), hasher.Sum(sum[:0])[:len(requestHash)]...)
}

// TokensBefore returns the range of a shard's tokens in buckets below timeBucket.
func TokensBefore(shard uint8, timeBucket uint32) kv.Range {
	return kv.Range{Begin: TokenShardPrefix(shard), End: binary.BigEndian.AppendUint32(TokenShardPrefix(shard), timeBucket)}
}
