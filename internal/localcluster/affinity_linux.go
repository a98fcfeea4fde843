package localcluster

import (
	"errors"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// minCoresPerNode is the share below which a node must be free to use any core.
const minCoresPerNode = 3

// startOnCores starts a node on its share of the cores. Its threads then wake on cores that have
// their data cached, and its event loops never wait behind those of another node.
func startOnCores(command *exec.Cmd, nodeIndex, nodeCount int) error {
	if runtime.NumCPU() < minCoresPerNode*nodeCount || os.Getenv("GOMAXPROCS") != "" {
		return command.Start()
	}
	runtime.LockOSThread() // the child inherits this thread's affinity
	defer runtime.UnlockOSThread()
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	if err := unix.SchedSetaffinity(0, selectCores(&allowed, nodeIndex, nodeCount)); err != nil {
		return err
	}
	return errors.Join(command.Start(), unix.SchedSetaffinity(0, &allowed))
}

// selectCores returns one of nodeCount disjoint parts of allowed.
func selectCores(allowed *unix.CPUSet, nodeIndex, nodeCount int) *unix.CPUSet {
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	selected := &unix.CPUSet{}
	for index, core := range cores {
		if index*nodeCount/len(cores) == nodeIndex {
			selected.Set(core)
		}
	}
	return selected
}
