package main

import (
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestServingNodeAppliesItsSoftMemoryLimit(t *testing.T) {
	t.Parallel()
	const maxBallastBytes = 256 << 20
	server, _ := startDev(t, t.TempDir())
	adminURL := laminatest.WaitForLog(t, server.logPath, `serving the status page and metrics".* url=(\S+)\n`)
	metrics, _ := sendRequest(t, http.MethodGet, adminURL+"/metrics", "", http.Header{})
	match := regexp.MustCompile(`\ngo_gc_gomemlimit_bytes (\S+)`).FindStringSubmatch(metrics)
	if match == nil {
		t.Fatalf("the metrics lack go_gc_gomemlimit_bytes:\n%s", metrics)
	}
	actual, err := strconv.ParseFloat(match[1], 64)
	laminatest.RequireNoError(t, err)
	if expected := float64(getAPIMemoryLimits().heapBytes); actual < expected || actual > expected+maxBallastBytes {
		t.Errorf("the soft memory limit is %.0f bytes, expected %.0f and at most %d for the ballast", actual, expected, maxBallastBytes)
	}
}
