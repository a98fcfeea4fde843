package kvtest

import (
	"context"
	"errors"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestQueuedFaults(t *testing.T) {
	store := NewFaultStore(NewModel())
	client := &tester{t, t.Context(), store}
	store.QueueFaults(UnknownCommitted, UnknownNotCommitted, UnknownDelayed, Overloaded, Unavailable)
	for i, expected := range []error{kv.ErrUnknownOutcome, kv.ErrUnknownOutcome, kv.ErrUnknownOutcome, kv.ErrOverloaded, kv.ErrUnavailable, nil} {
		key := "abcdef"[i : i+1]
		_, err := client.commitAt(client.getReadVersion(), newWriteRequest(newSet(key, "1")))
		client.requireError("Commit of key "+key, err, expected)
	}
	client.requireContents(client.getReadVersion(), "a", "1", "f", "1")
	client.requireError("CommitDelayed", errors.Join(store.CommitDelayed(t.Context())...), nil)
	client.requireContents(client.getReadVersion(), "a", "1", "c", "1", "f", "1")
}

func TestUnknownCommittedStaysQueuedAfterConflictFromHook(t *testing.T) {
	model := NewModel()
	store := NewFaultStore(model)
	client, other := &tester{t, t.Context(), store}, &tester{t, t.Context(), model}
	store.QueueFaults(UnknownCommitted)
	store.SetCommitHook(func(context.Context, *kv.CommitRequest) Fault {
		store.SetCommitHook(nil)
		other.commitMutations(newSet("k", "1"))
		return NoFault
	})
	for _, expected := range []error{kv.ErrConflict, kv.ErrUnknownOutcome, nil} {
		_, err := client.commitAt(client.getReadVersion(), kv.CommitRequest{ReadKeys: newKeys("k")})
		client.requireError("Commit", err, expected)
	}
}

func TestSetErrorFailsReads(t *testing.T) {
	store := NewFaultStore(NewModel())
	client := &tester{t, t.Context(), store}
	at := client.getReadVersion()
	for _, expected := range []error{kv.ErrOverloaded, nil} {
		store.SetError(expected)
		_, err := store.Get(t.Context(), at.Version, newKeys("k"))
		client.requireError("Get", err, expected)
	}
}
