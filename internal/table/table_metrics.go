package table

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const tableMetricsInterval = 30 * time.Second

// removeDeletedTableMetrics ends the series whose label "table" names a table that no longer exists.
func (s *Service) removeDeletedTableMetrics(ctx context.Context) error {
	vectors := append(s.streams.ListTableMetrics(), s.maintenance.ListTableMetrics()...)
	registry := prometheus.NewRegistry() // Gathering is the library's way to list series.
	for _, vector := range vectors {
		registry.MustRegister(vector)
	}
	families, err := registry.Gather()
	names := map[string]bool{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			names[metric.GetLabel()[0].GetValue()] = true
		}
	}
	for name := range names {
		if s.HasTable(ctx, name) {
			continue
		}
		for _, vector := range vectors {
			vector.DeleteLabelValues(name)
		}
	}
	return err
}
