package status

import (
	"testing"
	"time"
)

// The lag series of a deleted table is removed periodically, and each GetRecords creates it again.
func TestMonitorFollowsResetLagSeries(t *testing.T) {
	const oneSecond, twoSeconds = 0, bucketsPerDoubling
	for name, series := range map[string][]histogram{
		"absent in one sample":      {{twoSeconds: 50}, nil, {twoSeconds: 1}},
		"reset between two samples": {{oneSecond: 50, twoSeconds: 50}, {oneSecond: 51, twoSeconds: 50}, {twoSeconds: 1}},
		"rising after a reset":      {{twoSeconds: 50}, {twoSeconds: 1}, {twoSeconds: 2}},
		"back at its first count":   {{twoSeconds: 2}, {twoSeconds: 1}, {twoSeconds: 2}},
	} {
		monitor := &Monitor{lastPages: map[string]lastPage{}, window: []sample{{lagsByTable: map[string]histogram{"deleted": series[0]}}}}
		var sampleTime time.Time
		for _, lags := range series[1:] {
			sampleTime = sampleTime.Add(sampleInterval)
			monitor.addSample(sample{time: sampleTime, lagsByTable: map[string]histogram{"deleted": lags}})
		}
		if page := monitor.lastPages["deleted"]; !page.time.Equal(sampleTime) || page.lagSeconds < 1.9 || page.lagSeconds > 2 {
			t.Errorf("%s: the last page is at %v with a lag of %v s, expected %v and about 2 s", name, page.time, page.lagSeconds, sampleTime)
		}
	}
}
