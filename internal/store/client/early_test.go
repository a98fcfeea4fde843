package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

// runEarlyFixture has a client whose next batch is submitted early.
func runEarlyFixture(t *testing.T, nodeCount int, scenario func(*testing.T, *fixture)) {
	runFixture(t, storetest.Options{NodeCount: nodeCount}, func(t *testing.T, f *fixture) {
		for i := range 10 {
			f.requireCommit(f.client, fmt.Sprint("warm-up-", i))
		}
		scenario(t, f)
	})
}

func (f *fixture) listFollowers() []*storetest.Machine {
	return slices.DeleteFunc(slices.Clone(f.Machines), func(machine *storetest.Machine) bool { return machine == f.leader })
}

func TestHoldersNoticesOrderABatchWithoutTheClient(t *testing.T) {
	runEarlyFixture(t, 6, func(t *testing.T, f *fixture) {
		for _, machine := range f.Machines {
			f.Network.Block(machine.Name, clientHost)
		}
		err := f.commitKey("key", f.getVersion(), time.Second)
		if hasKey := f.hasKey("key"); !hasKey || !errors.Is(err, kv.ErrUnknownOutcome) {
			t.Errorf("error %v, key exists: %t; expected a commit with an unknown outcome", err, hasKey)
		}
	})
}

func TestEarlyBatchIsOrderedOnlyWithThreeCopiesInTwoZones(t *testing.T) {
	for name, isReachable := range map[string]func(f *fixture, machine *storetest.Machine) bool{
		"three copies in one zone": func(f *fixture, machine *storetest.Machine) bool { return machine.Zone == f.leader.Zone },
		"two copies in two zones": func(f *fixture, machine *storetest.Machine) bool {
			return machine == f.leader || machine == f.Machines[(slices.Index(f.Machines, f.leader)+1)%len(f.Machines)]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runEarlyFixture(t, 9, func(t *testing.T, f *fixture) {
				for _, machine := range f.Machines {
					if !isReachable(f, machine) {
						f.Network.Block(clientHost, machine.Name)
					}
				}
				err := f.commitKey("key", f.getVersion(), 2*time.Second)
				if hasKey := f.hasKey("key"); hasKey || !errors.Is(err, kv.ErrUnknownOutcome) {
					t.Errorf("error %v, key exists: %t; expected an unknown outcome and no commit", err, hasKey)
				}
				if err := f.commitKey("next", f.getVersion(), time.Second); !isDefiniteFailure(err) {
					t.Errorf("error %v of the next batch, expected a definite failure", err)
				}
			})
		})
	}
}

func TestEarlyBatchGetsAVerdictWhenItsLeaderIsLost(t *testing.T) {
	runEarlyFixture(t, 9, func(t *testing.T, f *fixture) {
		for _, machine := range f.listFollowers() {
			f.Network.Block(machine.Name, f.leader.Name)
		}
		err := f.commitKey("key", f.getVersion(), 3*time.Second)
		if hasKey := f.hasKey("key"); hasKey != (err == nil) || errors.Is(err, kv.ErrUnknownOutcome) {
			t.Errorf("error %v, key exists: %t; expected a definite outcome", err, hasKey)
		}
	})
}

func TestEarlyBatchCommitsWithTwoOfThreeNodes(t *testing.T) {
	runEarlyFixture(t, 3, func(t *testing.T, f *fixture) {
		f.listFollowers()[0].Crash()
		if err := f.commitKey("key", f.getVersion(), 40*time.Millisecond); err != nil {
			t.Errorf("error %v, expected a commit with no wait for a third notice", err)
		}
	})
}
