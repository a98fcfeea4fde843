package storage

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestWaitingReadWakesOnlyAtItsVersion(t *testing.T) {
	var history snapshotHistory
	history.publishVersion(10, &snapshot{})
	const watchedVersion = 25
	reached, _ := history.watchVersion(watchedVersion)
	for _, version := range []kv.Version{20, 24, 30} {
		history.publishVersion(version, nil)
		isWoken := true
		select {
		case <-reached:
		default:
			isWoken = false
		}
		if isWoken != (version >= watchedVersion) {
			t.Errorf("at version %d, the read of version %d has isWoken=%t", version, watchedVersion, isWoken)
		}
	}
	if len(history.watchers) != 0 {
		t.Errorf("%d watchers remain, expected 0", len(history.watchers))
	}
}
