package store_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// A node that ran on would keep its open files on the volume, and create new ones in the snapshot.
func TestMountedSnapshotOfItsOwnDirectoryCostsANodeNoWrite(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, cluster *storetest.Cluster) {
		machine, acknowledged := cluster.Machines[0], []string{"first"}
		snapshot := machine.Disk.CloneAfterPowerLoss(nil)
		machine.Disk.Mount(snapshot)
		for index := 0; index < 30 && !machine.HasExited(); index++ {
			key := fmt.Sprint("key-", index)
			err := runTransaction(t, cluster.Admin, func(_ context.Context, transaction *kv.Transaction) error {
				transaction.Write(kv.Set([]byte(key), []byte("value")))
				return nil
			})
			if err == nil {
				acknowledged = append(acknowledged, key)
			}
			time.Sleep(time.Second)
		}
		if !machine.HasExited() {
			t.Error("the node still runs, with the files of two directories")
		}
		machine.Shutdown()
		machine.Disk.Mount(snapshot) // exchanges them again
		machine.Start()
		for _, key := range acknowledged {
			if isFound, err := findKey(t, cluster.Admin, key); !isFound {
				t.Fatalf("the acknowledged key %q was not found; error %v", key, err)
			}
		}
	})
}
