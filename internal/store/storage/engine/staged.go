package engine

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// errNoStagingSpace means that staged rows and their flush would take over two thirds of the free disk space.
var errNoStagingSpace = errors.New("the disk has too little free space for a second copy of the damaged keys")

// StagedRows holds on disk the rows that will replace a damaged span, which may exceed the memory.
// One goroutine at a time fills it, and then one calls Remove or passes it to Buffer.ExciseSpan.
// Open deletes its files.
type StagedRows struct {
	db        *DB
	files     fileList
	byteCount uint64
	isRemoved atomic.Bool
}

// NewStagedRows returns an empty StagedRows.
func (db *DB) NewStagedRows() *StagedRows { return &StagedRows{db: db} }

// AddFile takes the result of Rows.EncodeFile for span, which must follow all earlier spans.
// It verifies the checksums, and may modify content. After an error s is unchanged.
func (s *StagedRows) AddFile(span kv.Range, content []byte, transfer Transfer) error {
	if len(content) == 0 {
		return nil
	}
	byteCount := s.byteCount + uint64(len(content))
	if usage, err := s.db.disk.GetDiskUsage(s.db.config.Directory); err == nil && usage.AvailBytes < 2*byteCount {
		return errNoStagingSpace
	}
	path := s.db.newStagedPath()
	if err := s.db.receiveContent(path, content, transfer); err != nil {
		s.db.removeUnusedFiles([]string{path})
		return err
	}
	s.files, s.byteCount = append(s.files, bufferedTable{Range: span, staged: &stagedFile{s, path}}), byteCount
	return nil
}

// Remove deletes the files. Layers that hold them then answer ErrReplaced.
func (s *StagedRows) Remove() {
	s.isRemoved.Store(true)
	var paths []string
	for _, file := range s.files {
		paths = append(paths, file.staged.path)
	}
	s.db.removeUnusedFiles(paths)
}

type stagedFile struct {
	owner *StagedRows
	path  string
}

func (f *stagedFile) openReader() (*sstable.Reader, error) {
	if f.owner.db.nonblocking.isCaller() {
		return nil, errNeedsBlockingRead
	}
	reader, err := f.owner.db.openTable(f.path)
	if err != nil && f.owner.isRemoved.Load() {
		return nil, ErrReplaced
	}
	return reader, err
}
