package admin

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"path"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const durationMetric = "lamina_api_request_duration_seconds"

//go:embed page
var pageFiles embed.FS

func servePage(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	http.ServeFileFS(writer, request, pageFiles, path.Join("page", request.URL.Path))
}

// snapshot is what the page polls. The page derives rates from consecutive snapshots.
type snapshot struct {
	NodeName         string              `json:"node"`
	UnixMilliseconds int64               `json:"time_ms"`
	Reads            histogram           `json:"reads"`
	Writes           histogram           `json:"writes"`
	Cluster          *wire.ClusterStatus `json:"cluster,omitempty"`
	ClusterError     string              `json:"cluster_error,omitempty"`
}

// histogram holds the durations of the calls since the node started.
type histogram struct {
	CallCount uint64 `json:"call_count"`
	// CumulativeCounts[i] calls took at most UpperBounds[i] seconds.
	UpperBounds      []float64 `json:"upper_bounds,omitempty"`
	CumulativeCounts []uint64  `json:"cumulative_counts,omitempty"`
}

func (h *histogram) addSeries(series *dto.Histogram) {
	buckets := series.GetBucket()
	if h.UpperBounds == nil {
		h.UpperBounds, h.CumulativeCounts = make([]float64, len(buckets)), make([]uint64, len(buckets))
	}
	h.CallCount += series.GetSampleCount()
	for i, bucket := range buckets {
		h.UpperBounds[i] = bucket.GetUpperBound()
		h.CumulativeCounts[i] += bucket.GetCumulativeCount()
	}
}

func (s *snapshot) addDurations(family *dto.MetricFamily) {
	for _, series := range family.GetMetric() {
		switch operation := series.GetLabel()[0].GetValue(); operation {
		case "PutItem", "UpdateItem", "DeleteItem", "BatchWriteItem", "TransactWriteItems":
			s.Writes.addSeries(series.GetHistogram())
		case "GetItem", "BatchGetItem", "TransactGetItems", "Query", "Scan":
			s.Reads.addSeries(series.GetHistogram())
		}
	}
}

func (c *Config) serveSnapshot(writer http.ResponseWriter, request *http.Request) {
	families, err := c.Gatherer.Gather()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	current := snapshot{NodeName: c.NodeName, UnixMilliseconds: time.Now().UnixMilli()}
	for _, family := range families {
		if family.GetName() == durationMetric {
			current.addDurations(family)
		}
	}
	if c.GetStatus != nil {
		ctx, cancel := context.WithTimeout(request.Context(), storeTimeout)
		defer cancel()
		if status, err := c.GetStatus(ctx); err == nil {
			current.Cluster = &status
		} else {
			current.ClusterError = err.Error()
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(current) // fails only if the client has disconnected
}
