package control

import (
	"cmp"
	"context"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// firstAttempt gives every attempt of a call the version of the first one. The latest state must have only the
// writes that were acknowledged before the call, so a retry succeeds while the backup stays behind by any constant lag.
type firstAttempt struct {
	// callID is empty if the call has no token.
	callID string
	// tableID and version are those of the last call of readVersion.
	tableID uint32
	version kv.Version
}

func newFirstAttempt(caller Caller, operation string, request any) (*firstAttempt, error) {
	fingerprint, err := fingerprintRequest(caller.Account, operation, request)
	callToken := token.New(caller.Token, fingerprint)
	if callToken.Source != token.SourceExplicit && callToken.Source != token.SourceInvocation {
		return &firstAttempt{}, err
	}
	// The last digest is that of the Idempotency-Key, under which an SDK may generate a new ClientToken.
	digests := callToken.GetDigests()
	return &firstAttempt{callID: fmt.Sprintf("%x%x", digests[len(digests)-1], fingerprint.Hash)}, err
}

// readVersion returns the version that the backup of a live table must reach: that of a refused attempt, or else ownVersion.
func (a *firstAttempt) readVersion(ctx context.Context, transaction *kv.Transaction, tableID uint32, ownVersion kv.Version) (kv.Version, error) {
	refusedVersion, err := backup.ReadRefusedVersion(ctx, transaction, tableID, a.callID)
	a.tableID, a.version = tableID, cmp.Or(refusedVersion, ownVersion)
	return a.version, err
}

// saveVersion stores the result of readVersion for the next attempt. After a failure, that attempt waits for its own version.
func (a *firstAttempt) saveVersion(ctx context.Context, store kv.Store) {
	if a.callID == "" || a.version == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, commitReserve/2)
	defer cancel()
	_ = kv.RunTransaction(ctx, store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		return backup.RefusedCall{ID: a.callID, Version: a.version}.Write(ctx, transaction, a.tableID)
	})
}
