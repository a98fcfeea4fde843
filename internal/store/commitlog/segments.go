package commitlog

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	segmentSuffix    = ".segment"
	segmentBytes     = 16 << 20
	minSpareSegments = 2
	// With less than lowSpaceBytes and less than a third of the disk free, the log
	// keeps no spare segment and seals the active one from lowSpaceSegmentBytes.
	lowSpaceBytes        = 4 << 30
	lowSpaceSegmentBytes = 1 << 20
)

// segmentSet is a directory of segments and an index of their batches. One
// goroutine calls writeBatches, trimSegments and close.
type segmentSet struct {
	fs            vfs.FS
	directory     string
	directoryFile vfs.File
	sparePaths    []string
	// active receives writes through activeFile. It is nil after opening and
	// after a failed write, so that no record follows a torn one.
	active     *segment
	activeFile vfs.File
	buffer     []byte

	mu          sync.RWMutex
	segments    []*segment
	index       map[wire.BatchID]location
	trimVersion kv.Version
}

func openSegmentSet(fs vfs.FS, directory string, logger *slog.Logger) (*segmentSet, error) {
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	s := &segmentSet{fs: fs, directory: directory, index: map[wire.BatchID]location{}}
	if s.directoryFile, err = fs.OpenDir(directory); err != nil {
		return nil, err
	}
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if !isSegment {
			continue
		}
		path := fs.PathJoin(directory, name)
		if err := s.loadSegment(path, digits, logger); err != nil {
			return nil, errors.Join(fmt.Errorf("log segment %s: %w", path, err), s.close())
		}
	}
	return s, nil
}

func (s *segmentSet) loadSegment(path, hexadecimalSalt string, logger *slog.Logger) error {
	salt, err := strconv.ParseUint(hexadecimalSalt, 16, 64)
	if err != nil {
		return fmt.Errorf("the file name is not a salt: %w", err)
	}
	opened, err := s.addSegment(path, salt)
	if err != nil {
		return err
	}
	damageOffset, err := opened.scanRecords(s.indexBatch)
	if damageOffset >= 0 {
		logger.Warn("a commit log segment is damaged or has a torn write; its intact batches are kept",
			"path", path, "offset", damageOffset, "intact_batch_count", len(opened.batchIDs))
	}
	return err
}

func (s *segmentSet) addSegment(path string, salt uint64) (*segment, error) {
	file, err := s.fs.Open(path)
	if err != nil {
		return nil, err
	}
	added := &segment{path: path, file: file, salt: salt}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, added)
	return added, nil
}

func (s *segmentSet) indexBatch(batch *wire.Batch, at location) {
	s.index[batch.ID] = at
	at.segment.batchIDs = append(at.segment.batchIDs, batch.ID)
	at.segment.maxExpiry = max(at.segment.maxExpiry, batch.Expiry)
	at.segment.size = at.offset + int64(at.size)
}

func (s *segmentSet) findBatch(id wire.BatchID) (location, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	at, isFound := s.index[id]
	return at, isFound
}

func (s *segmentSet) describeRetained() *wire.LogReport {
	s.mu.RLock()
	defer s.mu.RUnlock()
	report := &wire.LogReport{}
	for _, retained := range s.segments {
		if retained.maxExpiry > s.trimVersion {
			report.RetainedBytes += retained.size
			report.MaxExpiry = max(report.MaxExpiry, retained.maxExpiry)
		}
	}
	return report
}

// writeBatches makes appends durable with one write and one sync.
func (s *segmentSet) writeBatches(appends []pendingAppend) error {
	s.buffer = s.buffer[:0]
	if s.active == nil {
		if err := s.startSegment(); err != nil {
			return err
		}
		s.buffer = appendSegmentHeader(s.buffer, s.active.salt)
	}
	offset := s.active.size + int64(len(s.buffer))
	for i := range appends {
		s.buffer = appendRecord(s.buffer, s.active.salt, appends[i].encoded)
	}
	_, err := s.activeFile.Write(s.buffer)
	if err == nil {
		err = s.activeFile.SyncData()
	}
	if err != nil {
		s.sealSegment()
		return err
	}
	s.mu.Lock()
	for i := range appends {
		s.indexBatch(&appends[i].batch, location{s.active, offset + recordHeaderSize, len(appends[i].encoded)})
		offset = s.active.size
	}
	s.mu.Unlock()
	if offset >= segmentBytes {
		s.sealSegment()
	}
	return nil
}

func (s *segmentSet) startSegment() (err error) {
	salt := rand.Uint64()
	path := s.fs.PathJoin(s.directory, fmt.Sprintf("%016x%s", salt, segmentSuffix))
	if len(s.sparePaths) == 0 {
		s.activeFile, err = s.fs.Create(path, vfs.WriteCategoryUnspecified)
	} else {
		s.activeFile, err = s.fs.ReuseForWrite(s.sparePaths[0], path, vfs.WriteCategoryUnspecified)
		s.sparePaths = s.sparePaths[1:]
	}
	if err != nil {
		return err
	}
	started, err := s.addSegment(path, salt)
	if err == nil {
		err = s.directoryFile.Sync()
	}
	if err != nil {
		return errors.Join(err, s.activeFile.Close())
	}
	s.active = started
	return nil
}

func (s *segmentSet) sealSegment() {
	if s.active != nil {
		_ = s.activeFile.Close() // every acknowledged record is already synced
		s.active = nil
	}
}

// trimSegments recycles each segment whose batches are all either durable in
// storage or unable to be ordered.
func (s *segmentSet) trimSegments(trimVersion kv.Version) error {
	usage, err := s.fs.GetDiskUsage(s.directory)
	isSpaceLow := err == nil && usage.AvailBytes < min(usage.TotalBytes/3, lowSpaceBytes)
	if isSpaceLow && s.active != nil && s.active.size >= lowSpaceSegmentBytes {
		s.sealSegment()
	}
	var trimmed []*segment
	s.mu.Lock()
	s.trimVersion = trimVersion
	s.segments = slices.DeleteFunc(s.segments, func(candidate *segment) bool {
		if candidate == s.active || candidate.maxExpiry > trimVersion {
			return false
		}
		for _, id := range candidate.batchIDs {
			delete(s.index, id)
		}
		trimmed = append(trimmed, candidate)
		return true
	})
	s.mu.Unlock()

	for _, spare := range trimmed {
		err = errors.Join(err, spare.file.Close())
		s.sparePaths = append(s.sparePaths, spare.path)
	}
	for len(s.sparePaths) > max(minSpareSegments, len(s.segments)) || (isSpaceLow && len(s.sparePaths) > 0) {
		err = errors.Join(err, s.fs.Remove(s.sparePaths[0]))
		s.sparePaths = s.sparePaths[1:]
	}
	return err
}

func (s *segmentSet) close() error {
	s.sealSegment()
	err := s.directoryFile.Close()
	for _, open := range s.segments {
		err = errors.Join(err, open.file.Close())
	}
	return err
}
