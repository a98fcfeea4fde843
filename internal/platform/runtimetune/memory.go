package runtimetune

import "github.com/KimMachineGun/automemlimit/memlimit"

// GetAvailableMemory returns the machine's memory, or the limit of the process's cgroup if that is lower.
func GetAvailableMemory() (uint64, error) {
	machineBytes, err := memlimit.FromSystem()
	if cgroupBytes, cgroupErr := memlimit.FromCgroup(); cgroupErr == nil { // it fails if there is no limit
		return min(machineBytes, cgroupBytes), err
	}
	return machineBytes, err
}
