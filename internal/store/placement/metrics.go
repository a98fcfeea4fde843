package placement

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// statusCollector exports the cluster status from the leader, and nothing from other nodes.
type statusCollector struct{ controller *Controller }

func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range newStatusGauges(&wire.ClusterStatus{}) {
		descriptions <- gauge.Desc()
	}
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	if status, err := c.controller.getStatus(); err == nil {
		for _, gauge := range newStatusGauges(&status) {
			metrics <- gauge
		}
	}
}

func newStatusGauges(status *wire.ClusterStatus) []prometheus.Metric {
	newGauge := func(name, help string, value int) prometheus.Metric {
		return prometheus.MustNewConstMetric(prometheus.NewDesc("lamina_cluster_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	downCount, maxLag := 0, int64(0)
	for _, node := range status.Nodes {
		if node.IsDown {
			downCount++
		} else {
			maxLag = max(maxLag, node.LagMilliseconds)
		}
	}
	return []prometheus.Metric{
		newGauge("problems", "Problems that `lamina status` lists.", len(status.Problems)),
		newGauge("failure_tolerance", "Further node failures that the cluster survives.", status.FailureTolerance),
		newGauge("down_nodes", "Store nodes that do not report.", downCount),
		newGauge("max_storage_lag_milliseconds", "Largest lag of a live storage node.", int(maxLag)),
		newGauge("ranges", "Ranges in the range map.", status.RangeCount),
		newGauge("moving_ranges", "Ranges that are being copied.", status.MovingRangeCount),
		newGauge("under_replicated_ranges", "Ranges with too few current replicas.", status.UnderReplicatedRangeCount),
		newGauge("unavailable_ranges", "Ranges with no current replica.", status.UnavailableRangeCount),
		newGauge("single_domain_ranges", "Ranges whose recent writes exist in only one zone or region.", status.SingleDomainRangeCount),
		newGauge("shed_percent", "Share of commits that admission control refuses.", int(status.Admission.ShedPercent)),
		newGauge("range_shed_percent", "The same for lagging ranges only.", int(status.Admission.RangeShedPercent)),
		newGauge("avoided_nodes", "Slow nodes that clients avoid.", status.Admission.SlowNodes.Count()),
	}
}
