//go:build fdb

package fdb

import (
	"errors"
	"fmt"

	foundationdb "github.com/apple/foundationdb/bindings/go/src/fdb"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// FoundationDB's error codes, named as in its documentation.
const (
	codeTransactionTooOld              = 1007
	codeFutureVersion                  = 1009
	codeNotCommitted                   = 1020
	codeProcessBehind                  = 1037
	codeDatabaseLocked                 = 1038
	codeClusterVersionChanged          = 1039
	codeCommitProxyMemoryLimitExceeded = 1042
	codeBatchTransactionThrottled      = 1051
	codeGRVProxyMemoryLimitExceeded    = 1078
	codeTagThrottled                   = 1213
	codeKeyOutsideLegalRange           = 2004
	codeTransactionTooLarge            = 2101
	codeKeyTooLarge                    = 2102
)

// getErrorCode returns 0 for an error that did not come from FoundationDB.
func getErrorCode(err error) int {
	nativeError, _ := errors.AsType[foundationdb.Error](err)
	return nativeError.Code
}

// isTransient reports whether a read may succeed if repeated at the same version.
func isTransient(err error) bool {
	code := getErrorCode(err)
	return code == codeFutureVersion || code == codeProcessBehind || code == codeClusterVersionChanged
}

// translateError maps the errors after which nothing was written to their kv
// class. Every other error gets defaultClass, so a commit that ends in
// commit_unknown_result, a timeout, a cancellation or an unlisted code is never
// reported as a failure.
func translateError(err, defaultClass error) error {
	class := defaultClass
	switch getErrorCode(err) {
	case codeTransactionTooOld:
		class = kv.ErrVersionTooOld
	case codeCommitProxyMemoryLimitExceeded, codeGRVProxyMemoryLimitExceeded, codeBatchTransactionThrottled, codeTagThrottled:
		class = kv.ErrOverloaded
	case codeDatabaseLocked:
		class = kv.ErrUnavailable
	case codeKeyOutsideLegalRange, codeTransactionTooLarge, codeKeyTooLarge:
		class = kv.ErrInvalidRequest
	}
	return fmt.Errorf("%w: %w", class, err)
}
