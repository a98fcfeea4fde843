package api

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/calltrace"
)

// This file publishes the phases of calls: in histograms, in the log if a call was slow, and in a header on request.

const (
	// callsPerPhaseSample keeps the histograms, of which a call has up to ten, to about 0.1% of the CPU time.
	callsPerPhaseSample uint32 = 64

	// One stall makes many calls slow at once, so the log allows a burst.
	maxSlowLogsPerSecond rate.Limit = 10
	maxSlowLogBurst      int        = 500
)

// timingRecorder is safe for concurrent use.
type timingRecorder struct {
	logger       *slog.Logger
	phaseSeconds *prometheus.HistogramVec
	slowCalls    *prometheus.CounterVec
	logLimiter   *rate.Limiter
	// omittedCount counts the slow calls above the rate since the last logged one.
	omittedCount atomic.Int64
}

func newTimingRecorder(config *Config) *timingRecorder {
	factory := promauto.With(config.Registerer)
	return &timingRecorder{
		logger: config.Logger, logLimiter: rate.NewLimiter(maxSlowLogsPerSecond, maxSlowLogBurst),
		slowCalls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "lamina_api_slow_calls_total",
			Help: "Interactive calls above --slow-call-threshold, by their longest phase and the node that it waited for.",
		}, []string{"phase", "peer"}),
		phaseSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "lamina_api_phase_seconds",
			Help:    "Time in each phase that a call passed through, for a random 1 in 64 interactive calls.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}, []string{"kind", "phase"}),
	}
}

func (c *connection) summarizePhases() calltrace.Summary {
	var trace *calltrace.Trace
	if c.hasTicket {
		trace = &c.ticket.Trace
	}
	return trace.Summarize(c.loopDelay, c.endTime.Sub(c.startTime))
}

// recordCall also sets c.serverTiming. Batch work and schema calls are slow by design, so it counts neither.
func (r *timingRecorder) recordCall(c *connection, duration time.Duration) {
	c.serverTiming = nil
	if bytes.EqualFold(c.getField(fieldTiming), []byte("true")) {
		c.serverTiming = formatServerTiming(c.summarizePhases())
	}
	if !c.request.IsInteractive() {
		return
	}
	if rand.Uint32()%callsPerPhaseSample == 0 {
		kind := "read"
		if c.request.MayWrite() {
			kind = "write"
		}
		for phase, phaseDuration := range c.summarizePhases().Durations {
			if phaseDuration > 0 {
				r.phaseSeconds.WithLabelValues(kind, calltrace.Phase(phase).String()).Observe(phaseDuration.Seconds())
			}
		}
	}
	if c.loopDelay+duration >= c.server.config.SlowCallThreshold {
		r.recordSlowCall(c)
	}
}

func (r *timingRecorder) recordSlowCall(c *connection) {
	summary := c.summarizePhases()
	longest, peer := summary.FindMainCause()
	r.slowCalls.WithLabelValues(longest.String(), peer).Inc()
	if !r.logLimiter.Allow() {
		r.omittedCount.Add(1)
		return
	}
	attributes := c.describeCall()
	if omittedCount := r.omittedCount.Swap(0); omittedCount > 0 {
		attributes = append(attributes, slog.Int64("omitted_slow_calls", omittedCount))
	}
	r.logger.LogAttrs(context.Background(), slog.LevelInfo, "slow call", attributes...)
}

// describeCall returns the log attributes of a finished call. They hold no item data.
func (c *connection) describeCall() []slog.Attr {
	summary := c.summarizePhases()
	var phases []slog.Attr
	for phase, duration := range summary.Durations {
		if duration > 0 {
			phases = append(phases, slog.Duration(calltrace.Phase(phase).String(), duration.Round(time.Microsecond)))
		}
	}
	_, peer := summary.FindMainCause()
	return []slog.Attr{
		slog.String("request_id", string(c.requestID[:])), slog.String("operation", c.server.metrics.getLabel(&c.request)),
		slog.Int("status", c.response.Status), slog.String("code", c.response.ErrorCode),
		slog.Duration("duration", c.loopDelay+c.endTime.Sub(c.startTime)),
		slog.GroupAttrs("phases", phases...), slog.String("peer", peer), slog.Int("retries", summary.RetryCount),
	}
}

// formatServerTiming returns the value of a Server-Timing header. It omits the peer, which is an internal address.
func formatServerTiming(summary calltrace.Summary) (header []byte) {
	for phase, duration := range summary.Durations {
		if duration > 0 {
			header = append(append(header, calltrace.Phase(phase).String()...), ";dur="...)
			header = append(strconv.AppendFloat(header, 1000*duration.Seconds(), 'f', 3, 64), ", "...)
		}
	}
	return strconv.AppendInt(append(header, "retries;desc="...), int64(summary.RetryCount), 10)
}
