package verify

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

const readTimeout = 30 * time.Second

// ReadWithTimeout runs a transaction of a verification, whose own ctx has no deadline.
func ReadWithTimeout(ctx context.Context, store kv.Store, read func(context.Context, *kv.Transaction) error) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return kv.RunTransaction(ctx, store, kv.PriorityBackground, func(transaction *kv.Transaction) error { return read(ctx, transaction) })
}
