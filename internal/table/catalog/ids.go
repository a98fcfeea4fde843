package catalog

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const (
	// maxIDsPerTransaction exceeds the ids of a table with all its indexes and its stream.
	maxIDsPerTransaction = 32
	// A counter that was lost continues at a random id from minRandomID to maxRandomID.
	minRandomID, maxRandomID = 1 << 28, 1 << 31
	// minSkippedIDCount exceeds the ids whose allocation the start of an incarnation can have undone.
	minSkippedIDCount = 1 << 20
)

// IDAllocator issues table, index and stream ids inside one transaction.
type IDAllocator struct {
	transaction *kv.Transaction
	lastID      uint32
	// newIncarnation is the store's incarnation number if the counter is from an earlier one, or else 0.
	newIncarnation kv.Version
}

// NewIDAllocator reads the id counter. A transaction may have only one allocator.
//
// The first allocation of an incarnation skips the ids that the previous one may have issued,
// since tokens can still name them. The margin is random, as an earlier skip may be lost too.
func NewIDAllocator(ctx context.Context, transaction *kv.Transaction) (*IDAllocator, error) {
	lastID, counterError := metadata.ReadValue[uint32](ctx, transaction, keys.LastID())
	counterIncarnation, numberError := metadata.ReadValue[kv.Version](ctx, transaction, keys.IDIncarnation())
	incarnations, listError := transaction.Store.ListIncarnations(ctx, transaction.At.Version)
	allocator := &IDAllocator{transaction: transaction}
	err := cmp.Or(counterError, numberError, listError)
	if err != nil {
		return allocator, err
	}
	if lastID != nil {
		allocator.lastID = *lastID
	}
	if number := kv.GetIncarnationNumber(incarnations); number != 0 && (counterIncarnation == nil || *counterIncarnation < number) {
		allocator.newIncarnation = number
		allocator.lastID += minSkippedIDCount + rand.Uint32N(minSkippedIDCount)
	}
	allocator.lastID, err = skipUsedIDs(ctx, transaction, allocator.lastID)
	return allocator, err
}

// AllocateID returns an id that no committed transaction has been given.
func (a *IDAllocator) AllocateID() uint32 {
	a.lastID++
	_ = metadata.WriteValue(a.transaction, keys.LastID(), a.lastID) // An integer always encodes.
	if a.newIncarnation != 0 {
		_ = metadata.WriteValue(a.transaction, keys.IDIncarnation(), a.newIncarnation)
	}
	return a.lastID
}

// skipUsedIDs returns lastID, unless rows or recovery settings exist under the ids that follow it. That happens
// if the counter went back under a release that recorded no incarnation, or if two random margins nearly agree.
func skipUsedIDs(ctx context.Context, transaction *kv.Transaction, lastID uint32) (uint32, error) {
	// The reads need no conflict check, since every allocation writes the counter.
	settings, err := metadata.ReadRows(ctx, kv.NewTransaction(transaction.Store, transaction.At), kv.RangeRead{Range: kv.PrefixRange(keys.RecoverySettingPrefix(""))})
	if err != nil {
		return lastID, err
	}
	for ; ; lastID = minRandomID + rand.Uint32N(maxRandomID-minRandomID) {
		if slices.ContainsFunc(settings, func(row kv.Row) bool {
			id := keys.ParseRecoverySettingID(row.Key)
			return lastID == 0 || (lastID < id && id <= lastID+maxIDsPerTransaction)
		}) {
			continue
		}
		var reads []kv.RangeRead
		for offset := range uint32(maxIDsPerTransaction) {
			for _, prefix := range keys.ListOwnedPrefixes(lastID + 1 + offset) {
				reads = append(reads, kv.RangeRead{Range: kv.PrefixRange(prefix), RowLimit: 1})
			}
		}
		if lastID == 0 { // the descriptors may be in another range than the counter
			reads = append(reads, kv.RangeRead{Range: kv.PrefixRange(keys.TableDescriptor("")), RowLimit: 1})
		}
		results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, reads)
		if err != nil || !slices.ContainsFunc(results, func(result kv.RangeResult) bool { return len(result.Rows) > 0 }) {
			return lastID, err
		}
	}
}
