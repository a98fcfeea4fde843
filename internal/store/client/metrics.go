package client

import "github.com/prometheus/client_golang/prometheus"

func newStepHistograms() *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "lamina_store_step_seconds",
		Help:    "Duration of one exchange with the store: a read version, a read message, the appends of a batch, or its submission.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 1.4, 22),
	}, []string{"step"})
}

// RegisterMetrics adds the Client's metrics to registerer.
func (c *Client) RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(c.stepSeconds)
}

func (c *Client) startStepTimer(step string) *prometheus.Timer {
	return prometheus.NewTimer(c.stepSeconds.WithLabelValues(step))
}
