package store_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

// The direct copy of a sampled submission is ordered before the proxy's arrives, and only its reply has the keys.
func TestSampledSubmissionReportsItsConflict(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startRelayCluster(t)
		cluster.Network.SetLatencyModel(func(simnet.Packet) time.Duration { return 20 * time.Microsecond })
		at, err := cluster.Admin.GetReadVersion(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		writeKey(t, cluster.Admin, "key")
		for i := range 200 { // three sample periods
			time.Sleep(5 * time.Millisecond) // so that the leader seals a record at once
			request := &kv.CommitRequest{ReadVersion: at.Version, ReadKeys: [][]byte{[]byte("key")}}
			if _, err := cluster.Admin.Commit(t.Context(), request); !errors.Is(err, kv.ErrConflict) {
				t.Fatalf("commit %d returned %v, expected a conflict", i, err)
			}
		}
	})
}
