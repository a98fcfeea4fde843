package raftlog_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// Each round cuts the power during a write that repeats the last page of the acknowledged frames.
func TestTornWriteLosesNoAcknowledgedFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := eventloop.NewPortable()
		defer loop.Close()
		writes, random, disk := eventloop.NewDisk(loop), rand.New(rand.NewPCG(3, 4)), storetest.NewDisk()
		defer writes.Close()
		disk.SetSyncLatency(time.Millisecond)
		acknowledgedCount := 0
		var outcomeCounts [2]int // of interrupted writes that were lost, and that were kept
		for round := range 150 {
			log, content, err := raftlog.OpenWithEntries(disk, "/sequencer")
			keptCount := len(content.Entries) - acknowledgedCount
			if err != nil || keptCount < 0 || keptCount > 1 {
				t.Fatalf("round %d: %d entries with error %v, expected %d or one more", round, len(content.Entries), err, acknowledgedCount)
			}
			outcomeCounts[keptCount]++
			result := make(chan error, 1)
			startWrite := func() {
				entry := &raftpb.Entry{Index: new(uint64(acknowledgedCount + 2)), Data: slices.Repeat([]byte{1}, random.IntN(3000))}
				update := &raftlog.Update{Entries: []*raftpb.Entry{entry}}
				if acknowledgedCount == 0 {
					update.Snapshot, update.IsReset = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(uint64(1))}}, true
				}
				log.StartWrite(writes, update, func(err error) { result <- err })
			}
			acknowledgedCount = len(content.Entries)
			for range random.IntN(6) {
				startWrite()
				err = errors.Join(err, <-result)
				acknowledgedCount++
			}
			startWrite()
			synctest.Wait()
			disk = disk.CloneAfterPowerLoss(random)
			if err := errors.Join(err, <-result, log.Close()); err != nil {
				t.Fatal(err)
			}
		}
		if min(outcomeCounts[0], outcomeCounts[1]) < 10 {
			t.Errorf("%d interrupted writes were lost and %d kept, expected at least 10 of each", outcomeCounts[0], outcomeCounts[1])
		}
	})
}
