package wire

import "github.com/beacon-ledger/lamina/internal/kv"

// MaxScanBytes is the largest ByteLimit of a ReadOperation.
const MaxScanBytes = 1 << 20

// ReadOperation is a point read of Begin, or a scan inside one range of the
// range map. A request is a list of operations from unrelated callers.
type ReadOperation struct {
	Version kv.Version
	IsScan  bool
	// IsBulk marks a costly operation, which yields to the others. It is equal within a request.
	IsBulk bool
	// MayDefer permits the result ReadDeferred. It is equal within a request.
	MayDefer bool
	// RangeRead of a scan has 0 < ByteLimit <= MaxScanBytes.
	kv.RangeRead
}

// Append adds o to an encoded list of operations.
func (o *ReadOperation) Append(buffer []byte) []byte {
	buffer = appendBool(appendBool(appendBool(appendUint(buffer, o.Version), o.IsScan), o.IsBulk), o.MayDefer)
	buffer = appendBytes(buffer, o.Begin)
	if !o.IsScan {
		return buffer
	}
	return appendBool(appendUint(appendUint(appendBytes(buffer, o.End), o.RowLimit), o.ByteLimit), o.Reverse)
}

// DecodeReadOperations appends to operations a list built with ReadOperation.Append.
func DecodeReadOperations(operations []ReadOperation, input []byte) ([]ReadOperation, error) {
	d := decoder{input: input}
	for d.hasMore() {
		o := ReadOperation{Version: d.readVersion(), IsScan: d.readBool(), IsBulk: d.readBool(), MayDefer: d.readBool()}
		o.Begin = d.readBytes()
		if o.IsScan {
			o.End, o.RowLimit, o.ByteLimit, o.Reverse = d.readBytes(), int(d.readUint()), int(d.readUint()), d.readBool()
		}
		operations = append(operations, o)
	}
	return operations, d.finish()
}

// ReadStatus is the first field of a ReadResult.
type ReadStatus uint8

const (
	// ReadAbsent answers a point read of a key that does not exist.
	ReadAbsent ReadStatus = iota
	// ReadValue answers a point read with ReadResult.Value.
	ReadValue
	// ReadRows answers a scan with ReadResult.RangeResult.
	ReadRows
	// ReadTooOld means that this node will never have the keys at that version.
	ReadTooOld
	// ReadNotOwner means that the keys are not assigned to this node at that version.
	ReadNotOwner
	// ReadBusy means that the node is overloaded or has no open database.
	ReadBusy
	// ReadBehind means that the node has not reached the version yet.
	ReadBehind
	// ReadDeferred means that the operation needs the disk, for which the others of its request have not waited.
	// The node has usually started the disk read, so the client repeats the operation there, without MayDefer.
	ReadDeferred
)

// ReadResult answers one ReadOperation. A response has one per operation, in order.
type ReadResult struct {
	Status ReadStatus
	Value  []byte
	kv.RangeResult
}

// AppendReadStatus adds a result that has only a status, or starts a ReadRows
// result, which continues with AppendReadRow and ends with AppendReadRowsEnd.
func AppendReadStatus(buffer []byte, status ReadStatus) []byte {
	return appendUint(buffer, status)
}

// AppendReadValue adds a ReadValue result.
func AppendReadValue(buffer, value []byte) []byte {
	return appendBytes(appendUint(buffer, ReadValue), value)
}

// AppendReadRow adds one row to a ReadRows result.
func AppendReadRow(buffer, key, value []byte) []byte {
	return appendBytes(appendBytes(appendBool(buffer, true), key), value)
}

// AppendReadRowsEnd ends a ReadRows result.
func AppendReadRowsEnd(buffer []byte, hasReachedLimit bool) []byte {
	return appendBool(appendBool(buffer, false), hasReachedLimit)
}

// DecodeReadResult decodes the first result of a response and returns the remainder.
func DecodeReadResult(input []byte) (ReadResult, []byte, error) {
	d := decoder{input: input}
	result := ReadResult{Status: ReadStatus(d.readUint())}
	switch result.Status {
	case ReadValue:
		result.Value = d.readBytes()
	case ReadRows:
		rowCount := 0
		for counter := d; counter.readBool(); rowCount++ {
			counter.readBytes()
			counter.readBytes()
		}
		result.Rows = make([]kv.Row, 0, rowCount)
		for d.readBool() {
			result.Rows = append(result.Rows, kv.Row{Key: d.readBytes(), Value: d.readBytes()})
		}
		result.More = d.readBool()
	}
	if d.hasFailed {
		return ReadResult{}, nil, ErrMalformed
	}
	return result, d.input, nil
}
