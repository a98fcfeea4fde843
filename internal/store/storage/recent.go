package storage

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	slotsPerSet     = 4
	ringBytesPerSet = 384
	// A ring entry is a kind byte, a 16-bit key length, a 16-bit value length, the key and the value.
	entryHeaderSize = 5
	maxEntrySize    = 4 << 10
)

// writeSlot describes the last write of any key with keyHash.
type writeSlot struct {
	keyHash uint64
	version kv.Version
	// offset is recentWrites.endOffset before the entry was added, or 0 if it was too large.
	offset uint64
}

// keyLocation says where a point read finds its answer.
type keyLocation uint8

const (
	inSnapshot keyLocation = iota
	// inFlushedData means that the key has not changed since a flush before the read's version.
	inFlushedData
	// inResponse means that the result has been appended.
	inResponse
)

// recentWrites is a fixed-size hash index that keeps point reads out of Pebble's
// memtables, where a search costs dozens of cache misses. It returns a recently
// written value, or proves that a key has not changed since the last flush. An
// eviction or a hash collision only sends the read to its snapshot. It is safe
// for concurrent use.
type recentWrites struct {
	// isRead marks the classes (first key bytes) that point reads have asked for.
	// Others, such as append-only records, are not worth indexing.
	isRead [256]atomic.Bool
	// flushedVersion is at most the version of Pebble's flushed data.
	flushedVersion atomic.Uint64

	mu   sync.RWMutex
	sets [][slotsPerSet]writeSlot
	ring []byte
	// endOffset counts the bytes ever added to ring, from 2*len(ring).
	endOffset uint64
	// classVersions and prefixVersions bound the versions of the writes that sets
	// does not record: by class, and for range clears by a hash of two key bytes.
	classVersions  [256]kv.Version
	prefixVersions [4093]kv.Version
}

func newRecentWrites(ringBytes int64) *recentWrites {
	return &recentWrites{sets: make([][slotsPerSet]writeSlot, ringBytes/ringBytesPerSet), ring: make([]byte, ringBytes), endOffset: 2 * uint64(ringBytes)}
}

// getPrefix returns the first two bytes of key, padded with zeros.
func getPrefix(key []byte) int {
	var padded [2]byte
	copy(padded[:], key)
	return int(binary.BigEndian.Uint16(padded[:]))
}

// findSlot returns the slot with the hash of key, or else the oldest of its set.
// Only the oldest is ever replaced, so either version bounds the key's last write.
func (r *recentWrites) findSlot(key []byte) (slot *writeSlot, keyHash uint64) {
	keyHash = xxh3.Hash(key)
	set := &r.sets[keyHash%uint64(len(r.sets))]
	slot = &set[0]
	for i := range set {
		if set[i].keyHash == keyHash {
			return &set[i], keyHash
		}
		if set[i].version < slot.version {
			slot = &set[i]
		}
	}
	return slot, keyHash
}

// recordMutations must run before mutations reach Pebble. version is the first
// that shows them, and never decreases.
func (r *recentWrites) recordMutations(mutations []kv.Mutation, version kv.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range mutations {
		mutation := &mutations[i]
		switch prefix := getPrefix(mutation.Key); {
		case mutation.Kind == kv.KindClearRange:
			for last := min(getPrefix(mutation.Value), prefix+len(r.prefixVersions)); prefix <= last; prefix++ {
				r.prefixVersions[prefix%len(r.prefixVersions)] = version
			}
		case r.isRead[prefix>>8].Load():
			slot, keyHash := r.findSlot(mutation.Key)
			*slot = writeSlot{keyHash, version, r.appendEntry(mutation)}
		default:
			r.classVersions[prefix>>8] = version
		}
	}
}

func (r *recentWrites) appendEntry(mutation *kv.Mutation) (offset uint64) {
	size, ringSize := uint64(entryHeaderSize+len(mutation.Key)+len(mutation.Value)), uint64(len(r.ring))
	if size > maxEntrySize {
		return 0
	}
	if remaining := ringSize - r.endOffset%ringSize; remaining < size {
		r.endOffset += remaining
	}
	entry := r.ring[r.endOffset%ringSize:]
	entry[0] = byte(mutation.Kind)
	binary.LittleEndian.PutUint16(entry[1:], uint16(len(mutation.Key)))
	binary.LittleEndian.PutUint16(entry[3:], uint16(len(mutation.Value)))
	keyEnd := entryHeaderSize + copy(entry[entryHeaderSize:], mutation.Key)
	copy(entry[keyEnd:], mutation.Value)
	r.endOffset += size
	return r.endOffset - size
}

// lookUpKey locates key at version, which must be applied. The caller's view of
// the flushed data must precede this call and include flushedVersion.
func (r *recentWrites) lookUpKey(response, key []byte, version, flushedVersion kv.Version) ([]byte, keyLocation) {
	prefix := getPrefix(key)
	if isRead := &r.isRead[prefix>>8]; !isRead.Load() {
		isRead.Store(true)
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	slot, _ := r.findSlot(key)
	unrecordedVersion := max(r.classVersions[prefix>>8], r.prefixVersions[prefix%len(r.prefixVersions)])
	lastWriteVersion := max(slot.version, unrecordedVersion)
	if lastWriteVersion > version {
		return response, inSnapshot
	}
	if slot.version > unrecordedVersion && slot.offset+uint64(len(r.ring)) >= r.endOffset {
		entry := r.ring[slot.offset%uint64(len(r.ring)):]
		keyEnd := entryHeaderSize + int(binary.LittleEndian.Uint16(entry[1:]))
		switch {
		case !bytes.Equal(entry[entryHeaderSize:keyEnd], key):
		case kv.MutationKind(entry[0]) == kv.KindClear:
			return wire.AppendReadStatus(response, wire.ReadAbsent), inResponse
		default:
			return wire.AppendReadValue(response, entry[keyEnd:][:binary.LittleEndian.Uint16(entry[3:])]), inResponse
		}
	}
	if lastWriteVersion <= flushedVersion {
		return response, inFlushedData
	}
	return response, inSnapshot
}
