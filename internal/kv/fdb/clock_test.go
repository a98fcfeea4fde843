//go:build fdb

package fdb

import (
	"strconv"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestVersionJumpAdvancesStoreTimeByOneStep(t *testing.T) {
	const recoveryVersionJump = 100_000_000
	step := clockStep{commitVersion: 1000, previous: time.Minute, next: time.Minute + maxClockStep}
	if advance := step.getStoreTime(1000+recoveryVersionJump) - step.getStoreTime(1000); advance != maxClockStep {
		t.Fatalf("store time advanced by %v, expected %v", advance, maxClockStep)
	}
}

func TestCachedStateExpiresWhenUnseenStepCanTakeEffect(t *testing.T) {
	const loadVersion kv.Version = 1_000_000
	cached := state{loadedAt: clusterVersion{version: loadVersion}, clock: clockStep{commitVersion: 1, next: time.Second}}
	unseen := clockStep{commitVersion: loadVersion + 1, previous: time.Second, next: time.Second + maxClockStep}
	for version := loadVersion; version < loadVersion+2*clockStepDelay; version++ {
		expected := cached.clock.getStoreTime(version) == unseen.getStoreTime(version)
		if actual := cached.isValidAt(clusterVersion{version: version}); actual != expected {
			t.Fatalf("isValidAt(%d) = %t, expected %t", version, actual, expected)
		}
	}
}

func TestStoppedMachinesOnlyDelayWallTime(t *testing.T) {
	const storeTime = time.Minute
	for _, test := range []struct {
		liveSeconds, stoppedSeconds []int64
		expected, expectedLag       int64
	}{
		{[]int64{900}, []int64{100}, 100, 800},
		{[]int64{100, 900}, []int64{900, 900}, 100, 800},
		{[]int64{100, 101, 900}, []int64{900, 900}, 101, 0},
		{[]int64{100, 101, 102}, []int64{1, 1, 1}, 101, 0},
	} {
		estimates := map[string]clockEstimate{}
		for sampleStoreTime, seconds := range map[time.Duration][]int64{storeTime: test.liveSeconds, 0: test.stoppedSeconds} {
			for _, second := range seconds {
				estimates[strconv.Itoa(len(estimates))] = clockEstimate{clockSample{storeTime: sampleStoreTime}, time.Unix(second, 0)}
			}
		}
		if actual, lag := selectWallTime(estimates, storeTime); actual.Unix() != test.expected || int64(lag.Seconds()) != test.expectedLag {
			t.Errorf("selectWallTime returned %v and %v for %+v", actual, lag, test)
		}
	}
}
