// Package simulation tests the store, the mapping and the protocol together in
// testing/synctest bubbles, on a faulty network and faulty disks.
//
// A seed selects the cluster, the workload and the faults. It does not control
// goroutine scheduling, so a failure prints the whole event log of its run.
// docs/develop/simulation.md has the commands.
package simulation
