package write

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

type writeMetrics struct {
	replays, tokenless              prometheus.Counter
	conflicts, unknownCommits       prometheus.Counter
	adds, forwards, forwardFailures prometheus.Counter
	redirects, reservations         prometheus.Counter
	groupSize, groupSeconds         prometheus.Histogram
}

func newWriteMetrics(registerer prometheus.Registerer) *writeMetrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &writeMetrics{
		replays:         newCounter("lamina_write_replays_total", "Writes answered with the result recorded under their token."),
		tokenless:       newCounter("lamina_writes_without_token_total", "Writes whose client sent no token and no invocation id, so that a retry can apply twice."),
		conflicts:       newCounter("lamina_write_conflicts_total", "Store transactions of writes that a conflict aborted."),
		unknownCommits:  newCounter("lamina_write_unknown_commits_total", "Store transactions of writes whose outcome had to be settled through the token."),
		adds:            newCounter("lamina_write_adds_total", "Item updates submitted as commit-time adds."),
		forwards:        newCounter("lamina_write_forwards_total", "Writes to contended items that were sent to another API node."),
		forwardFailures: newCounter("lamina_write_forward_failures_total", "Forwarded writes that got no reply."),
		redirects:       newCounter("lamina_write_redirects_total", "Writes that a queue sent on to an older queue with one of their items."),
		reservations:    newCounter("lamina_write_reservations_total", "Requests that reserved the keys of queued writes before they were read."),
		groupSize: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lamina_write_group_calls", Help: "Calls per store transaction on contended items.", Buckets: prometheus.ExponentialBuckets(1, 2, 11),
		}),
		groupSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "lamina_write_group_seconds", Help: "Time to read, evaluate and commit one group.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 10),
		}),
	}
}

func (m *writeMetrics) observeCall(c *call) {
	if c.token.Source == token.SourceGenerated {
		m.tokenless.Inc()
	}
	if c.cause == nil && c.isReplay {
		m.replays.Inc()
	}
}

func (m *writeMetrics) observeCommitError(err error) {
	if errors.Is(err, kv.ErrConflict) {
		m.conflicts.Inc()
	} else if errors.Is(err, kv.ErrUnknownOutcome) {
		m.unknownCommits.Inc()
	}
}
