package maintenance

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	failureCount     *prometheus.CounterVec
	backfilledCount  prometheus.Counter
	backfillProgress *prometheus.GaugeVec
	expiredCount     *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		failureCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lamina_maintenance_failures_total",
			Help: "Runs of a background task that failed and will be retried.",
		}, []string{"task"}),
		backfilledCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "lamina_backfill_items_total",
			Help: "Items that this node has processed for new indexes.",
		}),
		backfillProgress: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "lamina_backfill_progress_ratio",
			Help: "Completed fraction of each running backfill. One node reports it.",
		}, []string{"table", "index"}),
		expiredCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lamina_ttl_expired_items_total",
			Help: "Items that this node found expired, and deleted unless they were changed concurrently.",
		}, []string{"table"}),
	}
}

// ListTableMetrics returns the metrics whose one label is a table's name.
func (r *Runner) ListTableMetrics() []*prometheus.MetricVec {
	return []*prometheus.MetricVec{r.metrics.expiredCount.MetricVec}
}
