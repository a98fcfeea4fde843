package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

const clientHost = "client"

// fixture has a client whose links fail, and uses Cluster.Admin as a healthy one.
type fixture struct {
	*storetest.Cluster
	t      *testing.T
	client kv.Store
	leader *storetest.Machine
}

func runFixture(t *testing.T, options storetest.Options, scenario func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := storetest.Start(t, options)
		f := &fixture{cluster, t, cluster.Connect(clientHost, storetest.GetZone(0)), cluster.FindLeader()}
		time.Sleep(time.Second) // lets every node start its roles
		f.requireCommit(f.client, "first")
		scenario(t, f)
	})
}

func (f *fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) getVersion() kv.Version {
	at, err := f.Admin.GetReadVersion(f.newContext(5 * time.Second))
	if err != nil {
		f.t.Fatal(err)
	}
	return at.Version
}

func (f *fixture) requireCommit(store kv.Store, key string) {
	err := kv.RunTransaction(f.newContext(5*time.Second), store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		transaction.Write(kv.Set([]byte(key), []byte("value")))
		return nil
	})
	if err != nil {
		f.t.Fatal(err)
	}
}

// commitKey reads and sets key, so a second ordering of its batch would conflict.
func (f *fixture) commitKey(key string, version kv.Version, timeout time.Duration) error {
	_, err := f.client.Commit(f.newContext(timeout), &kv.CommitRequest{
		ReadVersion: version, ReadKeys: [][]byte{[]byte(key)}, Mutations: []kv.Mutation{kv.Set([]byte(key), []byte("value"))},
	})
	return err
}

func (f *fixture) hasKey(key string) bool {
	values, err := f.Admin.Get(f.newContext(5*time.Second), f.getVersion(), [][]byte{[]byte(key)})
	if err != nil {
		f.t.Fatal(err)
	}
	return values[0] != nil
}

func isDefiniteFailure(err error) bool { return err != nil && !errors.Is(err, kv.ErrUnknownOutcome) }

func TestCallDoesNotShareARoundThatWasAlreadySent(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for _, machine := range f.Machines {
			f.Network.Block(machine.Name, clientHost)
		}
		var calls sync.WaitGroup
		for range 3 {
			minVersion := f.getVersion()
			calls.Go(func() {
				if at, err := f.client.GetReadVersion(f.newContext(time.Second)); err != nil || at.Version < minVersion {
					t.Errorf("version %d, error %v; expected at least version %d", at.Version, err, minVersion)
				}
			})
			time.Sleep(10 * time.Millisecond) // the round is answered, and its replies are blocked
			f.requireCommit(f.Admin, "key")
		}
		f.Network.Heal()
		calls.Wait()
	})
}

func TestDeposedLeadersVersionIsNeverConfirmed(t *testing.T) {
	// If the client reaches the majority, their higher term must not count as a confirmation.
	for _, reachesMajority := range []bool{false, true} {
		t.Run(fmt.Sprintf("reachesMajority=%t", reachesMajority), func(t *testing.T) {
			runFixture(t, storetest.Options{NodeCount: 5}, func(t *testing.T, f *fixture) {
				followers := slices.DeleteFunc(slices.Clone(f.Machines), func(machine *storetest.Machine) bool { return machine == f.leader })
				changeLinks := func(change func(source, destination string), hosts ...string) {
					for _, machine := range followers[1:] {
						for _, host := range hosts {
							change(host, machine.Name)
							change(machine.Name, host)
						}
					}
				}
				changeLinks(f.Network.Block, f.leader.Name, followers[0].Name, clientHost)
				f.requireCommit(f.Admin, "key")
				minVersion := f.getVersion()
				if reachesMajority {
					changeLinks(f.Network.Unblock, clientHost)
				}
				at, err := f.client.GetReadVersion(f.newContext(3 * time.Second))
				if (err == nil) != reachesMajority || (err == nil && at.Version < minVersion) {
					t.Errorf("version %d, error %v; the new leader had reached version %d", at.Version, err, minVersion)
				}
			})
		})
	}
}

