package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/api"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func registerAllMetrics(t *testing.T, registry *prometheus.Registry) {
	identity, err := pki.CreateOrRenew(t.TempDir())
	laminatest.RequireNoError(t, err)
	identity.RegisterMetrics(registry)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	laminatest.RequireNoError(t, err)
	defer listener.Close()
	_, err = api.NewServer(listener, api.Config{Registerer: registry})
	laminatest.RequireNoError(t, err)
	local := devStore{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler), registerer: registry}
	laminatest.RequireNoError(t, local.run(t.Context(), func(ctx context.Context, backend kv.Store) error {
		backend.(*store.Connection).RegisterMetrics(registry)
		// A read waits until the log and storage roles have started.
		_, err := table.NewService(table.Config{Store: backend, Registerer: registry}).LookupToken(ctx, "unused")
		return err
	}))
}

func TestAlertRulesDashboardAndManualNameRegisteredMetrics(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	registerAllMetrics(t, registry)
	// A collector that creates its series at each scrape is known only once a call has been made.
	server, endpoint := startDev(t, t.TempDir())
	createAccount(t, endpoint)
	requireBalance(t, endpoint)
	scraped, _ := sendRequest(t, http.MethodGet, laminatest.WaitForLog(t, server.logPath, ` url=(\S+)`)+"/metrics", "", http.Header{})
	for _, path := range []string{"../../deploy/alerts.yml", "../../deploy/grafana-dashboard.json", "../../docs/operate/monitoring.md"} {
		matches := regexp.MustCompile(`(lamina_\w+?)(?:_bucket|_count)?\b`).FindAllStringSubmatch(laminatest.ReadFile(t, path), -1)
		if len(matches) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, match := range matches {
			// Gather omits a vector that has no series, but Register refuses its name.
			if !strings.Contains(scraped, "# TYPE "+match[1]+" ") && registry.Register(prometheus.NewGauge(prometheus.GaugeOpts{Name: match[1]})) == nil {
				t.Errorf("%s names the metric %s, which no node registers", path, match[1])
			}
		}
	}
}
