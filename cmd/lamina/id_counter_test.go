package main

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// waitUntilHistoryIsTrimmed returns when no node can replay the commits that precede the call.
func waitUntilHistoryIsTrimmed(t *testing.T, cluster *storetest.Cluster) {
	at, err := cluster.Admin.GetReadVersion(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Hour); !errors.Is(err, kv.ErrHistoryLost); time.Sleep(5 * time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("ListOrderRecordHeaders after version %d returns the error %v, expected ErrHistoryLost", at.Version, err)
		}
		_, err = cluster.Admin.Feed.ListOrderRecordHeaders(t.Context(), at.Version)
	}
}

// No row has the lost id, as if only a token named it.
func TestLostIDIsNotAllocatedAfterRangesAreAcceptedOrDiscarded(t *testing.T) {
	for _, commandName := range []string{"accept-outdated", "discard-ranges"} {
		t.Run(commandName, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := storetest.Start(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3})
				allocateID := func() (id uint32) {
					err := jobs.RunIdempotentTransaction(t.Context(), cluster.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
						allocator, err := catalog.NewIDAllocator(t.Context(), transaction)
						id = allocator.AllocateID()
						return err
					})
					if err != nil {
						t.Fatal(err)
					}
					return id
				}
				storage := cluster.Machines[3:6]
				allocateID()
				time.Sleep(time.Minute) // Each node flushes its replica.
				storage[0].Crash()
				lostID := allocateID()
				waitUntilHistoryIsTrimmed(t, cluster)
				time.Sleep(10 * time.Second)
				storage[1].Crash()
				storage[2].Crash()
				if commandName == "accept-outdated" {
					storage[0].Start()
				} else {
					cluster.AddMachineWithRoles(storetest.GetZone(0), []wire.Role{wire.RoleStorage})
				}
				time.Sleep(time.Minute)

				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				command := &cobra.Command{}
				command.SetOut(io.Discard)
				var err error
				if commandName == "accept-outdated" {
					err = acceptOutdated(ctx, command, cluster.Admin, wire.AcceptRequest{NodeName: storage[0].Name, IsConfirmed: true}, time.Minute)
				} else {
					names := []string{storage[0].Name, storage[1].Name, storage[2].Name}
					err = discardRanges(ctx, command, cluster.Admin, wire.DiscardRequest{NodeNames: names, IsConfirmed: true}, time.Minute)
				}
				if err != nil {
					t.Fatal(err)
				}
				if id := allocateID(); id <= lostID {
					t.Errorf("id %d was allocated, expected one above the lost id %d", id, lostID)
				}
			})
		})
	}
}
