package wire

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// codecCase tests one message type. Its sample has a different value in each field.
type codecCase struct {
	encodedSample  []byte
	checkRoundTrip func(*testing.T)
	// reencode decodes input and encodes the result.
	reencode func(input []byte) ([]byte, error)
}

func newCodecCase[T any](sample T, encode func(*T) []byte, decode func([]byte) (T, error)) codecCase {
	checkRoundTrip := func(t *testing.T) {
		if decoded, err := decode(encode(&sample)); err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("decoded %+v, error %v; expected %+v", decoded, err, sample)
		}
	}
	return codecCase{encode(&sample), checkRoundTrip, func(input []byte) ([]byte, error) {
		decoded, err := decode(input)
		if err != nil {
			return nil, err
		}
		return encode(&decoded), nil
	}}
}

func newEncoder[T any](appendValue func(*T, []byte) []byte) func(*T) []byte {
	return func(value *T) []byte { return appendValue(value, nil) }
}

func newListEncoder[T any](appendValue func(*T, []byte) []byte) func(*[]T) []byte {
	return func(values *[]T) (buffer []byte) {
		for i := range *values {
			buffer = appendValue(&(*values)[i], buffer)
		}
		return buffer
	}
}

func encodeReadResult(result *ReadResult) []byte {
	if result.Status == ReadValue {
		return AppendReadValue(nil, result.Value)
	}
	buffer := AppendReadStatus(nil, result.Status)
	if result.Status != ReadRows {
		return buffer
	}
	for _, row := range result.Rows {
		buffer = AppendReadRow(buffer, row.Key, row.Value)
	}
	return AppendReadRowsEnd(buffer, result.More)
}

func decodeFirstReadResult(input []byte) (ReadResult, error) {
	result, _, err := DecodeReadResult(input)
	return result, err
}

type mutationEntry struct {
	position int
	mutation kv.Mutation
}

func encodeMutation(entry *mutationEntry) []byte {
	return Mutations(nil).Append(entry.position, &entry.mutation)
}

func decodeFirstMutation(input []byte) (entry mutationEntry, err error) {
	entry.position, _, err = Mutations(input).DecodeNext(&entry.mutation)
	return entry, err
}

func listCodecCases() map[string]codecCase {
	id, routing := BatchID{math.MaxUint64, 2}, Routing{3, Bitmap{4}}
	low, high := []byte("a\x00"), []byte("b\xff")
	state := LeaderState{Version: 1 << 50, MetadataVersion: 5, WallTime: time.UnixMicro(-6), Lead: kv.WallTimeLead{OverClock: 7, OverConfirmed: 8},
		Admission: Admission{100, true, NodeSet("").With(9), 2, 40, NodeSet("").With(30)}}
	stamped := mutationEntry{300, kv.Mutation{Kind: kv.KindSetVersionstampedKey, StampOffset: 200, Key: make([]byte, 210), Value: high}}
	slices := []Slice{{ID: id, Recipient: 9, Epoch: 7, Mutations: encodeMutation(&stamped)}, {Mutations: Mutations{}}}
	encodeSlices := newListEncoder((*Slice).Append)
	return map[string]codecCase{
		"stamped mutation": newCodecCase(stamped, encodeMutation, decodeFirstMutation),
		"range clear":      newCodecCase(mutationEntry{1, kv.ClearRange(kv.Range{Begin: low, End: high})}, encodeMutation, decodeFirstMutation),
		"Batch":            newCodecCase(Batch{ID: id, MinVersion: 7, Expiry: 8, Mutations: encodeMutation(&stamped)}, func(b *Batch) []byte { return b.Append(nil) }, DecodeBatch),
		"HandoffChunk": newCodecCase(&HandoffChunk{Spans: []kv.Range{{Begin: low, End: high}}, Steps: []HandoffStep{{7, encodeMutation(&stamped), []Change{{Split: low}}}}},
			func(c **HandoffChunk) []byte { return encodeHandoffChunk(*c) }, DecodeHandoffChunk),
		"DurableNotices": newCodecCase([]DurableNotice{{BatchID{1, 2}, AppendResponse{7, routing, 8}}}, newListEncoder((*DurableNotice).Append), DecodeDurableNotices),
		"AppendResponse": newCodecCase(AppendResponse{Holder: 7, Routing: routing, RegisteredEpoch: 8}, (*AppendResponse).Encode, DecodeAppendResponse),
		"Slices":         newCodecCase(slices, encodeSlices, DecodeSlices),
		"PullRequest": newCodecCase(PullRequest{Holder: 9, IDs: []BatchID{id, {}}, Spans: []kv.Range{{Begin: []byte{}, End: low}, {Begin: high, End: kv.MaxKey}}},
			(*PullRequest).Encode, DecodePullRequest),
		"SubmitRequest": newCodecCase(SubmitRequest{ID: id, Expiry: 7, Holders: []NodeID{8, 900}, HolderEpochs: []Epoch{5, 6}, PendingHolders: []NodeID{12}, AcceptsProvisional: true, Routing: routing, Written: PrefixHashes{}.Append(9), Transactions: []Transaction{{
			ReadVersion: 10, ReservationID: 11, ChangesMetadata: true, Reads: Conflicts{}.Append(low, nil), Writes: Conflicts{}.Append(low, high),
		}}}, newEncoder((*SubmitRequest).Append), DecodeSubmitRequest),
		"SubmitResponse": newCodecCase(SubmitResponse{ProvisionalTerm: 3, Outcome: OutcomeUnknown, State: state, Version: 7, Committed: Bitmap{8}, Aborts: []Abort{{9, []int{0, 200}}}},
			newEncoder((*SubmitResponse).Append), DecodeSubmitResponse),
		"ReadVersionRequest": newCodecCase(ReadVersionRequest{Since: 7, Prefixes: PrefixHashes{}.Append(8), AcceptsProvisional: true}, (*ReadVersionRequest).Encode, DecodeReadVersionRequest),
		"ReadVersionResponse": newCodecCase(ReadVersionResponse{IsProvisional: true, State: state, GroupID: 6, Term: 7, RaftID: 8, Unchanged: Bitmap{5}, VoterSets: [][]Voter{{{9, "a:1"}, {10, "b:1"}}, {{11, "c:1"}}}},
			newEncoder((*ReadVersionResponse).Append), DecodeReadVersionResponse),
		"CommitPosition":    newCodecCase(CommitPosition{GroupID: 1, Term: 2, Version: 3}, (*CommitPosition).Encode, DecodeCommitPosition),
		"TermResponse":      newCodecCase(TermResponse{RaftID: 7, Term: 8, Leader: "a:1", GroupID: 6}, newEncoder((*TermResponse).Append), DecodeTermResponse),
		"AppendCopyRequest": newCodecCase(AppendCopyRequest{TargetName: "a", EncodedBatch: []byte{1, 2}}, (*AppendCopyRequest).Encode, DecodeAppendCopyRequest),
		"RelayRequest":      newCodecCase(RelayRequest{Destination: "a:1", Method: MethodSubmit, Payload: rpc.PackedPayload{Data: []byte{1, 2}, IsCompressed: true}}, (*RelayRequest).Encode, DecodeRelayRequest),
		"OrderRecords": newCodecCase([]OrderRecord{
			{PreviousVersion: 20, Version: 30, MetadataVersion: 7, TrimVersion: 8, Batches: []OrderedBatch{{ID: id, Version: 29, Holders: []NodeID{9}, Routing: routing, Committed: Bitmap{10}}}},
			{PreviousVersion: 30, Version: 31, Batches: []OrderedBatch{}, Changes: []Change{{Split: high}}},
		}, newListEncoder((*OrderRecord).Append), DecodeOrderRecords),
		"SubscribeRequest": newCodecCase(SubscribeRequest{After: 7, GroupID: 6, IsHedge: true}, (*SubscribeRequest).Encode, DecodeSubscribeRequest),
		"SubscribeEnd":     newCodecCase(SubscribeEnd{IsTrimmed: true}, (*SubscribeEnd).Encode, DecodeSubscribeEnd),
		"ReadOperations": newCodecCase([]ReadOperation{
			{Version: 7, RangeRead: kv.RangeRead{Range: kv.Range{Begin: low}}},
			{Version: 8, IsScan: true, RangeRead: kv.RangeRead{Range: kv.Range{Begin: low, End: high}, RowLimit: 9, ByteLimit: MaxScanBytes, Reverse: true}},
		}, newListEncoder((*ReadOperation).Append), func(input []byte) ([]ReadOperation, error) { return DecodeReadOperations(nil, input) }),
		"absent value": newCodecCase(ReadResult{Status: ReadAbsent}, encodeReadResult, decodeFirstReadResult),
		"empty value":  newCodecCase(ReadResult{Status: ReadValue, Value: []byte{}}, encodeReadResult, decodeFirstReadResult),
		"rows": newCodecCase(ReadResult{Status: ReadRows, RangeResult: kv.RangeResult{Rows: []kv.Row{{Key: low, Value: high}, {Key: high, Value: []byte{}}}, More: true}},
			encodeReadResult, decodeFirstReadResult),
	}
}

