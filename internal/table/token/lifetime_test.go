package token

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestAdmitIgnoresAClockThatLagsBehindAnother(t *testing.T) {
	now := time.Now()
	at := kv.ReadVersion{WallTime: now.Add(-time.Hour), WallTimeLag: time.Hour}
	for requestTime, expected := range map[time.Time]bool{now: true, at.WallTime: false} {
		token := New(Identity{RequestTime: requestTime}, Fingerprint{})
		if err := token.Admit(at); (err == nil) != expected {
			t.Errorf("Admit of a request that is %v old returned %v", now.Sub(requestTime), err)
		}
	}
}
