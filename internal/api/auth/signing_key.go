package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"strings"
	"sync"
	"sync/atomic"
)

// signingKey is the key that one secret yields for one date and region.
type signingKey struct {
	scope string
	macs  sync.Pool // Of hash.Hash, keyed with the signing key.
}

func deriveSigningKey(secret, scope string) *signingKey {
	key := []byte("AWS4" + secret)
	for component := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(component))
		key = mac.Sum(nil)
	}
	return &signingKey{scope: scope, macs: sync.Pool{New: func() any { return hmac.New(sha256.New, key) }}}
}

// appendMAC appends the HMAC of text to dst, which may overlap text.
func (k *signingKey) appendMAC(dst, text []byte) []byte {
	mac := k.macs.Get().(hash.Hash)
	defer k.macs.Put(mac)
	mac.Reset()
	mac.Write(text)
	return mac.Sum(dst)
}

// signingKeyCache holds the most recently derived keys of one secret: enough
// for two dates around midnight in several regions.
type signingKeyCache struct {
	slots    [8]atomic.Pointer[signingKey]
	addCount atomic.Uint32
}

func (c *signingKeyCache) find(scope string) (*signingKey, bool) {
	for index := range c.slots {
		if key := c.slots[index].Load(); key != nil && key.scope == scope {
			return key, true
		}
	}
	return nil, false
}

func (c *signingKeyCache) add(key *signingKey) {
	c.slots[(c.addCount.Add(1)-1)%uint32(len(c.slots))].Store(key)
}