func TestMessagesSurviveARoundTrip(t *testing.T) {
	for name, codec := range listCodecCases() {
		t.Run(name, codec.checkRoundTrip)
	}
}

// A message may end with a list, so a prefix that ends between two elements is valid.
func TestTruncatedMessageIsAnErrorOrAShorterList(t *testing.T) {
	for name, codec := range listCodecCases() {
		for length := range codec.encodedSample {
			prefix := codec.encodedSample[:length:length]
			if encoded, err := codec.reencode(prefix); err == nil && !bytes.Equal(encoded, prefix) {
				t.Errorf("%s: %x was decoded as %x", name, prefix, encoded)
			}
		}
	}
}

func TestBatchChecksumCoversEveryByte(t *testing.T) {
	encoded := listCodecCases()["Batch"].encodedSample
	for offset := range encoded {
		corrupt := bytes.Clone(encoded)
		corrupt[offset] ^= 1
		if _, err := DecodeBatch(corrupt); !errors.Is(err, ErrChecksum) {
			t.Errorf("offset %d: error %v; expected ErrChecksum", offset, err)
		}
	}
}

func FuzzDecodedMessagesHaveAStableEncoding(f *testing.F) {
	codecs := listCodecCases()
	for _, codec := range codecs {
		f.Add(codec.encodedSample)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for name, codec := range codecs {
			first, err := codec.reencode(input)
			if err != nil {
				continue
			}
			if second, err := codec.reencode(first); err != nil || !bytes.Equal(first, second) {
				t.Errorf("%s: %x became %x, error %v", name, first, second, err)
			}
		}
	})
}

// encodeHandoffChunk writes the format of release 0.2.0.
func encodeHandoffChunk(c *HandoffChunk) []byte {
	buffer := appendUint(appendUint(nil, HandoffFormatVersion), len(c.Spans))
	for _, span := range c.Spans {
		buffer = appendBytes(appendBytes(buffer, span.Begin), span.End)
	}
	for _, step := range c.Steps {
		var changes []byte
		if len(step.Changes) > 0 {
			changes, _ = json.Marshal(step.Changes) // Change has no field that can fail
		}
		buffer = appendBytes(appendBytes(appendUint(buffer, step.Version), step.Mutations), changes)
	}
	return binary.LittleEndian.AppendUint64(buffer, xxh3.Hash(buffer))
}
