package wire

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/health"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// ReportInterval is the time between a node's reports.
const ReportInterval = 200 * time.Millisecond

// FlushInterval is the longest time between the flushes of a healthy storage node.
const FlushInterval = 30 * time.Second

// Report is a store node's heartbeat.
type Report struct {
	// ProcessID is random, and Sequence counts that process's reports. A report
	// can arrive after later ones, on a connection that a partition had blocked.
	ProcessID uint64 `json:"process_id"`
	Sequence  uint64 `json:"sequence"`
	// RoundTrip is the shorter duration of the two previous reports, or 0 if one failed.
	RoundTrip time.Duration `json:"round_trip,omitempty"`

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
	// MaxExpiry is the highest Batch.Expiry in the log.
	MaxExpiry kv.Version `json:"max_expiry"`
}

// StorageReport describes a node's replicas.
type StorageReport struct {
	// Epoch is that of the topology at AppliedVersion.
	Epoch          Epoch      `json:"epoch"`
	AppliedVersion kv.Version `json:"applied_version"`
	DurableVersion kv.Version `json:"durable_version"`
	// IsOpening means that the node has not read its versions from disk yet.
	IsOpening bool `json:"opening,omitempty"`
	// NeedsReset means that the node cannot catch up. It serves no new version,
	// and deletes its data once it is a member of no range.
	NeedsReset bool `json:"needs_reset,omitempty"`
	// Incomplete holds the keys assigned at Epoch whose copy is not flushed yet.
	Incomplete []kv.Range `json:"incomplete,omitempty"`
	// BacklogPercent is the flush and compaction backlog. Writes stall at 100.
	BacklogPercent int `json:"backlog_percent,omitempty"`
	// UnflushedBytes estimates the disk space that the next flush needs.
	UnflushedBytes int64 `json:"unflushed_bytes,omitempty"`
	// Handoffs describes the handoff logs that the node keeps for others.
	Handoffs []HandoffReport `json:"handoffs,omitempty"`
	// Load is in one report per measurement period.
	Load *LoadReport `json:"load,omitempty"`
}

// LoadReport describes a node's ranges, with the bounds that they have at Epoch.
type LoadReport struct {
	Epoch  Epoch         `json:"epoch"`
	Ranges []RangeReport `json:"ranges"`
}

// Load is the size on disk and the rates per second of a replica or a node.
type Load struct {
	Bytes      int64 `json:"bytes,omitempty"`
	WriteKeys  int64 `json:"write_keys,omitempty"`
	WriteBytes int64 `json:"write_bytes,omitempty"`
	Reads      int64 `json:"reads,omitempty"`
}

// Add adds each field of other to l.
func (l *Load) Add(other Load) {
	l.Bytes += other.Bytes
	l.WriteKeys += other.WriteKeys
	l.WriteBytes += other.WriteBytes
	l.Reads += other.Reads
}

// Divide returns l with each field divided by divisor.
func (l Load) Divide(divisor int64) Load {
	return Load{l.Bytes / divisor, l.WriteKeys / divisor, l.WriteBytes / divisor, l.Reads / divisor}
}

// RangeReport describes one replica.
type RangeReport struct {
	Begin []byte `json:"begin"`
	Load
	// SizeSplitKey, if set, divides the bytes about evenly.
	SizeSplitKey []byte `json:"size_split,omitempty"`
	// LoadSplitKey, if set, has divided the operations about evenly for several periods.
	LoadSplitKey []byte `json:"load_split,omitempty"`
	// WasCleared means that one range clear has covered Begin and the keys around it, or the whole range.
	WasCleared bool `json:"cleared,omitempty"`
}

// ReportResponse answers a Report.
type ReportResponse struct {
	// IsSuperseded means that another process has registered under the node's name.
	IsSuperseded bool `json:"superseded,omitempty"`
	// TrimVersion is the committed OrderRecord.TrimVersion.
	TrimVersion kv.Version `json:"trim_version"`
	// AcceptedLossVersion is that of SequencerState.
	AcceptedLossVersion kv.Version `json:"accepted_loss_version,omitempty"`
}

// ClusterStatus is the leader's view of the cluster.
type ClusterStatus struct {
	// IsHealthy means that Problems is empty.
	IsHealthy bool     `json:"healthy"`
	Problems  []string `json:"problems"`
	// Details holds each of Problems with its action, and the warnings.
	Details []health.Problem `json:"details"`
	// FailureTolerance is how many more nodes, whichever they are, can fail
	// without loss of data or service. It is -1 if service is already affected.
	FailureTolerance int `json:"failure_tolerance"`

	Leader           string     `json:"leader"` // a node name
	Term             uint64     `json:"term"`
	ActiveVoterCount int        `json:"active_voter_count"`
	TargetVoterCount int        `json:"target_voter_count"`
	Epoch            Epoch      `json:"epoch"`
	Version          kv.Version `json:"version"`
	TrimVersion      kv.Version `json:"trim_version"`

	Admission Admission `json:"admission"`
	// ThrottleReason is empty unless Admission refuses something.
	ThrottleReason string `json:"throttle_reason,omitempty"`

	ReplicationFactor         int `json:"replication_factor"`
	RangeCount                int `json:"range_count"`
	MovingRangeCount          int `json:"moving_range_count"`
	UnderReplicatedRangeCount int `json:"under_replicated_range_count"`
	UnavailableRangeCount     int `json:"unavailable_range_count"`
	// DiscardedRangeCount counts the ranges that an operator has given up, until they have new replicas.
	DiscardedRangeCount int `json:"discarded_range_count,omitempty"`

	Nodes []NodeStatus `json:"nodes"`
	// HotRanges holds the busiest ranges, busiest first.
	HotRanges []RangeStatus `json:"hot_ranges"`
	// UnavailableRanges holds the first of the ranges that have no current replica.
	UnavailableRanges []RangeStatus `json:"unavailable_ranges,omitempty"`
}

// NodeStatus describes one store node, as of its last report.
type NodeStatus struct {
	Node
	Load
	// IsReporting is false if the figures below are old or unknown.
	IsReporting      bool   `json:"reporting"`
	IsVoter          bool   `json:"voter"`
	NeedsReset       bool   `json:"needs_reset"`
	ReplicaCount     int    `json:"replica_count"`
	LearnerCount     int    `json:"learner_count"`
	LagMilliseconds  int64  `json:"lag_ms"`
	DiskTotalBytes   uint64 `json:"disk_total_bytes"`
	DiskFreeBytes    uint64 `json:"disk_free_bytes"`
	LogRetainedBytes int64  `json:"log_retained_bytes"`
	// HandoffBytes is the size of the writes that other nodes keep for this one while it is absent.
	HandoffBytes int64 `json:"handoff_bytes"`
}

// RangeStatus describes one range. Its Load is the mean of its replicas.
type RangeStatus struct {
	// BeginPrefix is the start of the first key in hexadecimal, too short to hold item data.
	BeginPrefix string `json:"begin_prefix"`
	// EndPrefix is the next range's BeginPrefix, or empty for the last range.
	EndPrefix string   `json:"end_prefix"`
	Replicas  []string `json:"replicas"` // node names
	Load
}
