package kvtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func checkMutationOrder(t, _ *tester) {
	stamp := t.commitMutations(
		newSet("a", "1"), newSet("a", "2"),
		newSet("b", "1"), kv.Clear([]byte("b")),
		kv.Clear([]byte("c")), newSet("c", "1"),
		newSet("d", "1"), newStampedSet("d", "", "1"), newSet("f", "1"),
		kv.ClearRange(newRange("d", "f")), kv.ClearRange(newRange("a", "a")),
		newSet("e", "1"), newStampedSet("e", "", "2"),
	)
	t.requireContents(t.getReadVersion(), "a", "2", "c", "1", "e", "1", "e"+string(stamp[:]), "2", "f", "1")
}

func checkVersionstampedKeys(t, other *tester) {
	before := t.getReadVersion()
	mutation := newStampedSet("log", "1", "b")
	originalKey := bytes.Clone(mutation.Key)
	first := t.commitMutations(mutation, newStampedSet("log", "0", "a").WithoutConflict())
	between := other.getReadVersion()
	second := other.commitMutations(newStampedSet("log", "", "c"))
	t.requireContents(t.getReadVersion(),
		"log"+string(first[:])+"0", "a", "log"+string(first[:])+"1", "b", "log"+string(second[:]), "c")
	if before.Version >= first.Version() || first.Version() > between.Version || between.Version >= second.Version() {
		t.Fatalf("read %d, commit %d, read %d and commit %d are not in version order",
			before.Version, first.Version(), between.Version, second.Version())
	}
	if !bytes.Equal(mutation.Key, originalKey) {
		t.Fatalf("Commit changed the caller's key to %q", mutation.Key)
	}
}

func checkConcurrentVersionstamps(t, other *tester) {
	at := t.getReadVersion()
	expected := make([]kv.Row, 100)
	var group errgroup.Group
	for i := range expected {
		client := []*tester{t, other}[i%2]
		group.Go(func() error {
			mutation := newStampedSet("log", "", strconv.Itoa(i))
			stamp, err := client.commitAt(at, newWriteRequest(mutation))
			expected[i] = kv.Row{Key: append([]byte("log"), stamp[:]...), Value: mutation.Value}
			return err
		})
	}
	t.requireError("Commit", group.Wait(), nil)
	slices.SortFunc(expected, func(a, b kv.Row) int { return bytes.Compare(a.Key, b.Key) })
	t.requireRows("stamped rows", t.listRows(t.getReadVersion()), expected)
}

// checkConcurrentTransfers detects lost updates and partly visible commits.
func checkConcurrentTransfers(t, other *tester) {
	const transferCount = 30
	keys := newKeys("\x01source", "\xf0target")
	t.commitMutations(kv.Set(keys[0], []byte{transferCount}), kv.Set(keys[1], []byte{0}))
	transferUnit := func(transaction *kv.Transaction) error {
		values, err := transaction.Get(t.ctx, keys...)
		if err != nil {
			return err
		}
		source, target := values[0][0], values[1][0]
		if source+target != transferCount {
			return fmt.Errorf("balances %d and %d do not sum to %d", source, target, transferCount)
		}
		transaction.Write(kv.Set(keys[0], []byte{source - 1}), kv.Set(keys[1], []byte{target + 1}))
		return nil
	}
	var group errgroup.Group
	for i := range transferCount {
		client := []*tester{t, other}[i%2]
		group.Go(func() error { return kv.RunTransaction(t.ctx, client.store, kv.PriorityDefault, transferUnit) })
	}
	t.requireError("RunTransaction", group.Wait(), nil)
	t.requireContents(t.getReadVersion(), string(keys[0]), "\x00", string(keys[1]), string([]byte{transferCount}))
}

// newRequestOfSize returns writes of the largest values, and one shorter write.
func newRequestOfSize(size, keySize int) kv.CommitRequest {
	var request kv.CommitRequest
	for request.Size() < size {
		key := fmt.Appendf(nil, "%0*d", keySize, len(request.Mutations))
		request.Mutations = append(request.Mutations, kv.Set(key, bytes.Repeat(key[keySize-1:], kv.MaxValueSize)))
	}
	last := &request.Mutations[len(request.Mutations)-1]
	last.Value = last.Value[request.Size()-size:]
	return request
}

func (s Suite) checkLargestRequest(t, _ *tester) {
	request := newRequestOfSize(kv.MaxTransactionSize, kv.MaxKeySize-s.KeyPrefixSize)
	t.commitRequest(request)
	var expected []kv.Row
	for _, mutation := range request.Mutations {
		expected = append(expected, kv.Row{Key: mutation.Key, Value: mutation.Value})
	}
	t.requireRows("store contents", t.listRows(t.getReadVersion()), expected)
}

