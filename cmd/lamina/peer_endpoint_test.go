package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// startPeer returns once an API node's endpoint on backend serves methodForward.
func startPeer(t *testing.T, network *simnet.Network, name string, backend kv.Store) *peerEndpoint {
	loop, host := eventloop.NewPortable(), network.NewHost(name)
	t.Cleanup(loop.Close)
	peers := newPeerEndpoint(loop, host.Listen(name+":7100"), name+":7100", host.Dial, backend)
	t.Cleanup(peers.server.Close)
	t.Cleanup(peers.client.Close)
	check := newStartupCheck(nil, backend)
	check.group = peers.client.GetGroup()
	go func() { _ = check.run(t.Context()) }()
	laminatest.RequireNoError(t, check.checkReady(t.Context()))
	peers.server.HandleBlocking(methodForward, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	return peers
}

func requireSameGroup(t *testing.T, sender, receiver *peerEndpoint, isExpected bool) {
	t.Helper()
	_, err := sender.client.Call(t.Context(), receiver.address, methodForward, nil)
	if _, isMismatch := errors.AsType[*rpc.GroupError](err); (isExpected && err != nil) || (!isExpected && !isMismatch) {
		t.Errorf("the call from %s to %s returned the error %v; expected success: %t", sender.address, receiver.address, err, isExpected)
	}
}

func TestAPINodeServesNoPeerOfAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, second := storetest.Start(t, storetest.Options{NodeCount: 1}), storetest.Start(t, storetest.Options{NodeCount: 1})
		network := simnet.New(1)
		sender := startPeer(t, network, "sender", first.Connect("sender", ""))
		requireSameGroup(t, sender, startPeer(t, network, "peer", first.Connect("peer", "")), true)
		requireSameGroup(t, sender, startPeer(t, network, "other", second.Connect("other", "")), false)
	})
}

func TestAPINodeServesNoPeerOfAnotherExternalStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		source, copied := &restoredStore{Model: kvtest.NewModel()}, &restoredStore{Model: kvtest.NewModel()}
		sender := startPeer(t, network, "sender", source)
		requireSameGroup(t, sender, startPeer(t, network, "peer", source), true)
		requireSameGroup(t, sender, startPeer(t, network, "other", &restoredStore{Model: kvtest.NewModel()}), false)

		restoreGroupID := func(target *restoredStore) {
			laminatest.RequireNoError(t, kv.RunTransaction(t.Context(), target, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				transaction.Write(kv.Set(keys.GroupID(), source.ListRows(kv.PrefixRange(keys.GroupID()))[0].Value))
				transaction.Request.ChangesMetadata = true
				return nil
			}))
			at, err := target.GetReadVersion(t.Context())
			laminatest.RequireNoError(t, err)
			target.restoredMetadataVersion = at.MetadataVersion
		}
		restoreGroupID(copied)
		requireSameGroup(t, sender, startPeer(t, network, "copy", copied), false)

		// The running nodes follow a node that has taken a change of their store for a restore.
		restoreGroupID(source)
		later := startPeer(t, network, "later", source)
		time.Sleep(formatCheckInterval + time.Second)
		requireSameGroup(t, sender, later, true)
	})
}
