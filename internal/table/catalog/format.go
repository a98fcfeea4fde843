package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// dataFormatVersion rises with every release that stores a row which the previous
// release cannot read. It is stored as one byte under keys.DataFormat. Release 0.1.0
// stored none, which means version 1.
const dataFormatVersion = 4

// ErrNewerFormat means that a later release has used the store.
var ErrNewerFormat = errors.New("the store holds data of a later release")

// CheckFormat returns ErrNewerFormat if this build must not use the store's rows.
func CheckFormat(ctx context.Context, store kv.Store) error {
	return kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		_, err := readFormat(ctx, transaction)
		return err
	})
}

// ClaimFormat is CheckFormat for a process that will write rows. It raises the stored version to this build's.
func ClaimFormat(ctx context.Context, store kv.Store) error {
	return kv.RunTransaction(ctx, store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		version, err := readFormat(ctx, transaction)
		if err == nil && version < dataFormatVersion {
			transaction.Write(kv.Set(keys.DataFormat(), []byte{dataFormatVersion}))
			err = token.MarkUpgrade(ctx, transaction, version)
		}
		return err
	})
}

func readFormat(ctx context.Context, transaction *kv.Transaction) (version byte, err error) {
	values, err := transaction.Get(ctx, keys.DataFormat())
	if err != nil || len(values[0]) == 0 {
		return 1, err
	}
	version = values[0][0]
	if version > dataFormatVersion {
		return 0, fmt.Errorf("%w: its table data has format version %d, and this program supports up to version %d; run a newer release", ErrNewerFormat, version, dataFormatVersion)
	}
	return version, nil
}
