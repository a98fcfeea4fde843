package token

import "crypto/sha256"

// RequestHash is a truncated SHA-256 of what a request means. It must be cryptographic:
// clients choose its input, and an equal value replays another call's result.
type RequestHash [16]byte

// AddPart returns the hash of the parts in h, followed by part. The zero RequestHash has no parts.
func (h RequestHash) AddPart(part []byte) RequestHash {
	var sum [sha256.Size]byte
	hasher := sha256.New()
	hasher.Write(h[:])
	hasher.Write(part)
	return RequestHash(hasher.Sum(sum[:0]))
}

// Fingerprint identifies a request in each format of the token record.
type Fingerprint struct {
	Hash RequestHash
	// Version2Hash is the XXH3 of format versions 1 and 2. It is compared with their records, and never stored.
	Version2Hash uint64
}
