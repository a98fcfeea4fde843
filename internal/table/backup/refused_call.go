package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

// maxRefusedCallCount bounds the calls that a table's pin records. The retry of a dropped one waits for its own version.
const maxRefusedCallCount = 64

// RefusedCall is a call that was refused because the backup had yet to save Version, which follows the start of its first attempt.
type RefusedCall struct {
	// ID is the same in every attempt.
	ID      string
	Version kv.Version
}

func buildRefusedCallsKey(tableID uint32) []byte {
	return keys.BackupPin(fmt.Sprint("calls-", tableID))
}

func listRefusedCalls(ctx context.Context, transaction *kv.Transaction, tableID uint32) ([]RefusedCall, error) {
	stored, err := metadata.ReadValue[pin](ctx, transaction, buildRefusedCallsKey(tableID))
	if stored == nil {
		return nil, err
	}
	return slices.DeleteFunc(stored.RefusedCalls, func(call RefusedCall) bool { return transaction.At.Version >= call.Version+captureRequestVersions }), nil
}

// ReadRefusedVersion returns the Version of the RefusedCall with callID on a table, or 0 if there is none or it has lapsed.
func ReadRefusedVersion(ctx context.Context, transaction *kv.Transaction, tableID uint32, callID string) (kv.Version, error) {
	calls, err := listRefusedCalls(ctx, transaction, tableID)
	if index := slices.IndexFunc(calls, func(call RefusedCall) bool { return call.ID == callID }); index >= 0 {
		return calls[index].Version, nil
	}
	return 0, err
}

// Write stores c for a table, unless it has been stored.
func (c RefusedCall) Write(ctx context.Context, transaction *kv.Transaction, tableID uint32) error {
	calls, err := listRefusedCalls(ctx, transaction, tableID)
	if err != nil || slices.ContainsFunc(calls, func(call RefusedCall) bool { return call.ID == c.ID }) {
		return err
	}
	calls = append(calls[max(0, len(calls)+1-maxRefusedCallCount):], c)
	return metadata.WriteValue(transaction, buildRefusedCallsKey(tableID), pin{Version: transaction.At.Version, RefusedTableID: tableID, RefusedCalls: calls})
}