// checkLargestRequestOfEachKind requires that MeasureSize omits no cost of any kind of entry. Each
// request has 2,000 entries of one kind, and writes with no conflict range that fill it to the limit.
func (s Suite) checkLargestRequestOfEachKind(t, _ *tester) {
	const entryCount, keySize = 2000, 500
	addMutation := func(request *kv.CommitRequest, mutation kv.Mutation) {
		request.Mutations = append(request.Mutations, mutation, mutation.WithoutConflict())
	}
	for name, kind := range map[string]struct {
		// prefixCount is the number of keys and range bounds in one entry.
		prefixCount int
		addEntry    func(request *kv.CommitRequest, key []byte)
	}{
		"set":   {4, func(r *kv.CommitRequest, key []byte) { addMutation(r, kv.Set(key, nil)) }},
		"clear": {6, func(r *kv.CommitRequest, key []byte) { addMutation(r, kv.Clear(key)) }},
		"range": {6, func(r *kv.CommitRequest, key []byte) { addMutation(r, kv.ClearRange(kv.PrefixRange(key))) }},
		"stamped key": {1, func(r *kv.CommitRequest, key []byte) {
			r.Mutations = append(r.Mutations, kv.SetVersionstampedKey(key, 1, nil).WithoutConflict())
		}},
		"conflicts": {6, func(r *kv.CommitRequest, key []byte) {
			r.ReadKeys, r.WriteKeys, r.ReadRanges = append(r.ReadKeys, key), append(r.WriteKeys, key), append(r.ReadRanges, kv.PrefixRange(key))
		}},
	} {
		var request kv.CommitRequest
		for i := range entryCount {
			kind.addEntry(&request, fmt.Appendf(nil, "%0*d", keySize, i))
		}
		freeSize := kv.MaxTransactionSize - request.MeasureSize(t.store.GetCapabilities()) - entryCount*kind.prefixCount*s.KeyPrefixSize
		filler := kv.Set([]byte("filler"), nil).WithoutConflict()
		for overhead := filler.Size() + s.KeyPrefixSize; freeSize >= overhead; freeSize -= overhead + len(filler.Value) {
			filler.Value = make([]byte, min(kv.MaxValueSize, freeSize-overhead))
			request.Mutations = append(request.Mutations, filler)
		}
		_, err := t.commitAt(t.getReadVersion(), request)
		t.requireError(name, err, nil)
	}
}

func checkInvalidRequests(t, _ *tester) {
	valid := newSet("valid", "1")
	for name, request := range map[string]kv.CommitRequest{
		"empty key":             newWriteRequest(valid, newSet("", "")),
		"oversized key":         newWriteRequest(valid, newSet(strings.Repeat("k", kv.MaxKeySize+1), "")),
		"oversized value":       newWriteRequest(valid, newSet("k", strings.Repeat("v", kv.MaxValueSize+1))),
		"reserved key":          newWriteRequest(valid, kv.Set(kv.MaxKey, nil)),
		"reserved range":        newWriteRequest(valid, kv.ClearRange(kv.Range{End: kv.KeyAfter(kv.MaxKey)})),
		"inverted range":        newWriteRequest(valid, kv.ClearRange(newRange("b", "a"))),
		"stamp outside key":     newWriteRequest(valid, kv.SetVersionstampedKey(make([]byte, kv.VersionstampSize), 1, nil)),
		"oversized transaction": newRequestOfSize(kv.MaxTransactionSize+1, kv.MaxKeySize),
	} {
		_, err := t.commitAt(t.getReadVersion(), request)
		t.requireError(name, err, kv.ErrInvalidRequest)
	}
	t.requireContents(t.getReadVersion())
}

func checkPriorities(t, _ *tester) {
	for key, priority := range map[string]kv.Priority{"a": kv.PriorityDefault, "b": kv.PriorityBackground, "c": kv.PriorityCleanup} {
		t.commitRequest(kv.CommitRequest{Priority: priority, Mutations: []kv.Mutation{newSet(key, "1")}})
	}
	t.requireContents(t.getReadVersion(), "a", "1", "b", "1", "c", "1")
}

// checkCanceledContext accepts success, since a store may answer without waiting.
func checkCanceledContext(t, _ *tester) {
	at := t.getReadVersion()
	ctx, cancel := context.WithCancel(t.ctx)
	cancel()
	_, versionError := t.store.GetReadVersion(ctx)
	_, getError := t.store.Get(ctx, at.Version, newKeys("a"))
	_, rangeError := t.store.GetRanges(ctx, at.Version, []kv.RangeRead{{Range: newRange("a", "b")}})
	for operation, err := range map[string]error{"GetReadVersion": versionError, "Get": getError, "GetRanges": rangeError} {
		if err != nil {
			t.requireError(operation, err, kv.ErrUnavailable)
		}
	}
	_, err := t.store.Commit(ctx, &kv.CommitRequest{ReadVersion: at.Version, Mutations: []kv.Mutation{newSet("a", "1")}})
	t.commitMutations(newSet("b", "1"))
	switch {
	case err == nil:
		t.requireContents(t.getReadVersion(), "a", "1", "b", "1")
	case !errors.Is(err, kv.ErrUnknownOutcome):
		t.requireError("Commit", err, kv.ErrUnavailable)
		t.requireContents(t.getReadVersion(), "b", "1")
	}
}
