package admin

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const firstToken, secondToken = "first-token-0123456789", "second-token-0123456789"

var protectedPaths = []string{"/", "/status.js", "/status.json", "/metrics", "/debug/pprof/heap"}

func newConfig(tokenFile string) Config {
	return Config{Access: Access{Address: "127.0.0.1:0", TokenFile: tokenFile}, Gatherer: prometheus.NewRegistry(), CheckReady: func(context.Context) error { return nil }}
}

func writeTokenFile(t *testing.T, directory, content string) string {
	path := filepath.Join(directory, "admin-token")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func requireStatus(t *testing.T, config Config, url, authorization string, expected int) []byte {
	t.Helper()
	request, response := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", authorization)
	restrictAccess(config.TokenFile, config.newRouter())(response, request)
	if response.Code != expected {
		t.Errorf("GET %s with authorization %q returned %d, expected %d", url, authorization, response.Code, expected)
	}
	return response.Body.Bytes()
}

func TestHostMustBeLoopbackWithoutTokenFile(t *testing.T) {
	for _, path := range protectedPaths {
		requireStatus(t, newConfig(""), "http://localhost:7001"+path, "", http.StatusOK)
		requireStatus(t, newConfig(""), "http://localhost.example.com:7001"+path, "", http.StatusForbidden)
	}
}

func TestTokenIsRequiredAndReloaded(t *testing.T) {
	directory := t.TempDir()
	config := newConfig(writeTokenFile(t, directory, "\uFEFF"+firstToken+"\r\n\r\n# browser\r\n "+secondToken))
	for _, path := range protectedPaths {
		for authorization, expected := range map[string]int{
			"": http.StatusUnauthorized, "Bearer ": http.StatusUnauthorized, "Bearer " + firstToken + "0": http.StatusUnauthorized,
			"Bearer " + firstToken: http.StatusOK, "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+secondToken)): http.StatusOK,
		} {
			requireStatus(t, config, "http://store-1:7001"+path, authorization, expected)
		}
	}
	requireStatus(t, config, "http://store-1:7001/ready", "", http.StatusOK)
	writeTokenFile(t, directory, secondToken)
	requireStatus(t, config, "http://localhost/metrics", "Bearer "+firstToken, http.StatusUnauthorized)
	writeTokenFile(t, directory, "")
	requireStatus(t, config, "http://localhost/metrics", "", http.StatusInternalServerError)
}

func TestStartRefusesUnprotectedEndpoints(t *testing.T) {
	for _, config := range []Config{{Access: Access{Address: "0.0.0.0:0"}}, newConfig(writeTokenFile(t, t.TempDir(), "\n")), newConfig(writeTokenFile(t, t.TempDir(), "short"))} {
		if _, err := Start(config); err == nil || !strings.Contains(err.Error(), "--admin-token-file") {
			t.Errorf("Start on %s with token file %q returned %v", config.Address, config.TokenFile, err)
		}
	}
}

func TestSnapshotHasDurationsWhileClusterIsUnavailable(t *testing.T) {
	registry, failure := prometheus.NewRegistry(), errors.New("no leader")
	durations := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{Name: durationMetric, Buckets: []float64{1, 2}}, []string{"operation"})
	for operation, seconds := range map[string]float64{"PutItem": 1, "TransactWriteItems": 3, "Query": 2, "CreateTable": 1} {
		durations.WithLabelValues(operation).Observe(seconds)
	}
	config := Config{
		Gatherer: registry, CheckReady: func(context.Context) error { return failure },
		GetStatus: func(context.Context) (wire.ClusterStatus, error) { return wire.ClusterStatus{}, failure },
	}
	requireStatus(t, config, "http://localhost/health", "", http.StatusOK)
	requireStatus(t, config, "http://localhost/ready", "", http.StatusServiceUnavailable)
	var actual snapshot
	err := json.Unmarshal(requireStatus(t, config, "http://localhost/status.json", "", http.StatusOK), &actual)
	expected := snapshot{
		UnixMilliseconds: actual.UnixMilliseconds, ClusterError: "no leader",
		Reads: histogram{1, []float64{1, 2}, []uint64{0, 1}}, Writes: histogram{2, []float64{1, 2}, []uint64{1, 1}},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("snapshot is %+v with error %v, expected %+v", actual, err, expected)
	}
}
