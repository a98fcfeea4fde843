package store_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestLogNodeThatIsCutOffFromTheLeaderTrims(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		leader := cluster.FindLeader()
		cutOff := cluster.Machines[(slices.Index(cluster.Machines, leader)+1)%len(cluster.Machines)]
		cluster.Network.Block(cutOff.Host, leader.Host)
		time.Sleep(5 * time.Second)
		var keys []string
		for index := range 100 {
			keys = append(keys, fmt.Sprintf("key-%d", index))
		}
		writeRandomValues(t, cluster.Admin, keys, 64<<10)
		time.Sleep(time.Second)
		directory := storetest.GetRoleDirectory(wire.RoleLog)
		written, err := cutOff.Disk.List(directory)
		if err != nil || len(written) != 1 {
			t.Fatalf("log files %q and error %v, expected one segment", written, err)
		}
		cutOff.Disk.SetFreeBytes(1 << 20) // so that it seals its segment, and keeps none as a spare
		time.Sleep(2 * wire.FlushInterval)
		if remaining, err := cutOff.Disk.List(directory); err != nil || slices.Contains(remaining, written[0]) {
			t.Errorf("log files %q and error %v, expected that %s is trimmed", remaining, err, written[0])
		}
	})
}
