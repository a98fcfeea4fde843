package eventloop

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pageBytes is the alignment of every write's memory, offset and size.
	pageBytes = 4096
	// A LogFile's buffer has at least minLogBufferBytes, and shrinks after it exceeded maxLogBufferBytes.
	minLogBufferBytes = 64 << 10
	maxLogBufferBytes = 8 << 20
)

// LogFile appends to a file in whole pages, past the page cache where the file system allows
// it. It is not safe for concurrent use, and no method may be called while a sync is in progress.
//
// Each write repeats the durable bytes of the last partial page, unchanged, and ends with zeros.
// A power loss leaves each sector with its old or its new content, so it cannot change a byte
// that an earlier sync made durable. After a failed sync, only Close may be called.
type LogFile struct {
	file vfs.File
	directMode
	// buffer is page-aligned, and holds the file's content from bufferOffset.
	buffer       []byte
	bufferOffset int64
	// finishedBytes is the size of the full pages at the start of buffer that were written.
	finishedBytes int
}

// NewLogFile takes over file, and appends after content, which must be the file's first bytes.
// It allocates disk space for reservedBytes, beyond which writes cost more. It may block.
func NewLogFile(file vfs.File, content []byte, reservedBytes int64) *LogFile {
	offset := len(content) / pageBytes * pageBytes
	f := &LogFile{file: file, directMode: enableDirectWrites(file, reservedBytes), bufferOffset: int64(offset)}
	f.Append(content[offset:])
	return f
}

// GetSize returns the offset of the next Append.
func (f *LogFile) GetSize() int64 { return f.bufferOffset + int64(len(f.buffer)) }

// Append adds data to the next sync.
func (f *LogFile) Append(data []byte) {
	f.reserveBuffer(len(data))
	f.buffer = append(f.buffer, data...)
}

// reserveBuffer drops the finished pages, and leaves capacity for byteCount more bytes.
func (f *LogFile) reserveBuffer(byteCount int) {
	unfinished := f.buffer[f.finishedBytes:]
	size := len(unfinished) + byteCount
	if size > cap(f.buffer) || cap(f.buffer) > max(maxLogBufferBytes, 4*size) {
		f.buffer = append(allocatePages(max(2*size, minLogBufferBytes)), unfinished...)
	} else if f.finishedBytes > 0 {
		f.buffer = append(f.buffer[:0], unfinished...)
	}
	f.bufferOffset, f.finishedBytes = f.bufferOffset+int64(f.finishedBytes), 0
}

// Sync makes the appended bytes durable. It blocks.
func (f *LogFile) Sync() error { return f.buildWrite().execute() }

// StartSync is Sync that returns at once. done runs on the loop or on another goroutine.
func (f *LogFile) StartSync(disk Disk, done func(error)) { disk.startWrite(f.buildWrite(), done) }

func (f *LogFile) buildWrite() pageWrite {
	f.reserveBuffer(0)
	pages := f.buffer[:roundUpToPage(len(f.buffer))]
	clear(pages[len(f.buffer):])
	f.finishedBytes = len(f.buffer) / pageBytes * pageBytes
	return pageWrite{file: f.file, directMode: f.directMode, pages: pages, offset: f.bufferOffset}
}

// Close closes the file. It may block.
func (f *LogFile) Close() error { return f.file.Close() }

func roundUpToPage(size int) int { return (size + pageBytes - 1) / pageBytes * pageBytes }

// allocatePages returns an empty slice whose capacity is whole pages with at least size bytes.
func allocatePages(size int) []byte {
	size = roundUpToPage(size)
	memory := make([]byte, size+pageBytes)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%pageBytes:][:0:size]
}
