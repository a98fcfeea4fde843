package capture

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const metricsInterval = 2 * time.Second

type metrics struct {
	isEnabled, lagSeconds prometheus.Gauge
	writtenBytes          *prometheus.CounterVec
	gapCount              prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		isEnabled:  factory.NewGauge(prometheus.GaugeOpts{Name: "lamina_backup_enabled", Help: "1 while the cluster keeps a continuous backup."}),
		lagSeconds: factory.NewGauge(prometheus.GaugeOpts{Name: "lamina_backup_lag_seconds", Help: "Time for which commits have not been restorable; 0 without a backup."}),
		writtenBytes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lamina_backup_written_bytes_total", Help: "Bytes of log, merged and snapshot files that this node has written.",
		}, []string{"kind"}),
		gapCount: factory.NewCounter(prometheus.CounterOpts{Name: "lamina_backup_gaps_total", Help: "Gaps in the backup, from outages or lost files, that this node has detected."}),
	}
}

// RegisterDisabledMetrics exports the metrics of a node that has no Runner.
func RegisterDisabledMetrics(registerer prometheus.Registerer) { newMetrics(registerer) }

// refreshMetrics runs until ctx ends. Every node reports the lag, so that it is exported when the coordinator is stuck.
func (r *Runner) refreshMetrics(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, metricsInterval) {
		switch status, err := GetStatus(ctx, r.config.Store); {
		case err != nil:
		case status.IsRunning():
			r.metrics.isEnabled.Set(1)
			r.metrics.lagSeconds.Set(status.GetLag().Seconds())
		default:
			r.metrics.isEnabled.Set(0)
			r.metrics.lagSeconds.Set(0)
		}
	}
}
