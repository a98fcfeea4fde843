package congestion

import (
	"net"
	"testing"
)

func TestOnlyAnUnknownAlgorithmIsRefused(t *testing.T) {
	for algorithm, isValid := range map[Algorithm]bool{Default: true, "": true, "unknown": false} {
		listener, err := (&net.ListenConfig{Control: algorithm.ConfigureSocket}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err == nil {
			_ = listener.Close()
		}
		if (err == nil) != isValid {
			t.Errorf("algorithm %q: error %v, expected it to be valid: %t", algorithm, err, isValid)
		}
	}
}
