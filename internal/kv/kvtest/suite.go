package kvtest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Suite checks a kv.Store against the contract. The store must be healthy while
// it runs: an abort that the contract does not call for is a failure.
type Suite struct {
	// OpenClients returns clientCount independent clients of one new, empty
	// store, and registers their shutdown with t.Cleanup. Cases run in parallel,
	// and each calls it once.
	OpenClients func(t testing.TB, clientCount int) []kv.Store
	// UseSynctest runs each case, OpenClients included, in its own
	// testing/synctest bubble. In real time the longest case takes about 10 s.
	UseSynctest bool
	// KeyPrefixSize is the part of kv.MaxKeySize that OpenClients uses to isolate a store.
	KeyPrefixSize int
}

// RunConformance runs one subtest for each clause of the contract.
func (s Suite) RunConformance(t *testing.T) {
	for name, check := range map[string]func(first, second *tester){
		"AbsentAndEmptyValues":      checkAbsentAndEmptyValues,
		"SnapshotReads":             checkSnapshotReads,
		"RangeBoundsAndLimits":      checkRangeBoundsAndLimits,
		"LargeReads":                checkLargeReads,
		"MutationOrder":             checkMutationOrder,
		"VersionstampedKeys":        checkVersionstampedKeys,
		"ConcurrentVersionstamps":   checkConcurrentVersionstamps,
		"ConcurrentTransfers":       checkConcurrentTransfers,
		"LargestRequest":            s.checkLargestRequest,
		"LargestRequestOfEachKind":  s.checkLargestRequestOfEachKind,
		"InvalidRequests":           checkInvalidRequests,
		"Priorities":                checkPriorities,
		"CanceledContext":           checkCanceledContext,
		"ConflictDetection":         checkConflictDetection,
		"ConflictingKeys":           checkConflictingKeys,
		"ReservationIsOnlyAHint":    checkReservationIsOnlyAHint,
		"AddsAreCorrected":          checkAddsAreCorrected,
		"AddConflicts":              checkAddConflicts,
		"InvalidAdds":               checkInvalidAdds,
		"ReservationInAdvance":      checkReservationInAdvance,
		"AddsAreNotReserved":        checkAddsAreNotReserved,
		"OldestReservationWins":     checkOldestReservationWins,
		"ConflictKeysAreExact":      checkConflictKeysAreExact,
		"FreshReads":                checkFreshReads,
		"BulkReads":                 checkBulkReads,
		"SplitChangesNoResult":      checkSplitChangesNoResult,
		"IngestionReplacesItsSpan":  checkIngestionReplacesItsSpan,
		"IngestionConflicts":        checkIngestionConflicts,
		"InvalidFilesAreRefused":    checkInvalidFilesAreRefused,
		"FreshReadVersions":         checkFreshReadVersions,
		"RecentVersionHasOwnWrites": checkRecentVersionHasOwnWrites,
		"RecentVersionHasConflicts": checkRecentVersionHasConflicts,
		"MetadataVersion":           checkMetadataVersion,
		"Clocks":                    checkClocks,
		"TransactionLifetime":       checkTransactionLifetime,
	} {
		s.runCase(t, name, check)
	}
}

func (s Suite) runCase(t *testing.T, name string, check func(first, second *tester)) {
	const timeout = 2 * time.Minute
	body := func(t *testing.T) {
		clients := s.OpenClients(t, 2)
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		check(&tester{t, ctx, clients[0]}, &tester{t, ctx, clients[1]})
	}
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		if s.UseSynctest {
			synctest.Test(t, body)
		} else {
			body(t)
		}
	})
}

// tester calls one client and ends the test on an unexpected error.
type tester struct {
	*testing.T
	ctx   context.Context
	store kv.Store
}

func (t *tester) requireError(operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s: error is %v, expected %v", operation, actual, expected)
	}
}

