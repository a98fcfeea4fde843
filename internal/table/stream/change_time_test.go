package stream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// Nodes may disagree on WallTime alone, and seekTime skips records that precede a backdated one.
func TestChangeTimeIncludesWallTimeLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = 40 * time.Second
		if actual := GetChangeTime(kv.ReadVersion{WallTime: time.Now().Add(-lag), WallTimeLag: lag}); !actual.Equal(time.Now()) {
			t.Errorf("GetChangeTime returned %v, expected %v", actual, time.Now())
		}
	})
}
