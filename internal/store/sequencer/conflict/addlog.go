package conflict

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxAddSegmentBytes holds about a second of 200,000 adds per second. An add
// that needs a dropped state conflicts.
const maxAddSegmentBytes = 24 << 20

// maxAddIndexBytes has over two entries for each state of a payment's size in the two segments.
const maxAddIndexBytes = 8 << 20

// addState is a key's state after an add.
//
//	state = baseVersion (8), shapeVersion (8), shape (8), key size (4), fields size (4), key, fields
type addState struct {
	// Every write of the key after baseVersion was an add, and fields has every field that those wrote.
	// Every write after shapeVersion had shape.
	baseVersion, shapeVersion kv.Version
	shape                     uint64
	key                       []byte
	// fields is a list of writtenField in ascending order of path. No path is a prefix of another.
	fields []byte
}

const stateHeaderSize, typicalStateSize int = 32, 128

// writtenField is the last write of a field. It is at the start of the slice.
//
//	written field = version (8), is counter (1), path size (1), content size (2), path, content
//
// The content is the value of a counter (8), or a constant.
type writtenField []byte

const writtenHeaderSize int = 12

func (f writtenField) getVersion() kv.Version { return kv.Version(binary.LittleEndian.Uint64(f)) }

func (f writtenField) isCounter() bool { return f[8] != 0 }

func (f writtenField) getPath() []byte { return f[writtenHeaderSize:][:f[9]] }

func (f writtenField) getSize() int {
	return writtenHeaderSize + int(f[9]) + int(binary.LittleEndian.Uint16(f[10:]))
}

func (f writtenField) getConstant() []byte { return f[writtenHeaderSize+int(f[9]) : f.getSize()] }

func (f writtenField) getCounter() int64 {
	return int64(binary.LittleEndian.Uint64(f[writtenHeaderSize+int(f[9]):]))
}

func setFieldVersions(fields []byte, version kv.Version) {
	for ; len(fields) > 0; fields = fields[writtenField(fields).getSize():] {
		binary.LittleEndian.PutUint64(fields, uint64(version))
	}
}

func appendWrittenCounter(dst []byte, version kv.Version, path []byte, value int64) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(version)), 1, byte(len(path)), 8, 0)
	return binary.LittleEndian.AppendUint64(append(dst, path...), uint64(value))
}

func appendWrittenConstant(dst []byte, version kv.Version, path, constant []byte) []byte {
	dst = append(binary.LittleEndian.AppendUint64(dst, uint64(version)), 0, byte(len(path)), byte(len(constant)), byte(len(constant)>>8))
	return append(append(dst, path...), constant...)
}

// addLog holds the newest states in two reused segments, so an add allocates nothing.
// A transaction builds its states in place, after those that have committed.
type addLog struct {
	previous, current []byte
	// committedSize is the size of current without the pending states.
	committedSize int
	// currentOffset counts the bytes that were appended before current.
	currentOffset uint64
	// index has 1 plus the offset of each key's newest state, always with the flag. Its floor is the offset of previous.
	index   *hashIndex
	pending []pendingState
}

// pendingState is a state of the transaction being decided.
type pendingState struct {
	// hash is that of its key, and offset its place in addLog.current.
	hash   uint64
	offset int
}

// beginTransaction drops the pending states, and invalidates the results of findState.
func (l *addLog) beginTransaction() {
	l.current, l.pending = l.current[:l.committedSize], l.pending[:0]
	if l.committedSize >= maxAddSegmentBytes {
		l.index.floor = l.currentOffset
		l.currentOffset += uint64(len(l.current))
		l.previous, l.current, l.committedSize = l.current, l.previous[:0], 0
	}
}

// beginState returns current with the start of a state: a header, and data, which starts with its key.
func (l *addLog) beginState(data []byte) []byte {
	var header [stateHeaderSize]byte
	return append(append(l.current, header[:]...), data...)
}

// finishState makes a pending state of the result of beginState, which is now extended. It ignores state.fields.
func (l *addLog) finishState(extended []byte, hash uint64, state *addState) {
	offset := len(l.current)
	header := (*[stateHeaderSize]byte)(extended[offset:])
	binary.LittleEndian.PutUint64(header[0:], uint64(state.baseVersion))
	binary.LittleEndian.PutUint64(header[8:], uint64(state.shapeVersion))
	binary.LittleEndian.PutUint64(header[16:], state.shape)
	binary.LittleEndian.PutUint32(header[24:], uint32(len(state.key)))
	binary.LittleEndian.PutUint32(header[28:], uint32(len(extended)-offset-stateHeaderSize-len(state.key)))
	l.current, l.pending = extended, append(l.pending, pendingState{hash, offset})
	prefetchSpareCapacity(extended)
}

// commitStates makes the pending states the newest of their keys.
func (l *addLog) commitStates() {
	for _, state := range l.pending {
		l.index.add(state.hash, 1+l.currentOffset+uint64(state.offset), true)
	}
	l.committedSize = len(l.current)
}

// locateState returns the log from the newest committed state with hash, or nil.
func (l *addLog) locateState(hash uint64) []byte {
	position, isFound := l.index.findLast(hash, l.index.floor)
	switch {
	case !isFound:
		return nil
	case position <= l.currentOffset:
		return l.previous[position-l.index.floor-1:]
	}
	return l.current[position-l.currentOffset-1:]
}

// findState sets state to the newest committed one with hash.
func (l *addLog) findState(hash uint64, state *addState) (isFound bool) {
	data := l.locateState(hash)
	if data == nil {
		return false
	}
	header := (*[stateHeaderSize]byte)(data)
	state.baseVersion = kv.Version(binary.LittleEndian.Uint64(header[0:]))
	state.shapeVersion = kv.Version(binary.LittleEndian.Uint64(header[8:]))
	state.shape = binary.LittleEndian.Uint64(header[16:])
	state.key = data[stateHeaderSize:][:binary.LittleEndian.Uint32(header[24:])]
	state.fields = data[stateHeaderSize+len(state.key):][:binary.LittleEndian.Uint32(header[28:])]
	return true
}
