package feed_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestOnlyABacklogThatIsFarFromItsExpiryIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, storetest.Options{NodeCount: 1})
		connection := cluster.Admin
		start := getVersion(t, connection)
		commitMutations(t, connection, kv.Set([]byte("key"), []byte("value")))
		connection.Feed.HoldChanges(start)
		until, commitTime := getVersion(t, connection), time.Now()
		cluster.Machines[0].GetServer().Handle(wire.MethodReplaySlices, func(_ []byte, reply rpc.Reply) { reply.Fail(rpc.Refusef("paced")) })
		for index, age := range []time.Duration{time.Second, time.Minute, wire.MaxHoldAge * 2 / 3} {
			time.Sleep(age - time.Since(commitTime))
			_, err := readFeed(t.Context(), connection, start, until)
			if isPaced := rpc.GetStatus(err) == rpc.StatusRefused; isPaced != (index == 1) || (err != nil && !isPaced) {
				t.Errorf("reading a commit of age %v returned %v", age, err)
			}
		}
	})
}
