package status

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

const (
	durationMetric = "lamina_api_request_duration_seconds"
	errorMetric    = "lamina_api_errors_total"
	tableMetric    = "lamina_api_table_calls_total"

	sampleInterval = time.Second
	// windowSampleCount samples span the five seconds over which rates are measured.
	windowSampleCount = 6
)

// callKind groups operations.
type callKind string

const (
	readCall  callKind = "read"
	writeCall callKind = "write"
	// otherCall covers the schema and stream operations, and PartiQL, whose operations can read or write.
	otherCall callKind = "other"
)

func classifyOperation(operation string) callKind {
	switch operation {
	case "GetItem", "BatchGetItem", "TransactGetItems", "Query", "Scan":
		return readCall
	case "PutItem", "UpdateItem", "DeleteItem", "BatchWriteItem", "TransactWriteItems":
		return writeCall
	default:
		return otherCall
	}
}

// calls holds the counts, or the rates per second, of one callKind.
type calls struct {
	// Durations covers every call, the refused and failed ones too.
	Durations histogram `json:"durations"`
	// Refused calls were throttled, and Failed ones ended with a 5xx status. An error
	// that the caller caused, such as a failed condition, is an answer.
	Refused float64 `json:"refused"`
	Failed  float64 `json:"failed"`
}

// activity is what an API node has served recently.
type activity struct {
	Calls map[callKind]calls `json:"calls"`
	// These are rates per second. TableCalls is keyed by name, and IndexReads and IndexWrites by id.
	TableCalls       map[string]float64 `json:"table_calls"`
	IndexReads       map[uint32]float64 `json:"index_reads"`
	IndexWrites      map[uint32]float64 `json:"index_writes"`
	GroupedWrites    []partitionRate    `json:"grouped_writes"`
	FailedConditions []partitionRate    `json:"failed_conditions"`
	SlowCalls        []SlowCallRate     `json:"slow_calls"`
}

type partitionRate struct {
	hotkey.Partition
	Rate float64
}

// LoadSource has the figures of the table layer that are not metrics. *table.Service implements it.
type LoadSource interface {
	GetIndexWriteRates() map[uint32]float64
	TakeIndexReadCounts() map[uint32]int
	TakeGroupedWriteCounts() map[hotkey.Partition]int
	TakeFailedConditionCounts() map[hotkey.Partition]int
}

// sample holds a node's counters at one time.
type sample struct {
	time           time.Time
	calls          map[callKind]*calls
	callsByTable   map[string]float64
	slowCallCounts map[slowCause]float64
	// These cover only the time since the previous sample.
	indexReadCounts       map[uint32]int
	indexWriteRates       map[uint32]float64
	groupedWriteCounts    map[hotkey.Partition]int
	failedConditionCounts map[hotkey.Partition]int
}

// Monitor derives an API node's recent activity from its metrics. It is safe for concurrent use.
type Monitor struct {
	gatherer prometheus.Gatherer
	source   LoadSource

	mutex  sync.Mutex
	window []sample
}

// NewMonitor returns a Monitor of the API server's and the table layer's metrics in gatherer.
func NewMonitor(gatherer prometheus.Gatherer, source LoadSource) *Monitor {
	monitor := &Monitor{gatherer: gatherer, source: source}
	monitor.window = []sample{monitor.takeSample()}
	return monitor
}

// Run samples the metrics until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for wait.Sleep(ctx, sampleInterval) {
		m.addSample(m.takeSample())
	}
}

func (m *Monitor) takeSample() sample {
	current := gatherSample(m.gatherer)
	current.indexWriteRates, current.groupedWriteCounts = m.source.GetIndexWriteRates(), m.source.TakeGroupedWriteCounts()
	current.indexReadCounts, current.failedConditionCounts = m.source.TakeIndexReadCounts(), m.source.TakeFailedConditionCounts()
	return current
}

