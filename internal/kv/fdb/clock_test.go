//go:build fdb

package fdb

import (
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
