package admin

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/base/health"
)

func (a *Access) readCertificateExpiry() (time.Time, error) {
	certificate, err := a.loadCertificate(nil)
	if err != nil {
		return time.Time{}, err
	}
	return health.GetChainExpiry(certificate), nil
}

// ListProblems reports an admin certificate that is invalid or expires soon. A load balancer verifies it in its checks of /ready.
func (a *Access) ListProblems() []health.Problem {
	const action = "Replace the files of --admin-tls-cert and --admin-tls-key, after the load balancer and Prometheus trust the new certificate. No restart is needed."
	if !a.UsesTLS() {
		return nil
	}
	expiry, err := a.readCertificateExpiry()
	if err != nil {
		return []health.Problem{{Message: "the admin certificate cannot be loaded: " + err.Error(), Action: action}}
	}
	return health.CheckExpiry("the admin certificate", expiry, action)
}

func (a *Access) newCertificateMetrics() prometheus.Gatherer {
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lamina_admin_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the admin certificate or its chain expires; 0 if it cannot be loaded, and +Inf without TLS.",
	}, func() float64 {
		if !a.UsesTLS() {
			return math.Inf(1)
		}
		expiry, err := a.readCertificateExpiry()
		if err != nil {
			return 0
		}
		return float64(expiry.Unix())
	}))
	return registry
}
