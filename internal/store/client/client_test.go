package client

import (
	"testing"
	"time"
)

func TestChooseTick(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		callCount, nodeCount  int
		readLatency, expected time.Duration
	}{
		"few calls":                   {4, 60, 4 * ms, 0},
		"moderate load":               {10, 60, 4 * ms, 2 * ms},
		"moderate load, one node":     {10, 1, 4 * ms, 0},
		"busy":                        {100, 12, 5 * ms, 3 * ms},
		"large cluster":               {100, 100, 8 * ms, 13 * ms},
		"large cluster, fast network": {100, 60, ms / 2, 2 * ms},
		"congestion":                  {100, 60, 100 * ms, 15 * ms},
	} {
		if actual := chooseTick(test.callCount, test.nodeCount, test.readLatency); actual != test.expected {
			t.Errorf("%s: tick %v, expected %v", name, actual, test.expected)
		}
	}
}
