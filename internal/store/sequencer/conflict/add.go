package conflict

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// maxAddSegmentBytes holds about a second of 150,000 adds per second. An add
// that needs a dropped state conflicts.
const maxAddSegmentBytes = 16 << 20

// addLookback is the least history that an add searches for its key's last write.
// Another add of that key may conflict needlessly if its read version is older.
const addLookback = 100 * time.Millisecond

// addState is a key's state after an add. Every write of the key after
// baseVersion was an add of the same shape.
type addState struct {
	baseVersion kv.Version
	// counters has 8 bytes per counter.
	key, shape, counters, constants []byte
}

// addReference is 1 plus the offset of a state in an addLog, or 0 for none.
type addReference uint64

// addLog holds the newest states in two reused segments, so an add allocates nothing.
type addLog struct {
	previous, current []byte
	currentOffset     addReference
}

func (l *addLog) appendState(state *addState) addReference {
	if len(l.current) >= maxAddSegmentBytes {
		l.currentOffset += addReference(len(l.current))
		l.previous, l.current = l.current, l.previous[:0]
	}
	reference := 1 + l.currentOffset + addReference(len(l.current))
	l.current = binary.LittleEndian.AppendUint64(l.current, uint64(state.baseVersion))
	for _, field := range [...][]byte{state.key, state.shape, state.counters, state.constants} {
		l.current = append(binary.AppendUvarint(l.current, uint64(len(field))), field...)
	}
	return reference
}

// findState returns a state that is valid until the next appendState.
func (l *addLog) findState(reference addReference) (state addState, isFound bool) {
	segment, offset := l.current, l.currentOffset
	if reference <= offset {
		segment, offset = l.previous, offset-addReference(len(l.previous))
	}
	if reference <= offset {
		return state, false
	}
	data := segment[reference-offset-1:]
	state.baseVersion, data = kv.Version(binary.LittleEndian.Uint64(data)), data[8:]
	var fields [4][]byte
	for i := range fields {
		length, size := binary.Uvarint(data)
		fields[i], data = data[size:size+int(length)], data[size+int(length):]
	}
	state.key, state.shape, state.counters, state.constants = fields[0], fields[1], fields[2], fields[3]
	return state, true
}

// pendingAdds holds the effects of the transaction being decided.
type pendingAdds struct {
	states      []addState
	corrections []wire.Correction
	// counterBytes backs the counters of states.
	counterBytes []byte
}

func (p *pendingAdds) reset() {
	p.states, p.corrections, p.counterBytes = p.states[:0], p.corrections[:0], p.counterBytes[:0]
}

// checkAdd reports whether the read of key by transaction.Adds[index] is valid
// against the point writes, of which last is the newest, and extends t.pending.
func (t *Table) checkAdd(transaction *wire.Transaction, index int, key []byte, last slot) bool {
	add, pending := &transaction.Adds[index], &t.pending
	state, isKnown := t.adds.findState(last.add)
	if !isKnown || !bytes.Equal(state.key, key) || !bytes.Equal(state.shape, add.Shape) || len(state.counters) != 8*len(add.Counters) {
		state = addState{baseVersion: last.version}
	}
	if state.baseVersion > transaction.ReadVersion {
		return false
	}
	isWritten := last.version > transaction.ReadVersion
	offsets := make([]int64, 0, 8)
	counterOffset := len(pending.counterBytes)
	for i, counter := range add.Counters {
		value := counter.Value
		if isWritten {
			value = int64(binary.LittleEndian.Uint64(state.counters[8*i:]))
		}
		if value < counter.Min || value > counter.Max {
			return false
		}
		offsets = append(offsets, value-counter.Value)
		pending.counterBytes = binary.LittleEndian.AppendUint64(pending.counterBytes, uint64(value+counter.Delta))
	}
	if !add.IsWrite() {
		return true
	}
	pending.states = append(pending.states, addState{state.baseVersion, key, add.Shape, pending.counterBytes[counterOffset:], add.Constants})
	if isWritten {
		suffix := make([]byte, 0, binary.MaxVarintLen64*len(offsets)+len(state.constants))
		pending.corrections = append(pending.corrections, wire.Correction{AddNumber: uint8(index + 1), Suffix: kv.AppendCorrection(suffix, offsets, state.constants)})
	}
	return true
}

// recordAdds must follow recordWrites, which detaches each written key from its state.
func (t *Table) recordAdds(version kv.Version) {
	for i := range t.pending.states {
		state := &t.pending.states[i]
		t.points.add(slot{maphash.Bytes(t.seed, state.key), version, t.adds.appendState(state)})
	}
}

// AppendCorrections appends the corrections of the transaction that Decide has
// just committed, which is at position in its batch.
func (t *Table) AppendCorrections(corrections []wire.Correction, position int) []wire.Correction {
	for _, correction := range t.pending.corrections {
		correction.Position = position
		corrections = append(corrections, correction)
	}
	return corrections
}
