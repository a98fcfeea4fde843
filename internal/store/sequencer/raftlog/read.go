package raftlog

import (
	"fmt"
	"math"
	"sort"

	"go.etcd.io/raft/v3/raftpb"
)

// ReadEntries calls visit with each entry from firstIndex to lastIndex, until the first error. It holds one segment in memory.
// The entries must be synced, and no Write may replace them meanwhile. It fails if a snapshot has deleted one.
func (l *Log) ReadEntries(firstIndex, lastIndex uint64, visit func(*raftpb.Entry) error) error {
	for firstIndex <= lastIndex {
		entries, err := l.readSegmentEntries(firstIndex)
		if err != nil {
			return err
		}
		for _, entry := range entries[:min(uint64(len(entries)), lastIndex-firstIndex+1)] {
			if err := visit(entry); err != nil {
				return err
			}
		}
		firstIndex += uint64(len(entries))
	}
	return nil
}

// findSegment returns the segment with the last write of the entry at index, and the first index that a later segment replaces.
// The segment's frame numbers are limited to those that are needed and certainly written.
func (l *Log) findSegment(index uint64) (found segment, endIndex uint64, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].lowestIndex > index })
	if next == 0 {
		return segment{}, 0, false
	}
	found, endIndex = l.segments[next-1], math.MaxUint64
	found.firstFrame, found.lastFrame = max(found.firstFrame, l.firstFrame), min(found.lastFrame, l.lastFrame-1)
	if next < len(l.segments) {
		endIndex = l.segments[next].lowestIndex
	}
	return found, endIndex, true
}

// readSegmentEntries returns the entry at firstIndex, and its successors in the same segment.
func (l *Log) readSegmentEntries(firstIndex uint64) (entries []*raftpb.Entry, err error) {
	found, endIndex, isFound := l.findSegment(firstIndex)
	if !isFound {
		return nil, fmt.Errorf("%w: no segment in %s has entry %d", ErrCorrupt, l.directory, firstIndex)
	}
	path := l.getPath(found.number)
	frames, _, err := l.readSegment(found.number)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	nextFrame := found.firstFrame
	for _, frame := range frames {
		if frame.number != nextFrame {
			continue
		}
		nextFrame++
		update, err := frame.decodeUpdate()
		if err != nil {
			return nil, fmt.Errorf("%w: frame %d in %s: %w", ErrCorrupt, frame.number, path, err)
		}
		for _, entry := range update.Entries {
			if index := entry.GetIndex(); index < firstIndex {
				entries = nil
			} else if index-firstIndex <= uint64(len(entries)) { // otherwise it is staged
				entries = append(entries[:index-firstIndex], entry)
			}
		}
	}
	if nextFrame <= found.lastFrame {
		return nil, fmt.Errorf("%w: frame %d in %s is damaged or missing", ErrCorrupt, nextFrame, path)
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("%w: %s lacks entry %d", ErrCorrupt, path, firstIndex)
	}
	return entries[:min(uint64(len(entries)), endIndex-firstIndex)], nil
}
