package store_test

import (
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const dataDirectory = "/data"

// clusterCopy holds copies of the disks of a running cluster, on the hosts "copy-of-NAME".
type clusterCopy struct {
	original *storetest.Cluster
	configs  []store.Config
	seeds    []string
	// closeFunctions has an element for each of configs, which is nil unless that node has started.
	closeFunctions []func() error
}

func copyCluster(original *storetest.Cluster) *clusterCopy {
	c := &clusterCopy{original: original}
	for _, machine := range original.Machines {
		c.seeds = append(c.seeds, "copy-of-"+machine.Address)
	}
	for i, machine := range original.Machines {
		config := store.Config{
			Self: machine.Node, ClusterID: machine.ClusterID, Seeds: c.seeds,
			FS: machine.Disk.CloneAfterPowerLoss(nil), Directory: dataDirectory, CacheBytes: 4 << 20,
			Policy: placement.Policy{}, WallClock: time.Now, Logger: slog.New(slog.DiscardHandler),
		}
		config.Self.Address = c.seeds[i]
		c.configs = append(c.configs, config)
	}
	return c
}

// startNodes opens all nodes at the same time, and returns their errors.
func (c *clusterCopy) startNodes(t *testing.T) error {
	results := make(chan error)
	c.closeFunctions = make([]func() error, len(c.configs))
	t.Cleanup(c.stopNodes)
	for i, config := range c.configs {
		host := c.original.Network.NewHost("copy-of-" + config.Self.Name)
		config.Listener, config.Dial = host.Listen(c.seeds[i]), host.Dial
		go func() {
			node, err := store.Open(config)
			if err == nil {
				c.closeFunctions[i] = node.Close
			}
			results <- err
		}()
	}
	var failures []error
	for range c.configs {
		failures = append(failures, <-results)
	}
	return errors.Join(failures...)
}

func (c *clusterCopy) stopNodes() {
	for _, closeNode := range c.closeFunctions {
		if closeNode != nil {
			_ = closeNode()
		}
	}
	c.closeFunctions = nil
}

func (c *clusterCopy) connect(t *testing.T) *store.Connection {
	connection := store.Connect(c.original.Network.NewHost("copy-client").Dial, c.seeds, wire.Location{})
	t.Cleanup(connection.Close)
	return connection
}

func TestCopyOfAClusterNeverReachesTheOriginal(t *testing.T) {
	for name, prepare := range map[string]func(*store.Config, *storetest.Machine) error{
		"other addresses": func(*store.Config, *storetest.Machine) error { return nil },
		"same advertised addresses": func(config *store.Config, machine *storetest.Machine) error {
			config.Self.Address = machine.Address
			return nil
		},
		"directories of 0.1.0": func(config *store.Config, _ *storetest.Machine) error {
			return config.FS.RemoveAll(dataDirectory + "/addresses.json")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
				copied := copyCluster(original)
				for i, machine := range original.Machines {
					if err := prepare(&copied.configs[i], machine); err != nil {
						t.Fatal(err)
					}
				}
				if err := copied.startNodes(t); err == nil || strings.Count(err.Error(), "lamina relocate") != len(copied.configs) {
					t.Errorf("error %v; expected every node to refuse its directory and name `lamina relocate`", err)
				}
				if _, err := findKey(t, copied.connect(t), "first"); err == nil {
					t.Error("a client of the copy read a key, which only the original can serve")
				}
			})
		})
	}
}

func TestRelocatedCopyIsAnIndependentCluster(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, original *storetest.Cluster) {
		copied := copyCluster(original)
		hosts := []string{"copy-client"}
		for i := range copied.configs {
			config := &copied.configs[i]
			if err := store.Relocate(config.FS, dataDirectory, config.ClusterID); err == nil {
				t.Fatal("Relocate accepted the cluster id of the original")
			}
			config.ClusterID, config.Seeds = "copy", copied.seeds[:2]
			if err := store.Relocate(config.FS, dataDirectory, config.ClusterID); err != nil {
				t.Fatal(err)
			}
			hosts = append(hosts, "copy-of-"+config.Self.Name)
		}
		for _, host := range hosts { // as TLS does between two cluster ids
			for _, machine := range original.Machines {
				original.Network.Block(host, machine.Name)
			}
		}
		if err := copied.startNodes(t); err != nil {
			t.Fatal(err)
		}
		client := copied.connect(t)
		expectKey(t, client, "first", true)
		writeKey(t, client, "copy")
		writeKey(t, original.Admin, "original")
		expectKey(t, client, "original", false)
		expectKey(t, original.Admin, "copy", false)
	})
}

func TestNodeChangesItsAddressOnlyByACommand(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.Machines[0]
		machine.Shutdown()
		machine.Address = machine.Name + ":7100"
		cluster.Seeds = slices.Concat([]string{machine.Address}, cluster.Seeds[1:])
		if err := machine.TryStart(); err == nil || !strings.Contains(err.Error(), "lamina set-address") {
			t.Fatalf("error %v; expected a refusal that names `lamina set-address`", err)
		}
		machine.SetAddress(machine.Name + ":7200") // a mistake, which a second command corrects
		machine.SetAddress(cluster.Seeds[0])
		machine.Start()
		time.Sleep(10 * time.Second)
		if !machine.IsReady() {
			t.Error("the node has not joined its cluster 10 s after its start")
		}
		expectKey(t, cluster.Connect("client", machine.Zone), "first", true)
	})
}

