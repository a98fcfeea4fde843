package stream

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
)

// makeSettlement returns a table and a status change of a 600-byte, 14-attribute item.
func makeSettlement() (*catalog.Table, *Change) {
	table := &catalog.Table{
		Name:      "payments",
		KeySchema: catalog.KeySchema{Partition: []catalog.KeyAttribute{{Name: "payer_id"}}, Sort: []catalog.KeyAttribute{{Name: "payment_id"}}},
		Stream:    &catalog.Stream{ID: 1, View: catalog.ViewNewAndOldImages, ShardStarts: []uint16{0}},
	}
	payment := item.Item{}.With("amount", item.Int(1999)).With("created_at", item.Int(1_800_000_000_123))
	for name := range strings.FieldsSeq("payer_id payment_id merchant_id order_id device_id currency method country reference address description") {
		payment = payment.With(name, item.String(strings.Repeat("x", 43)))
	}
	before, after := record.NewInlineImage(payment.With("status", item.String("PENDING"))), record.NewInlineImage(payment.With("status", item.String("SETTLED")))
	return table, &Change{Old: &before, New: &after, Time: time.Unix(1_800_000_000, 0)}
}

func TestRecordOfSmallUpdateCostsLittleMoreThanOneImage(t *testing.T) {
	table, change := makeSettlement()
	imageSize, recordSize := change.New.Item.EncodedSize(), len(AppendMutations(nil, new(keys.Arena), table, change)[0].Value)
	t.Logf("image %d bytes, record %d bytes", imageSize, recordSize)
	if recordSize > imageSize+24 {
		t.Error("the record exceeds one image by more than 24 bytes")
	}
}

func TestLargestDescriptorFitsInOneValue(t *testing.T) {
	name := strings.Repeat("\x01", 255) // JSON escapes each character to 6 bytes.
	descriptor := Descriptor{TableName: name, KeySchema: catalog.KeySchema{Partition: []catalog.KeyAttribute{{Name: name}, {Name: name}}}}
	for range MaxOpenShards {
		descriptor.OpenShards = append(descriptor.OpenShards, ShardIdentity{math.MaxUint32, math.MaxInt64, math.MaxUint16, math.MaxInt64})
	}
	if _, err := metadata.EncodeValue(descriptor); err != nil {
		t.Error(err)
	}
}

func FuzzSequenceNumbersKeepOrder(f *testing.F) {
	f.Add(uint64(9), uint32(math.MaxUint32), uint64(10), uint32(0))
	f.Add(uint64(math.MaxUint64), uint32(7), uint64(0), uint32(7))
	f.Fuzz(func(t *testing.T, firstVersion uint64, firstRest uint32, secondVersion uint64, secondRest uint32) {
		buildPosition := func(version uint64, rest uint32) Position {
			return Position(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, version&math.MaxInt64), rest))
		}
		first, second := buildPosition(firstVersion, firstRest), buildPosition(secondVersion, secondRest)
		if parsed, ok := ParseSequenceNumber(first.String()); !ok || parsed != first || first.isBefore(second) != (first.String() < second.String()) {
			t.Fatalf("%s does not round-trip, or sorts wrongly against %s", first, second)
		}
	})
}

func FuzzDecodeRowReturnsRecordOrError(f *testing.F) {
	table, change := makeSettlement()
	mutation := AppendMutations(nil, new(keys.Arena), table, change)[0]
	for _, size := range []int{0, 2, 5, 100, len(mutation.Value) - 1, len(mutation.Value)} {
		f.Add(mutation.Value[:size])
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		decoder := pageDecoder{keySchema: table.KeySchema}
		if err := decoder.decodeRow(kv.Row{Key: mutation.Key, Value: value}); (err == nil) != (len(decoder.records) == 1) {
			t.Fatalf("error %v with %d records", err, len(decoder.records))
		}
	})
}

func BenchmarkAppendMutations(b *testing.B) {
	table, change := makeSettlement()
	var mutations []kv.Mutation
	var arena keys.Arena
	b.ReportAllocs()
	for b.Loop() {
		mutations = AppendMutations(mutations[:0], &arena, table, change)
	}
}

// fixedRowStore answers every range read with the same rows.
type fixedRowStore struct {
	kv.Store
	results []kv.RangeResult
}

func (s fixedRowStore) GetRanges(context.Context, kv.Version, []kv.RangeRead) ([]kv.RangeResult, error) {
	return s.results, nil
}

func BenchmarkGetRecords(b *testing.B) {
	table, change := makeSettlement()
	mutation := AppendMutations(nil, new(keys.Arena), table, change)[0]
	for _, recordCount := range []int{0, 100, 500} {
		b.Run("records="+strconv.Itoa(recordCount), func(b *testing.B) {
			rows := slices.Repeat([]kv.Row{{Key: mutation.Key, Value: mutation.Value}}, recordCount)
			reader := NewReader(fixedRowStore{kvtest.NewModel(), []kv.RangeResult{{Rows: rows}}}, nil)
			reader.descriptors[1] = cachedDescriptor{Descriptor: &Descriptor{ID: 1, TableName: table.Name, KeySchema: table.KeySchema}}
			iterator := (&cursor{FormatVersion: formatVersion, StreamID: 1}).formatIterator(table.Name)
			b.ReportAllocs()
			for b.Loop() {
				if page, err := reader.GetRecords(b.Context(), iterator, MaxPageRecords); err != nil || len(page.Records) != recordCount {
					b.Fatal(page, err)
				}
			}
		})
	}
}
