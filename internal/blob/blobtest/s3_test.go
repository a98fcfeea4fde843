package blobtest

import (
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestExitDuringStartupIsReportedWithOutput(t *testing.T) {
	// The go command refuses the server's first flag and exits.
	_, err := startServer(t, "go", laminatest.ReservePorts(t))
	for _, expected := range []string{"weed ended with exit status 2", "-logtostderr"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
	}
}