func gatherSample(gatherer prometheus.Gatherer) sample {
	current := sample{time: time.Now(), calls: map[callKind]*calls{}, callsByTable: map[string]float64{}}
	current.slowCallCounts = map[slowCause]float64{}
	for _, kind := range []callKind{readCall, writeCall, otherCall} {
		current.calls[kind] = &calls{Durations: histogram{}}
	}
	families, _ := gatherer.Gather() // With an error it still returns the consistent families, and /metrics reports it.
	for _, family := range families {
		for _, series := range family.GetMetric() {
			current.addSeries(family.GetName(), series)
		}
	}
	return current
}

func (s *sample) addSeries(name string, series *dto.Metric) {
	switch name {
	case durationMetric:
		s.calls[classifyOperation(getLabel(series, "operation"))].Durations.addSeries(series.GetHistogram())
	case errorMetric:
		counts := s.calls[classifyOperation(getLabel(series, "operation"))]
		switch getLabel(series, "code") {
		case "ThrottlingException":
			counts.Refused += series.GetCounter().GetValue()
		case "ServiceUnavailable", "OutcomeUnknown", "InternalServerError":
			counts.Failed += series.GetCounter().GetValue()
		}
	case slowCallMetric:
		s.slowCallCounts[slowCause{getLabel(series, "phase"), getLabel(series, "peer")}] = series.GetCounter().GetValue()
	case tableMetric:
		s.callsByTable[getLabel(series, "table")] += series.GetCounter().GetValue()
	}
}

func getLabel(series *dto.Metric, name string) string {
	for _, label := range series.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}

func (m *Monitor) addSample(current sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.window = append(m.window[max(0, len(m.window)+1-windowSampleCount):], current)
}

func (m *Monitor) measureActivity() *activity {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	first, last := m.window[0], m.window[len(m.window)-1]
	seconds := max(last.time.Sub(first.time), sampleInterval).Seconds()
	result := &activity{Calls: map[callKind]calls{}, SlowCalls: measureSlowCalls(&first, &last, seconds)}
	for kind, counts := range last.calls {
		earlier := first.calls[kind]
		result.Calls[kind] = calls{
			Durations: counts.Durations.getRates(earlier.Durations, seconds),
			Refused:   (counts.Refused - earlier.Refused) / seconds,
			Failed:    (counts.Failed - earlier.Failed) / seconds,
		}
	}
	result.addTableLoad(m.window, seconds)
	return result
}

// addTableLoad sets the rates of tables, indexes and contended items in a window that lasts seconds.
func (a *activity) addTableLoad(window []sample, seconds float64) {
	a.TableCalls, a.IndexReads, a.IndexWrites = map[string]float64{}, map[uint32]float64{}, map[uint32]float64{}
	for tableName, count := range window[len(window)-1].callsByTable {
		if increase := count - window[0].callsByTable[tableName]; increase > 0 {
			a.TableCalls[tableName] = increase / seconds
		}
	}
	groupedCounts, failedCounts := map[hotkey.Partition]int{}, map[hotkey.Partition]int{}
	for _, current := range window[1:] {
		for indexID, count := range current.indexReadCounts {
			a.IndexReads[indexID] += float64(count) / seconds
		}
		for indexID, rate := range current.indexWriteRates {
			a.IndexWrites[indexID] += rate / float64(len(window)-1)
		}
		for partition, count := range current.groupedWriteCounts {
			groupedCounts[partition] += count
		}
		for partition, count := range current.failedConditionCounts {
			failedCounts[partition] += count
		}
	}
	a.GroupedWrites, a.FailedConditions = listHotPartitions(groupedCounts, seconds), listHotPartitions(failedCounts, seconds)
}

// listHotPartitions returns the rates of at least minHotItemRate among counts, which cover seconds.
func listHotPartitions(counts map[hotkey.Partition]int, seconds float64) (rates []partitionRate) {
	for partition, count := range counts {
		if rate := float64(count) / seconds; rate >= minHotItemRate {
			rates = append(rates, partitionRate{partition, rate})
		}
	}
	return rates
}
