package token

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Layout knows whether lookups must also read the keys of earlier formats: the time buckets of
// version 1, and the digests that invocation ids had up to version 2. They must until Probe has
// found that no such record is left, so no call waits for it. It also knows the retained buckets.
type Layout struct {
	isVersion1Absent, isVersion2Absent atomic.Bool
	retention                          atomic.Pointer[loadedRetention]
}

// NewToken is New for a call that an earlier release may have recorded. That release's digest of an
// invocation id covered the access key, which an SDK resolves again for each attempt.
func (l *Layout) NewToken(identity Identity, fingerprint Fingerprint) Token {
	token := New(identity, fingerprint)
	if token.Source != SourceInvocation || l.isVersion2Absent.Load() {
		return token
	}
	token.addVersion2Digest(identity.AccessKey, identity.InvocationID)
	if identity.ListAccessKeys != nil {
		for _, accessKey := range identity.ListAccessKeys() {
			if accessKey != identity.AccessKey {
				token.addVersion2Digest(accessKey, identity.InvocationID)
			}
		}
	}
	return token
}

// GetKeys returns the keys for an attempt that reads at the given version.
func (l *Layout) GetKeys(callToken *Token, arena *keys.Arena, at kv.ReadVersion) Keys {
	numbers := appendBucketNumbers(make([]uint32, 0, maxBucketCount), at.StoreTime, !l.isVersion1Absent.Load())
	if loaded := l.retention.Load(); loaded != nil {
		numbers = loaded.appendRetainedNumbers(numbers, at)
	}
	tokenKeys := callToken.getKeysInBuckets(arena, numbers)
	tokenKeys.HasVersion2Digest = callToken.Source == SourceInvocation && !l.isVersion2Absent.Load()
	if tokenKeys.HasVersion2Digest { // Nothing writes these keys, so they need no conflict key.
		for _, number := range numbers {
			for _, digest := range callToken.version2Digests {
				tokenKeys.Lookup = append(tokenKeys.Lookup, arena.Retain(keys.AppendToken(arena.Reserve(0), digest, number)))
			}
		}
	}
	return tokenKeys
}

// getMarkerKeys returns the keys of the upgrade marker, which is the record of the zero digest. It
// expires and is restored as other records are, so it lasts as long as any that is older.
func getMarkerKeys(at kv.ReadVersion) [][]byte {
	return (&Token{digestCount: 1}).GetKeys(new(keys.Arena), at.StoreTime, false).Lookup
}

// version3DataFormat is the first value of keys.DataFormat under which records have format version 3.
const version3DataFormat = 3

// MarkUpgrade must be part of the transaction that raises keys.DataFormat from storedDataFormat.
// It stores the upgrade marker if records from before format version 3 may exist.
func MarkUpgrade(ctx context.Context, transaction *kv.Transaction, storedDataFormat byte) error {
	if storedDataFormat >= version3DataFormat {
		return nil
	}
	results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, []kv.RangeRead{{Range: keys.TokenRange(), RowLimit: 1}})
	if err == nil && len(results[0].Rows) > 0 {
		transaction.Write(kv.Set(getMarkerKeys(transaction.At)[0], []byte{formatVersion}))
	}
	return err
}

// Probe reads the Retention, and looks for records of each earlier format, unless it has found none before.
func (l *Layout) Probe(ctx context.Context, store kv.Store) error {
	at, err := store.GetReadVersion(ctx)
	if err == nil {
		err = l.reloadRetention(ctx, store, at)
	}
	if err == nil && !l.isVersion1Absent.Load() {
		err = l.probeVersion1(ctx, store, at)
	}
	if err == nil && !l.isVersion2Absent.Load() {
		err = l.probeVersion2(ctx, store, at)
	}
	return err
}

func (l *Layout) probeVersion2(ctx context.Context, store kv.Store, at kv.ReadVersion) error {
	values, err := store.Get(ctx, at.Version, append([][]byte{keys.DataFormat()}, getMarkerKeys(at)...))
	if err != nil {
		return err
	}
	isUpgraded := len(values[0]) > 0 && values[0][0] >= version3DataFormat
	l.isVersion2Absent.Store(isUpgraded && !slices.ContainsFunc(values[1:], func(marker []byte) bool { return marker != nil }))
	return nil
}

func (l *Layout) probeVersion1(ctx context.Context, store kv.Store, at kv.ReadVersion) error {
	// A call at a slightly older version may be in the previous time bucket.
	oldest := max(0, at.StoreTime-kv.TransactionLifetime)
	reads := make([]kv.RangeRead, keys.TokenShardCount)
	for shard := range reads {
		reads[shard] = kv.RangeRead{Range: GetVersion1Range(uint8(shard), oldest), RowLimit: 1}
		reads[shard].End = GetVersion1Range(uint8(shard), at.StoreTime).End
	}
	results, err := store.GetRanges(ctx, at.Version, reads)
	if err != nil {
		return err
	}
	l.isVersion1Absent.Store(!slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }))
	return nil
}
