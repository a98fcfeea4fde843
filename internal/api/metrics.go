package api

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

// otherOperation labels every unsupported operation, so clients cannot create series.
const otherOperation = "other"

type metrics struct {
	// durations creates an operation's series at its first call, and then avoids the label lookup.
	durations map[string]func() prometheus.Observer
	errors    *prometheus.CounterVec
}

func newMetrics(server *Server) *metrics {
	factory := promauto.With(server.config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lamina_api_reload_failed", Help: "1 while the credentials file or the client certificate is unreadable or invalid.",
	}, func() float64 {
		if server.GetReloadFailure() != nil {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lamina_api_certificate_expiry_timestamp_seconds", Help: "Unix time at which the certificate that clients see expires; 0 without TLS.",
	}, func() float64 { return float64(max(0, server.getCertificateExpiry().Unix())) })
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "lamina_api_request_duration_seconds",
		Help:    "Time from a call's headers to its encoded response, for failed calls too.",
		Buckets: []float64{.0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 5.5, 10}, // Calls that time out end just after 5 s.
		// The status reads the native buckets.
		NativeHistogramBucketFactor: 1.1,
	}, []string{"operation"})
	m := &metrics{
		durations: map[string]func() prometheus.Observer{},
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lamina_api_errors_total", Help: "Error responses, by the protocol's error code.",
		}, []string{"operation", "code"}),
	}
	for _, operation := range append(protocol.ListOperations(), otherOperation) {
		m.durations[operation] = sync.OnceValue(func() prometheus.Observer { return durations.WithLabelValues(operation) })
	}
	return m
}

func (m *metrics) getLabel(operation string) string {
	if m.durations[operation] == nil {
		return otherOperation
	}
	return operation
}

func (m *metrics) observeDuration(operation string, duration time.Duration) {
	m.durations[m.getLabel(operation)]().Observe(duration.Seconds())
}

func (m *metrics) countError(operation, code string) {
	m.errors.WithLabelValues(m.getLabel(operation), code).Inc()
}
