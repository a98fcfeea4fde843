package status

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/base/wait"
)

const (
	// readinessInterval is also the timeout of a check, and equals that of /ready.
	readinessInterval time.Duration = time.Second
	// maxFailedCheckCount consecutive failures are tolerated, so that an election changes no node's state.
	maxFailedCheckCount int = 2
)

// Readiness tracks whether an API node can serve calls. A load balancer sends none to a node whose
// /ready fails, so the node's error counts do not show that state. It is safe for concurrent use.
type Readiness struct {
	check func(context.Context) error
	// failure is nil while the node is ready.
	failure atomic.Pointer[error]
}

// NewReadiness returns a Readiness that is negative until Run has seen check succeed.
func NewReadiness(check func(context.Context) error, registerer prometheus.Registerer) *Readiness {
	readiness := &Readiness{check: check}
	readiness.failure.Store(new(errors.New("starting")))
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lamina_api_ready", Help: "1 while the API node can serve calls; 0 after three consecutive failures of the check behind /ready.",
	}, func() float64 {
		if readiness.GetFailure() != nil {
			return 0
		}
		return 1
	})
	return readiness
}

// GetFailure returns the reason why the node cannot serve, or nil. It does not block.
func (r *Readiness) GetFailure() error {
	if failure := r.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Run repeats the check until ctx ends.
func (r *Readiness) Run(ctx context.Context) {
	failedCount := 0
	for deadline := time.Now(); wait.Sleep(ctx, time.Until(deadline)); {
		deadline = time.Now().Add(readinessInterval)
		checkContext, cancel := context.WithDeadline(ctx, deadline)
		err := r.check(checkContext)
		cancel()
		if err == nil {
			failedCount = 0
			r.failure.Store(nil)
			continue
		}
		failedCount++
		if failedCount > maxFailedCheckCount {
			r.failure.Store(&err)
		}
	}
}
