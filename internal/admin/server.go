// Package admin serves a node's health, readiness, metrics, profiles and status
// page over HTTP. No endpoint changes state or returns item data.
//
// Without a token file, the server listens on loopback only and checks the Host
// header. With one, every path except /health and /ready needs the token, and other
// addresses need TLS.
package admin

import (
	"context"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/beacon-ledger/lamina/internal/status"
)

const readinessTimeout = time.Second

// Config describes the endpoints of one node.
type Config struct {
	Access
	NodeName   string
	Gatherer   prometheus.Gatherer
	CheckReady func(context.Context) error
	// Collect must bound its own duration.
	Collect func(context.Context) *status.Report
}

// Start serves the endpoints until the server is closed. Its Addr is the bound address.
func Start(config Config) (*http.Server, error) {
	listener, err := config.listen()
	if err != nil {
		return nil, err
	}
	address := listener.Addr().String()
	server := &http.Server{Addr: address, Handler: restrictAccess(config.TokenFile, config.newRouter()), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	go func() { _ = server.Serve(listener) }() // returns only after Close
	return server, nil
}

func (c *Config) newRouter() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(prometheus.Gatherers{c.Gatherer, c.newCertificateMetrics()}, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /ready", c.serveReadiness)
	mux.HandleFunc("GET /status.json", c.newSnapshotHandler())
	mux.HandleFunc("GET /", servePage)
	return mux
}

func (c *Config) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), readinessTimeout)
	defer cancel()
	if c.CheckReady(ctx) != nil {
		http.Error(writer, "not ready: the node is not in contact with the cluster", http.StatusServiceUnavailable)
	}
}
