package sequencer

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
)

// This file serves the entries that are only on the disk, to the voters and storage nodes that return after a long
// absence. The event loop never waits for a read: a caller gets nothing until its block is cached, and asks again.

// maxCachedBlockCount includes the blocks that are being read.
const maxCachedBlockCount = 32

// block holds the entries after start, up to the start of the next block.
type block struct {
	start   state
	entries []*raftpb.Entry
	records []storedRecord
	// isLoaded means that entries and records are set.
	isLoaded bool
	// useTick is the tick of the last use, or of the end of the read.
	useTick int
}

type blockResult struct {
	target  *block
	entries []*raftpb.Entry
	records []storedRecord
	err     error
}

type blockCache struct {
	blocks []*block
	// results has capacity for each of blocks. turnJob is scheduled after each value.
	results chan blockResult
}

// findBlock returns the last block whose start does not satisfy isAfter, or else starts to read it and returns nil.
func (r *raftMember) findBlock(isAfter func(start *state) bool) *block {
	l, c := &r.recordLog, &r.blocks
	index := sort.Search(len(l.blockStarts), func(i int) bool { return isAfter(&l.blockStarts[i].state) }) - 1
	start, lastIndex := &l.blockStarts[index].state, l.getBlockStart(index+1).Index
	if position := slices.IndexFunc(c.blocks, func(b *block) bool { return b.start.Index == start.Index }); position >= 0 {
		found := c.blocks[position]
		if !found.isLoaded {
			return nil
		}
		found.useTick = r.tickCount
		return found
	}
	if len(c.blocks) == maxCachedBlockCount {
		// A block stays for two heartbeats, after which the Raft library has asked again.
		position := slices.IndexFunc(c.blocks, func(b *block) bool { return b.isLoaded && r.tickCount-b.useTick > 2*heartbeatTicks })
		if position < 0 {
			return nil
		}
		c.blocks = slices.Delete(c.blocks, position, position+1)
	}
	target, log := &block{start: *start}, r.writer.log
	c.blocks = append(c.blocks, target)
	r.workers.Go(func() {
		c.results <- readBlock(log, target, lastIndex)
		r.turnJob.Schedule()
	})
	return nil
}

func readBlock(log *raftlog.Log, target *block, lastIndex uint64) blockResult {
	result, current := blockResult{target: target}, target.start
	result.err = log.ReadEntries(current.Index+1, lastIndex, func(entry *raftpb.Entry) error {
		applied, err := current.applyEntry(entry)
		if applied.record != nil {
			result.records = append(result.records, newStoredRecord(applied, &current))
		}
		result.entries = append(result.entries, entry)
		return err
	})
	return result
}

// collectBlocks caches the blocks that have been read, and drops those that a snapshot has replaced. A failed read is a disk error.
func (r *raftMember) collectBlocks() error {
	c := &r.blocks
	isReplaced := func(b *block) bool { return b.start.Index < r.recordLog.getBlockStart(0).Index }
	for range len(c.results) {
		result := <-c.results
		if result.err != nil && !isReplaced(result.target) {
			return fmt.Errorf("read the entries after index %d: %w", result.target.start.Index, result.err)
		}
		result.target.entries, result.target.records = result.entries, result.records
		result.target.isLoaded, result.target.useTick, r.hasUnservedSubscriber = true, r.tickCount, true
	}
	c.blocks = slices.DeleteFunc(c.blocks, func(b *block) bool { return b.isLoaded && isReplaced(b) })
	return nil
}

// findRecords returns consecutive records that include the first after version, if any, and the state before them.
// version must not precede the snapshot. The state is nil until the records have been read.
func (r *raftMember) findRecords(version kv.Version) (start *state, records []storedRecord) {
	if l := &r.recordLog; version >= l.memoryStart.Version {
		return &l.memoryStart.state, l.records
	}
	if found := r.findBlock(func(start *state) bool { return start.Version > version }); found != nil {
		return &found.start, found.records
	}
	return nil, nil
}

// raftStorage is a raftnode.Log that extends raftMember.memory back to the snapshot.
type raftStorage struct {
	*raft.MemoryStorage
	member *raftMember
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return raftpb.EnsureSnapshot(proto.CloneOf(s.member.snapshot)), nil
}

func (s raftStorage) FirstIndex() (uint64, error) {
	return s.member.recordLog.getBlockStart(0).Index + 1, nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if l := &s.member.recordLog; index < l.memoryStart.Index && index >= l.getBlockStart(0).Index {
		return l.termStarts[l.searchTerm(index)].Term, nil
	}
	return s.MemoryStorage.Term(index)
}

func (s raftStorage) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	if l := &s.member.recordLog; firstIndex > l.memoryStart.Index || firstIndex <= l.getBlockStart(0).Index {
		return s.MemoryStorage.Entries(firstIndex, endIndex, maxBytes)
	}
	found := s.member.findBlock(func(start *state) bool { return start.Index >= firstIndex })
	if found == nil {
		return nil, nil
	}
	entries, count := found.entries[firstIndex-found.start.Index-1:], 0
	for byteCount := uint64(0); count < len(entries) && firstIndex+uint64(count) < endIndex && byteCount <= maxBytes; count++ {
		byteCount += uint64(proto.Size(entries[count]))
	}
	return entries[:count:count], nil
}
