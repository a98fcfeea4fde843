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
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/status"
)

const firstToken, secondToken = "first-token-0123456789", "second-token-0123456789"

var protectedPaths = []string{"/", "/status.js", "/status.json", "/metrics", "/debug/pprof/heap"}

func newConfig(tokenFile string) Config {
	return Config{
		Access: Access{Address: "127.0.0.1:0", TokenFile: tokenFile}, Gatherer: prometheus.NewRegistry(), CheckReady: func(context.Context) error { return nil },
		Collect: func(context.Context) *status.Report { return &status.Report{} },
	}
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

func TestSnapshotIsServedWhileClusterIsUnavailable(t *testing.T) {
	config := Config{
		NodeName: "api-1", CheckReady: func(context.Context) error { return errors.New("no leader") },
		Collect: func(context.Context) *status.Report {
			return &status.Report{IsUnavailable: true, Traffic: &status.Traffic{Failed: 3}}
		},
	}
	requireStatus(t, config, "http://localhost/health", "", http.StatusOK)
	requireStatus(t, config, "http://localhost/ready", "", http.StatusServiceUnavailable)
	var actual snapshot
	err := json.Unmarshal(requireStatus(t, config, "http://localhost/status.json", "", http.StatusOK), &actual)
	if err != nil || actual.NodeName != "api-1" || actual.Headline != "UNAVAILABLE." || actual.Traffic.Failed != 3 {
		t.Errorf("snapshot is %+v with error %v", actual, err)
	}
}

func TestPollWithRejectedTokenGetsNoChallenge(t *testing.T) {
	config := newConfig(writeTokenFile(t, t.TempDir(), firstToken))
	for requester, expectsChallenge := range map[string]bool{"": true, "fetch": false} {
		request, response := httptest.NewRequest(http.MethodGet, "/status.json", nil), httptest.NewRecorder()
		request.Header.Set("X-Requested-With", requester)
		restrictAccess(config.TokenFile, config.newRouter())(response, request)
		if challenge := response.Header().Get("WWW-Authenticate"); response.Code != http.StatusUnauthorized || (challenge != "") != expectsChallenge {
			t.Errorf("X-Requested-With %q: status %d, challenge %q", requester, response.Code, challenge)
		}
	}
}