func TestBatchIsSubmittedOnlyWithThreeCopiesInTwoZones(t *testing.T) {
	for name, isReachable := range map[string]func(f *fixture, machine *storetest.Machine) bool{
		"three copies in one zone": func(f *fixture, machine *storetest.Machine) bool { return machine.Zone == f.leader.Zone },
		"two copies in two zones": func(f *fixture, machine *storetest.Machine) bool {
			return machine == f.leader || machine == f.Machines[(slices.Index(f.Machines, f.leader)+1)%len(f.Machines)]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, storetest.Options{NodeCount: 9}, func(t *testing.T, f *fixture) {
				for _, machine := range f.Machines {
					if !isReachable(f, machine) {
						f.Network.Block(clientHost, machine.Name)
					}
				}
				err := f.commitKey("key", f.getVersion(), 2*time.Second)
				f.Network.Heal()
				time.Sleep(time.Second)
				if hasKey := f.hasKey("key"); hasKey || !isDefiniteFailure(err) {
					t.Errorf("error %v, key exists: %t; expected a definite failure", err, hasKey)
				}
			})
		})
	}
}

func TestTimeoutBeforeSubmitWithdrawsOnlyThatTransaction(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.Network.SetIsolated(clientHost, true)
		version, errs := f.getVersion(), make([]error, 40) // enough calls to share batches
		var calls sync.WaitGroup
		for i := range errs {
			calls.Go(func() {
				errs[i] = f.commitKey(fmt.Sprint(i), version, []time.Duration{time.Second, 4 * time.Second}[i%2])
			})
		}
		time.Sleep(2 * time.Second)
		f.Network.Heal()
		calls.Wait()
		for i, err := range errs {
			expectsCommit := i%2 == 1
			if hasKey := f.hasKey(fmt.Sprint(i)); hasKey != expectsCommit || (err == nil) != expectsCommit || errors.Is(err, kv.ErrUnknownOutcome) {
				t.Errorf("call %d: error %v, key exists: %t; expected a definite outcome with commit=%t", i, err, hasKey, expectsCommit)
			}
		}
	})
}

func TestTimeoutAfterSubmitIsAnUnknownOutcome(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6}, func(t *testing.T, f *fixture) {
		f.Network.Block(f.leader.Name, clientHost)
		time.AfterFunc(500*time.Millisecond, func() { f.Network.SetIsolated(clientHost, true) }) // before a follower relays the verdict
		err := f.commitKey("key", f.getVersion(), time.Second)
		if hasKey := f.hasKey("key"); !hasKey || !errors.Is(err, kv.ErrUnknownOutcome) {
			t.Errorf("error %v, key exists: %t; expected a commit with an unknown outcome", err, hasKey)
		}
	})
}

func TestLostVerdictComesFromTheNextLeader(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6}, func(t *testing.T, f *fixture) {
		f.Network.Block(f.leader.Name, clientHost)
		version, result := f.getVersion(), make(chan error, 1)
		go func() { result <- f.commitKey("key", version, 4*time.Second) }()
		time.Sleep(500 * time.Millisecond)
		hasKey := f.hasKey("key")
		f.leader.Crash()
		if err := <-result; err != nil || !hasKey {
			t.Errorf("error %v, committed by the first leader: %t; expected its verdict", err, hasKey)
		}
	})
}

func TestReadWaitsForReplicasThatAreBehind(t *testing.T) {
	runFixture(t, storetest.Options{NodeCount: 6, StorageNodeCount: 3}, func(t *testing.T, f *fixture) {
		for _, voter := range f.Machines[:3] {
			for _, replica := range f.Machines[3:] {
				f.Network.Block(voter.Name, replica.Name)
			}
		}
		time.Sleep(time.Second)
		time.AfterFunc(2*time.Second, f.Network.Heal)
		if !f.hasKey("first") {
			t.Error("the key is absent")
		}
	})
}