func TestCopyOfASingleNodeStartsOnlyAfterRelocation(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, original *storetest.Cluster) {
		copied := copyCluster(original)
		if err := copied.startNodes(t); err == nil || !strings.Contains(err.Error(), "lamina relocate") {
			t.Fatalf("error %v; expected a refusal that names `lamina relocate`", err)
		}
		crashMachines(original.Machines) // the simulated network has no TLS to keep the clusters apart
		config := &copied.configs[0]
		config.ClusterID = "copy"
		if err := errors.Join(store.Relocate(config.FS, dataDirectory, config.ClusterID), copied.startNodes(t)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		expectKey(t, copied.connect(t), "first", true)
	})
}

func TestCopyOfASingleNodeDoesNotJoinItsOriginal(t *testing.T) {
	runCluster(t, 1, func(t *testing.T, original *storetest.Cluster) {
		copied := copyCluster(original)
		copied.configs[0].Seeds = original.Seeds
		if err := copied.startNodes(t); err == nil || !strings.Contains(err.Error(), "lamina relocate") {
			t.Errorf("error %v; expected a refusal that names `lamina relocate`", err)
		}
	})
}

func addNonVoter(t *testing.T, cluster *storetest.Cluster) {
	t.Helper()
	machine := cluster.AddMachineWithRoles("zone-2", []wire.Role{wire.RoleStorage})
	waitForStatus(t, cluster, machine.Name+" has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
}

func TestCopyWithTheOriginalSeedsRefusesToStart(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, original *storetest.Cluster) {
		addNonVoter(t, original)
		copied := copyCluster(original)
		for i := range copied.configs {
			copied.configs[i].Seeds = original.Seeds
		}
		if err := copied.startNodes(t); err == nil || strings.Count(err.Error(), "lamina relocate") != len(copied.configs) {
			t.Errorf("error %v; expected every node to refuse its directory and name `lamina relocate`", err)
		}
	})
}

// The node that never voted has no record of the members' addresses.
func TestCopiedNonVoterConfirmsNoOtherCopy(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
		addNonVoter(t, original)
		crashMachines(original.Machines)
		copied := copyCluster(original)
		if err := copied.startNodes(t); err == nil || strings.Count(err.Error(), "lamina relocate") != 4 {
			t.Errorf("error %v; expected the 4 nodes to refuse their directories and name `lamina relocate`", err)
		}
	})
}

// No copy can reach its own original.
func TestCopyWithTheOriginalSeedsLeadsNoClientToTheOriginal(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
		copied := copyCluster(original)
		for i, machine := range original.Machines {
			copied.configs[i].Seeds = original.Seeds
			original.Network.Block("copy-of-"+machine.Name, machine.Host)
		}
		for startCount := range 2 {
			t.Logf("start %d: error %v", startCount, copied.startNodes(t))
			if _, err := findKey(t, copied.connect(t), "first"); err == nil {
				t.Errorf("a client of the copy read a key after %d restarts, which only the original can serve", startCount)
			}
			copied.stopNodes()
		}
	})
}

func TestNodeWithAFullDiskStartsWithNewSeeds(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.Machines[0]
		machine.Shutdown()
		machine.Disk.SetFreeBytes(0)
		cluster.AddMachine()
		if err := machine.TryStart(); err != nil {
			t.Error(err)
		}
	})
}

// The original stops in the instant of the copy, so the copy has the bytes of a node that has moved.
func TestCopyWithTheOriginalSeedsReplacesNoNodeOfTheOriginal(t *testing.T) {
	for name, crashedIndexes := range map[string][]int{"a voter": {0}, "a non-voter": {3}, "no leader": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
				addNonVoter(t, original)
				copied := copyCluster(original)
				for i := range copied.configs {
					copied.configs[i].Seeds = original.Seeds
				}
				for _, index := range crashedIndexes {
					original.Machines[index].Crash()
				}
				for range 2 { // a supervisor restarts the copy
					if err := copied.startNodes(t); err == nil || strings.Count(err.Error(), "lamina relocate") != len(copied.configs) {
						t.Errorf("error %v; expected every node to refuse its directory", err)
					}
					if _, err := findKey(t, copied.connect(t), "first"); err == nil {
						t.Fatal("a client of the copy read a key, which only the original can serve")
					}
					copied.stopNodes()
				}
			})
		})
	}
}

func TestCopyWithANewAddressRefusesToStartBesideItsOriginal(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, original *storetest.Cluster) {
		copied := copyCluster(original)
		for i := range copied.configs {
			config := &copied.configs[i]
			config.Seeds = original.Seeds
			laminatest.RequireNoError(t, store.SetAddress(config.FS, dataDirectory, config.Self.Address, false))
		}
		for range 2 {
			if err := copied.startNodes(t); err == nil || strings.Count(err.Error(), "still runs") != len(copied.configs) {
				t.Errorf("error %v; expected every node to name its running original", err)
			}
			copied.stopNodes()
		}
	})
}

func TestNodeThatHasNotJoinedStartsAtAnyAddress(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.CreateMachine(storetest.GetZone(0), []wire.Role{wire.RoleStorage})
		cluster.Network.BlockDials(machine.Host)
		machine.Start()
		time.Sleep(3 * time.Second)
		machine.Shutdown()
		cluster.Network.Heal()
		machine.Address = machine.Name + ":7100"
		machine.Start()
		waitForStatus(t, cluster, "the node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
	})
}

func TestOlderDirectoryReplacesItsNodeAfterACommand(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, cluster *storetest.Cluster) {
		machine := cluster.Machines[0]
		snapshot := machine.Disk.CloneAfterPowerLoss(nil)
		writeKey(t, cluster.Admin, "second")
		machine.Crash()
		machine.Disk = snapshot
		moveMachines(cluster, []*storetest.Machine{machine}, 7100)
		waitForStatus(t, cluster, "the moved node has joined", func(wire.ClusterStatus) bool { return machine.IsReady() })
		expectKey(t, cluster.Connect("client", machine.Zone), "second", true)
	})
}
