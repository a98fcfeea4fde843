package wire

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// ReportInterval is the time between a node's reports.
const ReportInterval = 200 * time.Millisecond

// Report is a store node's heartbeat.
type Report struct {
	Node           NodeID         `json:"node"`
	DiskTotalBytes uint64         `json:"disk_total_bytes"`
	DiskFreeBytes  uint64         `json:"disk_free_bytes"`
	Log            *LogReport     `json:"log,omitempty"`
	Storage        *StorageReport `json:"storage,omitempty"`
}

// LogReport describes a node's commit log.
type LogReport struct {
	// RetainedBytes is the size of the segments that are not trimmed yet.
	RetainedBytes int64 `json:"retained_bytes"`
	// QueuedBytes is the size of the batches that wait for the disk.
	QueuedBytes int64 `json:"queued_bytes"`
}

// StorageReport describes a node's replicas.
type StorageReport struct {
	// Epoch is that of the topology at AppliedVersion.
	Epoch          Epoch      `json:"epoch"`
	AppliedVersion kv.Version `json:"applied_version"`
	DurableVersion kv.Version `json:"durable_version"`
}

// ReportResponse answers a Report.
type ReportResponse struct {
	// TrimVersion is the committed OrderRecord.TrimVersion.
	TrimVersion kv.Version `json:"trim_version"`
}

// ClusterStatus is the leader's view of the cluster.
type ClusterStatus struct {
	IsHealthy bool `json:"healthy"`
}
