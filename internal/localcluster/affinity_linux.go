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

// startOnCores starts a node on its share of the cores plus one. Its threads then
// wake on cores that have their data cached.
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

// selectCores returns one of nodeCount evenly spaced, overlapping parts of allowed.
func selectCores(allowed *unix.CPUSet, nodeIndex, nodeCount int) *unix.CPUSet {
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	selected, width := &unix.CPUSet{}, min((len(cores)+nodeCount-1)/nodeCount+1, len(cores))
	for _, core := range cores[nodeIndex*(len(cores)-width)/(nodeCount-1):][:width] {
		selected.Set(core)
	}
	return selected
}
