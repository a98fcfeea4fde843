package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/conflict"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/ordering"
)

var verdictLabels = [...]string{conflict.Committed: "committed", conflict.Conflicted: "conflict", conflict.TooOld: "too_old"}

type metrics struct {
	transactions                        [len(verdictLabels)]prometheus.Counter
	transfers                           *prometheus.CounterVec
	unsafeHolders                       prometheus.Counter
	elections, diskErrors               prometheus.Counter
	forwardRequests                     prometheus.Counter
	term, activeVoters, retainedRecords prometheus.Gauge
	syncSeconds, commitSeconds          prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "lamina_sequencer_"
	factory := promauto.With(registerer)
	buckets := prometheus.ExponentialBuckets(0.00025, 2, 14)
	m := &metrics{
		elections:       factory.NewCounter(prometheus.CounterOpts{Name: prefix + "elections_total", Help: "Elections that this node won."}),
		diskErrors:      factory.NewCounter(prometheus.CounterOpts{Name: prefix + "disk_errors_total", Help: "Failed attempts to read or write the Raft log."}),
		term:            factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "term", Help: "Raft term."}),
		activeVoters:    factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "active_voters", Help: "Voters in contact with this node if it is the leader, otherwise 0."}),
		retainedRecords: factory.NewGauge(prometheus.GaugeOpts{Name: prefix + "retained_records", Help: "Applied entries that the log retains, nearly all order records."}),
		syncSeconds:     factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + "sync_seconds", Help: "Duration of a synced Raft log write.", Buckets: buckets}),
		commitSeconds:   factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + "commit_seconds", Help: "Time from proposing an order record to sending its verdicts.", Buckets: buckets}),
	}
	m.forwardRequests = factory.NewCounter(prometheus.CounterOpts{
		Name: prefix + "forward_requests_total", Help: "Requests for a batch that reached this region later than its order record.",
	})
	m.transfers = factory.NewCounterVec(prometheus.CounterOpts{
		Name: prefix + "transfers_total", Help: "Transfers of the leadership that this node started.",
	}, []string{"reason"})
	transactions := factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "transactions_total", Help: "Decided transactions."}, []string{"verdict"})
	for verdict, label := range verdictLabels {
		m.transactions[verdict] = transactions.WithLabelValues(label)
	}
	m.unsafeHolders = transactions.WithLabelValues("unsafe_holders")
	return m
}

func (m *metrics) countTransactions(statistics *ordering.Statistics) {
	for verdict, count := range statistics.VerdictCounts {
		m.transactions[verdict].Add(float64(count))
	}
	m.unsafeHolders.Add(float64(statistics.UnsafeHolderCount))
}
