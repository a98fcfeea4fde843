package store_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func waitForRecoveryAdvice(t *testing.T, cluster *storetest.Cluster) {
	t.Helper()
	laminatest.WaitUntil(t, "the action for lost storage", func() error {
		if details := fmt.Sprint(cluster.GetStatus().Details); !strings.Contains(details, "--accept-diverged-storage") {
			return fmt.Errorf("the status has %s", details)
		}
		return nil
	})
}

func TestLostBatchIsLoggedAndTheStatusNamesTheSecondRecovery(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		holders, survivor := cluster.Machines[:2], cluster.Machines[2]
		cluster.Network.Block("admin", survivor.Name)
		writeKey(t, cluster.Admin, "lost")
		cluster.Network.Heal()
		time.Sleep(10 * time.Millisecond)
		crashMachines(cluster.Machines)
		for _, machine := range holders {
			machine.WipeDisk()
		}
		logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
		laminatest.RequireNoError(t, err)
		defer logFile.Close()
		cluster.Logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelWarn}))
		forceRecovery(t, cluster, survivor, false)
		waitForRecoveryAdvice(t, cluster)
		time.Sleep(20 * time.Second)
		waitForRecoveryAdvice(t, cluster)
		warningCount := strings.Count(laminatest.ReadFile(t, logFile.Name()), "no log node has a batch that it needs")
		if warningCount < 1 || warningCount > len(cluster.Machines) {
			t.Errorf("%d warnings; expected one from each node that needs the batch", warningCount)
		}
	})
}

func TestStatusNamesTheSecondRecoveryIfEveryReplicaHasDiverged(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, cluster *storetest.Cluster) {
		survivor := cluster.Machines[4] // a voter with no replica
		loseCommit(t, cluster, survivor)
		forceRecovery(t, cluster, survivor, false)
		waitForRecoveryAdvice(t, cluster)
	})
}
