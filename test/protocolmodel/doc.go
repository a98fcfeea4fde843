// Package protocolmodel estimates the latency and the packets of the commit
// protocol at any cluster size, on one core.
//
// The real client, sequencer, commit log and storage run in simulated time, with
// the reads and commits of the benchmark's peak workload:
//
//	go test ./test/protocolmodel -v -api-nodes 40 -log-nodes 15 -storage-nodes 40 -duration 500ms
//
// The model has no CPU time, duplicates or stream consumers, and omits the keys
// that no call reads. It therefore understates latency, and above all its tail.
// Use the ratio between two commits, and confirm it on real machines.
package protocolmodel
