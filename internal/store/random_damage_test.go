package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var damageSeedCount = flag.Uint64("damage-seeds", 3, "seed count of TestRandomFaultsOfOneDiskChangeNoResult")

// Ranges move meanwhile, and the workload includes ingestions.
func TestRandomFaultsOfOneDiskChangeNoResult(t *testing.T) {
	for seed := range *damageSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runRandomDiskFaults(t, seed) })
		})
	}
}

func runRandomDiskFaults(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	cluster := storetest.Start(t, storetest.Options{
		NodeCount: []int{3, 4, 6}[seed%3], Seed: seed, SyncLatency: time.Millisecond,
		Policy: placement.Policy{MaxRangeBytes: 1 << 20, MergeDelay: 5 * time.Second},
	})
	time.Sleep(2 * time.Second)
	finishWorkload := startCheckedWorkload(t, cluster, seed)
	machine := cluster.Machines[random.IntN(len(cluster.Machines))]
	time.Sleep(idleFlushInterval)
	for range 20 {
		if err := cluster.Admin.SplitAt(t.Context(), [][]byte{drawItemKey(random)}); err != nil {
			t.Fatal(err)
		}
		switch choice := random.IntN(20); {
		case choice < 9:
			flipRandomBit(machine, random)
		case choice < 11:
			badPath := drawTablePath(machine, random)
			machine.Disk.InjectErrors(func(operation storetest.Operation, name string) bool {
				return operation == storetest.OperationRead && name == badPath
			})
		case choice < 16:
			failRandomOperations(machine, random)
		case choice < 19:
			machine.CrashDuringSync(1+random.IntN(30), time.Second)
			machine.Start()
		default: // the commit log is trimmed meanwhile
			machine.Crash()
			time.Sleep(3 * idleFlushInterval)
			machine.Start()
		}
		time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
	}
	machine.Crash()
	machine.Start()
	time.Sleep(75 * time.Second) // includes a scrub
	finishWorkload()
}

// drawTablePath returns a table or run file of machine, or "".
func drawTablePath(machine *storetest.Machine, random *rand.Rand) string {
	directory := path.Join(storetest.GetRoleDirectory(wire.RoleStorage), []string{"", "", "runs"}[random.IntN(3)])
	names, _ := machine.Disk.List(directory) // a node that restarts empty has removed it
	names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != ".sst" })
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return path.Join(directory, names[random.IntN(len(names))])
}

// flipRandomBit ignores errors, because the node may delete the file, and the disk may be failing.
func flipRandomBit(machine *storetest.Machine, random *rand.Rand) {
	const metadataBytes = 1500
	file, err := machine.Disk.Open(drawTablePath(machine, random))
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return
	}
	offset, content := random.Int64N(info.Size()), []byte{0}
	if random.IntN(3) == 0 {
		offset = max(0, info.Size()-1-random.Int64N(metadataBytes))
	}
	if _, err := file.ReadAt(content, offset); err == nil {
		_, _ = file.WriteAt([]byte{content[0] ^ 1<<random.IntN(8)}, offset)
		_ = file.Sync()
	}
}

// failRandomOperations fails a share of one kind of the storage role's operations for a few seconds.
func failRandomOperations(machine *storetest.Machine, random *rand.Rand) {
	percent, failures := []int{1, 3, 15}[random.IntN(3)], rand.New(rand.NewPCG(random.Uint64(), 0))
	failing := []storetest.Operation{storetest.OperationRead, storetest.OperationRead, storetest.OperationWrite, storetest.OperationSync}[random.IntN(4)]
	machine.Disk.InjectErrors(func(operation storetest.Operation, name string) bool {
		return operation == failing && strings.HasPrefix(name, storetest.GetRoleDirectory(wire.RoleStorage)) && failures.IntN(100) < percent
	})
	time.Sleep(4 * time.Second)
	machine.Disk.InjectErrors(nil)
}
