// Package faults tests Lamina's promises on real processes, built from this
// checkout. Each test starts a cluster, runs the workload of package history,
// injects a fault, waits for recovery and checks the recorded history.
//
// A compact subset runs by default. LAMINA_TEST_FAULTS=full selects all tests,
// and LAMINA_TEST_SEED selects another workload and other nodes.
package faults