func (t *tester) getReadVersion() kv.ReadVersion {
	t.Helper()
	at, err := t.store.GetReadVersion(t.ctx)
	t.requireError("GetReadVersion", err, nil)
	return at
}

func (t *tester) getRecentReadVersion() kv.ReadVersion {
	t.Helper()
	at, err := t.store.GetRecentReadVersion(t.ctx)
	t.requireError("GetRecentReadVersion", err, nil)
	return at
}

func (t *tester) getValues(at kv.ReadVersion, keys [][]byte) [][]byte {
	t.Helper()
	values, err := t.store.Get(t.ctx, at.Version, keys)
	t.requireError("Get", err, nil)
	if len(values) != len(keys) {
		t.Fatalf("Get returned %d values for %d keys", len(values), len(keys))
	}
	return values
}

func (t *tester) getRanges(at kv.ReadVersion, reads ...kv.RangeRead) []kv.RangeResult {
	t.Helper()
	results, err := t.store.GetRanges(t.ctx, at.Version, reads)
	t.requireError("GetRanges", err, nil)
	if len(results) != len(reads) {
		t.Fatalf("GetRanges returned %d results for %d reads", len(results), len(reads))
	}
	return results
}

func (t *tester) listRows(at kv.ReadVersion) []kv.Row {
	t.Helper()
	return t.getRanges(at, kv.RangeRead{Range: kv.Range{End: kv.MaxKey}})[0].Rows
}

// requireContents compares the whole store with alternating keys and values.
func (t *tester) requireContents(at kv.ReadVersion, keysAndValues ...string) {
	t.Helper()
	var expected []kv.Row
	for pair := range slices.Chunk(keysAndValues, 2) {
		expected = append(expected, kv.Row{Key: []byte(pair[0]), Value: []byte(pair[1])})
	}
	t.requireRows("store contents", t.listRows(at), expected)
}

func (t *tester) requireRows(operation string, actual, expected []kv.Row) {
	t.Helper()
	for i := range min(len(actual), len(expected)) {
		if !bytes.Equal(actual[i].Key, expected[i].Key) || !bytes.Equal(actual[i].Value, expected[i].Value) {
			t.Fatalf("%s: row %d is %.40q, expected %.40q", operation, i, actual[i], expected[i])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("%s: row count is %d, expected %d", operation, len(actual), len(expected))
	}
}

func (t *tester) commitAt(at kv.ReadVersion, request kv.CommitRequest) (kv.Versionstamp, error) {
	request.ReadVersion = at.Version
	return t.store.Commit(t.ctx, &request)
}

func (t *tester) commitRequest(request kv.CommitRequest) kv.Versionstamp {
	t.Helper()
	stamp, err := t.commitAt(t.getReadVersion(), request)
	t.requireError("Commit", err, nil)
	return stamp
}

func (t *tester) commitMutations(mutations ...kv.Mutation) kv.Versionstamp {
	t.Helper()
	return t.commitRequest(newWriteRequest(mutations...))
}

func newWriteRequest(mutations ...kv.Mutation) kv.CommitRequest {
	return kv.CommitRequest{Mutations: mutations}
}

func newSet(key, value string) kv.Mutation {
	return kv.Set([]byte(key), []byte(value))
}

func newStampedSet(prefix, suffix, value string) kv.Mutation {
	key := slices.Concat([]byte(prefix), make([]byte, kv.VersionstampSize), []byte(suffix))
	return kv.SetVersionstampedKey(key, len(prefix), []byte(value))
}

func newRange(begin, end string) kv.Range {
	return kv.Range{Begin: []byte(begin), End: []byte(end)}
}

func newKeys(names ...string) [][]byte {
	keys := make([][]byte, len(names))
	for i, name := range names {
		keys[i] = []byte(name)
	}
	return keys
}

// areValuesEqual distinguishes an absent value from an empty one.
func areValuesEqual(a, b []byte) bool {
	return bytes.Equal(a, b) && (a == nil) == (b == nil)
}
