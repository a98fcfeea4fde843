package engine

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const (
	// A file that outgrows smallFileBytes gets its whole expected size at once.
	smallFileBytes = 256 << 10
	// footerDivisor leaves room for a table's filter and index, and for the copyFooter.
	footerDivisor   = 8
	footerSizeBytes = 4
)

// The payload of a copy is its table, its runs, a copyFooter as JSON, and the size of
// that (4 bytes, little-endian). It is built and read in place: moving its megabytes
// through an encoder cost a tenth of a copy's time on the source and half on the receiver.
type copyFooter struct {
	Span      kv.Range
	TableSize int
	TableEnd  []byte
	Runs      []runFooter
	Shipped   []ShippedFile
}

type runFooter struct {
	Keys kv.Range
	Size int
}

// memoryFile is an objstorage.Writable.
type memoryFile struct {
	content       []byte
	expectedBytes int
}

func (f *memoryFile) Write(data []byte) error {
	if len(f.content)+len(data) > max(smallFileBytes, cap(f.content)) {
		f.content = slices.Grow(f.content, max(0, f.expectedBytes+f.expectedBytes/footerDivisor-len(f.content)))
	}
	f.content = append(f.content, data...)
	return nil
}

func (f *memoryFile) Finish() error { return nil }
func (f *memoryFile) Abort()        {}

// encode reuses the memory of the first file.
func (c *spanCopy) encode() []byte {
	payload := c.Table
	footer := copyFooter{Span: c.Span, TableSize: len(c.Table), TableEnd: c.TableEnd, Shipped: c.Shipped}
	for _, run := range c.Runs {
		footer.Runs = append(footer.Runs, runFooter{run.Keys, len(run.Content)})
		if len(payload) == 0 {
			payload = run.Content
		} else {
			payload = append(payload, run.Content...)
		}
	}
	encoded, _ := json.Marshal(footer) // no field can fail
	return binary.LittleEndian.AppendUint32(append(payload, encoded...), uint32(len(encoded)))
}

// decodeCopy returns files that alias payload.
func decodeCopy(payload []byte) (spanCopy, error) {
	errTruncated := errors.New("the payload is shorter than its footer says")
	end := len(payload) - footerSizeBytes
	if end < 0 || end < int(binary.LittleEndian.Uint32(payload[end:])) {
		return spanCopy{}, errTruncated
	}
	files := payload[:end-int(binary.LittleEndian.Uint32(payload[end:]))]
	var footer copyFooter
	if err := json.Unmarshal(payload[len(files):end], &footer); err != nil {
		return spanCopy{}, err
	}
	totalSize := footer.TableSize
	for _, run := range footer.Runs {
		totalSize += run.Size
	}
	if totalSize != len(files) {
		return spanCopy{}, errTruncated
	}
	copied := spanCopy{
		Span: footer.Span, Table: files[:footer.TableSize], TableEnd: footer.TableEnd, Shipped: footer.Shipped,
	}
	files = files[footer.TableSize:]
	for _, run := range footer.Runs {
		copied.Runs, files = append(copied.Runs, copiedRun{run.Keys, files[:run.Size]}), files[run.Size:]
	}
	return copied, nil
}
