package status

import (
	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Report is the state of a cluster, and the output of `lamina status --json`.
type Report struct {
	// ClusterStatus has the problems of every source. Its other fields are zero unless HasStoreStatus.
	wire.ClusterStatus
	// HasStoreStatus is false on FoundationDB, and while the sequencer has no leader.
	HasStoreStatus bool `json:"has_store_status"`
	// IsUnavailable means that the store answered neither for its status nor for a read.
	IsUnavailable bool          `json:"unavailable"`
	Facts         []health.Fact `json:"facts"`
	// DownRegions names the regions of which no store node answers.
	DownRegions []string `json:"down_regions,omitempty"`

	// Traffic is the sum over the APINodes that answered, or nil if none did.
	Traffic   *Traffic     `json:"traffic"`
	APINodes  []APINode    `json:"api_nodes"`
	Nodes     []StoreNode  `json:"nodes"`
	Tables    []Table      `json:"tables"`
	HotItems  []HotItem    `json:"hot_items"`
	HotRanges []NamedRange `json:"hot_ranges"`
	// UnavailableRanges holds the first of the ranges that have no current replica.
	UnavailableRanges []NamedRange `json:"unavailable_ranges,omitempty"`
}

// Traffic describes the calls of the last few seconds.
type Traffic struct {
	// Reads, Writes and OtherCalls are answered calls per second.
	Reads      float64 `json:"reads"`
	Writes     float64 `json:"writes"`
	OtherCalls float64 `json:"other_calls"`
	// Refused and Failed are the calls per second that were throttled or ended with a 5xx status.
	Refused float64 `json:"refused"`
	Failed  float64 `json:"failed"`
	// Slow is the calls per second above their node's --slow-call-threshold. SlowCauses has the most frequent causes.
	Slow       float64        `json:"slow"`
	SlowCauses []SlowCallRate `json:"slow_causes,omitempty"`
	// The latencies are in seconds, and nil without a call.
	ReadP50  *float64 `json:"read_p50_seconds"`
	ReadP99  *float64 `json:"read_p99_seconds"`
	WriteP50 *float64 `json:"write_p50_seconds"`
	WriteP99 *float64 `json:"write_p99_seconds"`
}

func (t *Traffic) getTotal() float64 { return t.Reads + t.Writes + t.OtherCalls + t.Refused + t.Failed }

// maxRoundingError is far below the rate of one call in a Monitor's window.
const maxRoundingError = 1e-6

// sumTraffic returns nil if there is no activity.
func sumTraffic(activities ...*activity) *Traffic {
	if len(activities) == 0 {
		return nil
	}
	var traffic Traffic
	durations := map[callKind]histogram{readCall: {}, writeCall: {}, otherCall: {}}
	for kind, answered := range map[callKind]*float64{readCall: &traffic.Reads, writeCall: &traffic.Writes, otherCall: &traffic.OtherCalls} {
		for _, node := range activities {
			rates := node.Calls[kind]
			durations[kind].addHistogram(rates.Durations)
			// A sample can fall between a call's error count and its duration, and the subtraction is inexact.
			if rate := rates.Durations.getTotal() - rates.Refused - rates.Failed; rate > maxRoundingError {
				*answered += rate
			}
			traffic.Refused += rates.Refused
			traffic.Failed += rates.Failed
		}
	}
	traffic.Slow, traffic.SlowCauses = sumSlowCalls(activities)
	traffic.ReadP50 = durations[readCall].estimateQuantile(0.5)
	traffic.ReadP99 = durations[readCall].estimateQuantile(0.99)
	traffic.WriteP50 = durations[writeCall].estimateQuantile(0.5)
	traffic.WriteP99 = durations[writeCall].estimateQuantile(0.99)
	return &traffic
}

// APINode describes one API node. If it did not answer, it has no Version or Traffic.
type APINode struct {
	Name    string `json:"name"`
	Region  string `json:"region,omitempty"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	State   string `json:"state"`
	// NotReadyReason is set if the node runs but cannot serve calls.
	NotReadyReason string   `json:"not_ready_reason,omitempty"`
	Version        string   `json:"version"`
	Traffic        *Traffic `json:"traffic"`
}

// StoreNode describes one store node. Version is empty if it did not answer.
type StoreNode struct {
	wire.NodeStatus
	State   string `json:"state"`
	Version string `json:"version"`
}

// Usage is the last background measurement of a table or an index.
type Usage struct {
	ItemCount int64 `json:"item_count"`
	SizeBytes int64 `json:"size_bytes"`
	// AgeSeconds is nil if the time of the measurement is unknown. It can be up to maxSchemaAge too low.
	AgeSeconds *float64 `json:"age_seconds"`
}

// Table describes one table.
type Table struct {
	id   uint32
	Name string `json:"name"`
	// Calls is the calls per second that use the table, on the API nodes that answered.
	Calls float64 `json:"calls"`
	// Usage is nil until the table has been measured.
	Usage     *Usage  `json:"usage"`
	Indexes   []Index `json:"indexes"`
	HasStream bool    `json:"has_stream"`
	// Consumer is nil if nobody has read the present stream in the last day, or if IsConsumerUnknown.
	Consumer *Consumer `json:"consumer"`
	// IsConsumerUnknown means that the read of the consumers failed.
	IsConsumerUnknown bool `json:"consumer_unknown,omitempty"`
}

// Index describes one secondary index.
type Index struct {
	id            uint32
	Name          string `json:"name"`
	IsBackfilling bool   `json:"backfilling"`
	Usage         *Usage `json:"usage"`
	// Reads is the Query and Scan pages per second.
	Reads float64 `json:"reads"`
	// EntryWrites is the entries per second that the calls set or clear.
	EntryWrites float64 `json:"entry_writes"`
}

// HotItem is a partition key value with much load. A Scan of Table with Segment and
// TotalSegments returns its items, and few others.
type HotItem struct {
	Table         string `json:"table"`
	Segment       int    `json:"segment"`
	TotalSegments int    `json:"total_segments"`
	// GroupedWrites is the writes per second that commit through a write queue.
	GroupedWrites float64 `json:"grouped_writes"`
	// FailedConditions is the writes per second whose condition on the item fails.
	FailedConditions float64 `json:"failed_conditions"`
	// StoreOperations is the reads and writes per second on each replica. A group counts as one of each.
	StoreOperations float64 `json:"store_operations"`
}

// Consumer describes all the readers of one stream, which a server can tell apart only by their access keys.
type Consumer struct {
	// IdleSeconds is the time since the last GetRecords or GetTransactions call.
	IdleSeconds float64 `json:"idle_seconds"`
	// LagSeconds is the highest age of a page's first record, at that time.
	LagSeconds float64 `json:"lag_seconds"`
	// StoppedAccessKeys read the stream for over a minute, but not in the last one.
	StoppedAccessKeys []string `json:"stopped_access_keys,omitempty"`
	OpenShardCount    int      `json:"open_shards"`
	// PartialReaders have read the stream for over a minute, but not all its open shards in the last one.
	PartialReaders []PartialReader `json:"partial_readers,omitempty"`
}

// PartialReader is an access key that reads only some shards of a stream.
type PartialReader struct {
	AccessKeyID      string `json:"access_key"`
	UnreadShardCount int    `json:"unread_shards"`
}

// NamedRange is a key range.
type NamedRange struct {
	wire.RangeStatus
	// Content names the tables, indexes and streams in the range. In a hot range, it names
	// those that have load, with their shares.
	Content string `json:"content"`
}
