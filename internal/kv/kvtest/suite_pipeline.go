package kvtest

import (
	"strconv"
	"strings"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// startCommit starts a commit that has read "k": the write of writer, or the
// value at the given version if writer is nil.
func (t *tester) startCommit(at kv.ReadVersion, writer kv.PendingCommit, request kv.CommitRequest) kv.PendingCommit {
	t.Helper()
	pipeliner, ok := t.store.(kv.Pipeliner)
	if !ok {
		t.Skip("the store is not a kv.Pipeliner")
	}
	var dependencies []kv.Dependency
	if writer != nil {
		dependencies = []kv.Dependency{{ReadIndex: len(request.ReadKeys), Writer: writer}}
	}
	request.ReadVersion, request.ReadKeys = at.Version, append(request.ReadKeys, []byte("k"))
	pending, err := pipeliner.StartCommit(&request, writer, dependencies)
	t.requireError("StartCommit", err, nil)
	return pending
}

func (t *tester) requireOutcome(operation string, pending kv.PendingCommit, expected error) {
	t.Helper()
	_, err := pending.Wait(t.ctx)
	t.requireError(operation, err, expected)
}

func checkPipelinedCommitsKeepOrder(t, _ *tester) {
	at, chain := t.getReadVersion(), []kv.PendingCommit{nil}
	for i := range 60 {
		// The sizes vary, so that the commits travel in different batches.
		padding := newSet("padding", strings.Repeat("x", i%4*30_000))
		chain = append(chain, t.startCommit(at, chain[i], newWriteRequest(padding, kv.Clear(padding.Key), newSet("k", strconv.Itoa(i)))))
	}
	for i, pending := range chain[1:] {
		t.requireOutcome("commit "+strconv.Itoa(i), pending, nil)
	}
	t.requireContents(t.getRecentReadVersion(), "k", "59")
}

func checkAbortReachesDependents(t, other *tester) {
	at := t.getReadVersion()
	other.commitMutations(newSet("a", "other"))
	first := t.startCommit(at, nil, newWriteRequest(newSet("k", "1")))
	second := t.startCommit(at, first, kv.CommitRequest{ReadKeys: newKeys("a"), Mutations: []kv.Mutation{newSet("k", "2")}})
	third := t.startCommit(at, second, newWriteRequest(newSet("k", "3")))
	fourth := t.startCommit(at, third, kv.CommitRequest{})
	t.requireOutcome("independent commit", first, nil)
	t.requireOutcome("dependent with a stale read", second, kv.ErrConflict)
	t.requireOutcome("dependent of an aborted commit", third, kv.ErrConflict)
	t.requireOutcome("dependent without mutations", fourth, kv.ErrConflict)
	t.requireContents(t.getReadVersion(), "a", "other", "k", "1")
}

func checkDependencyNeedsLastWriter(t, other *tester) {
	for name, mutation := range map[string]kv.Mutation{"set": newSet("k", "other"), "clear": kv.Clear([]byte("k")), "range clear": kv.ClearRange(newRange("a", "z"))} {
		at := t.getReadVersion()
		writer := t.startCommit(at, nil, newWriteRequest(newSet("k", "1")))
		intervening := t.startCommit(at, writer, newWriteRequest(mutation))
		dependent := t.startCommit(at, writer, newWriteRequest(newSet("k", "2")))
		t.requireOutcome("writer", writer, nil)
		_, interveningErr := intervening.Wait(t.ctx)
		if _, err := dependent.Wait(t.ctx); (err == nil) == (interveningErr == nil) {
			t.Fatalf("concurrent %s: errors are %v and %v, expected exactly one", name, interveningErr, err)
		}

		writer = t.startCommit(t.getReadVersion(), nil, newWriteRequest(newSet("k", "1")))
		t.requireOutcome("writer", writer, nil)
		other.commitMutations(mutation)
		t.requireOutcome(name+" before the read version", t.startCommit(t.getReadVersion(), writer, kv.CommitRequest{}), kv.ErrConflict)
	}
}
