package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestDeletionCommitsOnADiskThatAnotherProgramFilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskBytes, rowCount, rowBytes = 32 << 20, 32, 64 << 10
		cluster := storetest.Start(t, storetest.Options{NodeCount: 1, DiskBytes: diskBytes})
		commitMutation := func(priority kv.Priority, mutation kv.Mutation) error {
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			return kv.RunTransaction(ctx, cluster.Admin, priority, func(transaction *kv.Transaction) error {
				transaction.Write(mutation)
				return nil
			})
		}
		source, value := rand.NewChaCha8([32]byte{}), make([]byte, rowBytes)
		for index := range rowCount {
			_, _ = source.Read(value) // never fails
			laminatest.RequireNoError(t, commitMutation(kv.PriorityDefault, kv.Set(fmt.Appendf(nil, "row-%03d", index), value)))
		}
		time.Sleep(time.Minute) // flushes the rows and trims the logs
		// The other program also takes the space that the node frees, and stops before the deletion.
		for deadline := time.Now().Add(2 * idleFlushInterval); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			cluster.Machines[0].Disk.SetFreeBytes(0)
		}
		err := commitMutation(kv.PriorityCleanup, kv.ClearRange(kv.PrefixRange([]byte("row-"))))
		laminatest.LogExpectedFailure(t, err != nil, fmt.Sprintf("the deletion of all rows returned error %v, expected no error", err))
	})
}
