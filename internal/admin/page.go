package admin

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"path"

	"golang.org/x/sync/singleflight"

	"github.com/beacon-ledger/lamina/internal/status"
)

//go:embed page
var pageFiles embed.FS

func servePage(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	http.ServeFileFS(writer, request, pageFiles, path.Join("page", request.URL.Path))
}

// snapshot is what the page polls.
type snapshot struct {
	status.View
	NodeName string `json:"node"`
	// Traffic is nil if no API node answered.
	Traffic *status.Traffic `json:"traffic"`
}

// newSnapshotHandler lets concurrent viewers share one round of calls to the nodes.
func (c *Config) newSnapshotHandler() http.HandlerFunc {
	var rounds singleflight.Group
	return func(writer http.ResponseWriter, request *http.Request) {
		current, _, _ := rounds.Do("", func() (any, error) {
			report := c.Collect(context.WithoutCancel(request.Context()))
			return snapshot{report.BuildView(), c.NodeName, report.Traffic}, nil
		})
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(writer).Encode(current) // fails only if the client has disconnected
	}
}
