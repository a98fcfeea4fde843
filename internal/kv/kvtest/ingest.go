package kvtest

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// modelFileBytes is small, so that tests with little data build several files.
const modelFileBytes = 16 << 10

type modelIngester struct{}

func (modelIngester) NewFileBuilder() kv.FileBuilder { return &modelFileBuilder{} }

// modelFileBuilder writes each key and value after its length (4 bytes, little-endian).
type modelFileBuilder struct {
	checker kv.RowChecker
	file    []byte
}

func (b *modelFileBuilder) AddRow(key, value []byte) error {
	for _, field := range [][]byte{key, value} {
		b.file = append(binary.LittleEndian.AppendUint32(b.file, uint32(len(field))), field...)
	}
	return b.checker.CheckRow(key, value)
}

func (*modelFileBuilder) UseLargeFiles() {}

func (b *modelFileBuilder) IsFull() bool { return len(b.file) >= modelFileBytes }

func (b *modelFileBuilder) Finish(span kv.Range) (kv.Mutation, error) {
	mutation := kv.Ingest(span, b.file)
	b.file = b.file[:0]
	return mutation, b.checker.FinishFile(span)
}

// ExpandIngestion returns the range clear and the sets that equal an ingestion built by a Model.
func ExpandIngestion(ingestion kv.Mutation) []kv.Mutation {
	mutations, file := []kv.Mutation{kv.ClearRange(ingestion.GetSpan())}, ingestion.GetFile()
	readField := func() []byte {
		field := file[4:][:binary.LittleEndian.Uint32(file)]
		file = file[4+len(field):]
		return field
	}
	for len(file) > 0 {
		mutations = append(mutations, kv.Set(readField(), readField()))
	}
	return mutations
}
