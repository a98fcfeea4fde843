package client

import (
	"testing"
	"time"
)

func TestChooseIntervals(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		load     clientLoad
		expected intervals
	}{
		"few calls":                   {clientLoad{4, 60, 4 * ms, busyTick, false}, intervals{}},
		"eight callers, busy loop":    {clientLoad{8, 3, ms / 4, busyTick, false}, intervals{0, 2 * ms}},
		"light load":                  {clientLoad{9, 3, ms / 4, 0, false}, intervals{0, ms}},
		"moderate load":               {clientLoad{16, 3, ms / 4, ms, false}, intervals{ms / 2, ms}},
		"moderate load, one node":     {clientLoad{16, 1, ms / 4, busyTick, false}, intervals{}},
		"moderate load, slow network": {clientLoad{6, 60, 4 * ms, 0, false}, intervals{2 * ms, 8 * ms}},
		"busy loop":                   {clientLoad{100, 3, ms / 4, busyTick, false}, intervals{2 * ms, 2 * ms}},
		"busy store":                  {clientLoad{100, 12, 6 * ms, 0, false}, intervals{4 * ms, 4 * ms}},
		"large cluster":               {clientLoad{100, 100, 8 * ms, 0, false}, intervals{16 * ms, 16 * ms}},
		"large cluster, fast network": {clientLoad{12, 60, ms / 2, 0, false}, intervals{2 * ms, 2 * ms}},
		"congestion":                  {clientLoad{100, 60, 100 * ms, 0, false}, intervals{maxTick, maxTick}},
		"regions":                     {clientLoad{9, 3, ms / 4, 0, true}, intervals{0, 2 * ms}},
	} {
		if actual := chooseIntervals(test.load); actual != test.expected {
			t.Errorf("%s: intervals = %+v, expected %+v", name, actual, test.expected)
		}
	}
}
