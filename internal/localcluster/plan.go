// Package localcluster runs a cluster on one machine, with a process per node.
package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	zoneCount = 3
	// drainDelayArgument is short because no load balancer polls these API nodes.
	drainDelayArgument = "--drain-delay=250ms"
)

// Options describes a cluster. API node i listens on BasePort+i. The next ports go
// to each node's admin endpoint, to the API nodes' peer endpoints, and last, to
// leave room for more API nodes, to the store nodes, which keep theirs across restarts.
type Options struct {
	Executable     string
	Directory      string
	APINodeCount   int
	StoreNodeCount int
	// RegionCount is 1 for a cluster without regions, or 3. 0 selects that of the last run, or else 1.
	RegionCount int
	// ReplicaCounts, unless it is nil, holds the replicas in each of three regions. In a new cluster,
	// the nodes of a region with none lack the storage role.
	ReplicaCounts []int
	BasePort      int
	// APIArguments and StoreArguments are appended to each node's command line.
	APIArguments, StoreArguments []string
	// PrepareDirectory, unless it is nil, runs once Directory is checked and locked, before any node starts.
	PrepareDirectory func() error
}

func (o *Options) validate() error {
	switch portCount := 3*o.APINodeCount + 2*o.StoreNodeCount; {
	case o.APINodeCount < 1:
		return errors.New("--api-nodes must be at least 1")
	case o.StoreNodeCount != 1 && o.StoreNodeCount < 3:
		return errors.New("--store-nodes must be 1 (no replication) or at least 3")
	case !slices.Contains([]int{0, 1, wire.MinRegionCount}, o.RegionCount):
		return errors.New("--regions must be 1 or 3; of two regions, one would hold a majority of the voters")
	case o.RegionCount > o.StoreNodeCount:
		return errors.New("--regions 3 needs at least 3 --store-nodes")
	case o.ReplicaCounts != nil && (len(o.ReplicaCounts) != wire.MinRegionCount || o.RegionCount == 1):
		return errors.New("--replicas needs a count for each of three regions, such as 2,2,0")
	case o.BasePort < 1 || o.BasePort+portCount > 1<<16:
		return fmt.Errorf("--base-port must be between 1 and %d, because the cluster uses %d ports", 1<<16-portCount, portCount)
	}
	if err := placement.CheckReplicaCounts(o.listRegions()); err != nil {
		return fmt.Errorf("--replicas: %w", err)
	}
	for index, count := range o.ReplicaCounts {
		if minCount := (max(1, count)-1)*wire.MinRegionCount + index + 1; o.StoreNodeCount < minCount {
			return fmt.Errorf("--replicas needs at least %d --store-nodes for %s", minCount, getRegionName(index))
		}
	}
	return nil
}

func getRegionName(index int) string { return fmt.Sprintf("region-%d", 1+index%wire.MinRegionCount) }

// listRegions returns the regions of o.ReplicaCounts.
func (o *Options) listRegions() (regions []wire.Region) {
	for index, count := range o.ReplicaCounts {
		regions = append(regions, wire.Region{Name: getRegionName(index), ReplicaCount: count})
	}
	return regions
}

// isWitness reports whether the store node at index is in a region that was created as a witness.
func (o *Options) isWitness(index int, previous []Node) bool {
	index %= wire.MinRegionCount
	if len(previous) > 0 {
		return index < len(previous) && !slices.Contains(previous[index].Roles, "storage")
	}
	return o.ReplicaCounts != nil && o.ReplicaCounts[index] == 0
}

// validateRestart checks o against the store nodes of the previous run.
func (o *Options) validateRestart(previous []Node) error {
	if len(previous) == 1 && o.StoreNodeCount > 1 {
		return fmt.Errorf("the cluster in %s was created without replication; pass --store-nodes 1, or use a new --data-dir", o.Directory)
	}
	if count := o.getRegionCount(previous); (o.RegionCount != 0 && o.RegionCount != count) || len(o.ReplicaCounts) > count {
		return fmt.Errorf("the cluster in %s was created with --regions %d; omit --regions and --replicas, or use a new --data-dir",
			o.Directory, count)
	}
	for index, node := range slices.Backward(previous) {
		directory := filepath.Join(o.Directory, node.Name)
		if _, err := os.Stat(directory); index >= o.StoreNodeCount && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("--store-nodes %d would omit the data of %s; pass --store-nodes %d. To remove that node, run `lamina drain %s`, then delete %s",
				o.StoreNodeCount, node.Name, index+1, node.Name, directory)
		}
		for i := range o.APINodeCount {
			if node.Address == o.getAddress(i) {
				return fmt.Errorf("api-%d needs %s, which is the address of %s; choose another --base-port", i, node.Address, node.Name)
			}
		}
	}
	return nil
}

func (o *Options) getAddress(portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.BasePort+portOffset)
}

// getRegionCount returns the count of regions, which is fixed when a cluster is created.
func (o *Options) getRegionCount(previous []Node) int {
	switch {
	case len(previous) == 0:
		return max(1, o.RegionCount, len(o.ReplicaCounts))
	case previous[0].Region == "":
		return 1
	default:
		return wire.MinRegionCount
	}
}

// getSequencerCount returns the voter count, which is fixed when a cluster is created.
func (o *Options) getSequencerCount(previous []Node) int {
	switch {
	case len(previous) > 0:
		return len(slices.DeleteFunc(slices.Clone(previous), func(node Node) bool { return !slices.Contains(node.Roles, "sequencer") }))
	case o.StoreNodeCount >= 5:
		return 5
	default:
		return min(o.StoreNodeCount, 3)
	}
}

// planNodes returns the API nodes, then the store nodes. previous holds the store nodes of the last run.
func (o *Options) planNodes(previous []Node) ([]Node, error) {
	if err := o.validateRestart(previous); err != nil {
		return nil, err
	}
	previous = previous[:min(len(previous), o.StoreNodeCount)]
	storeAddresses, nextOffset := ListAddresses(previous), o.APINodeCount
	allocateAddresses := func(count int) (addresses []string) {
		for ; len(addresses) < count; nextOffset++ {
			if address := o.getAddress(nextOffset); !slices.Contains(storeAddresses, address) {
				addresses = append(addresses, address)
			}
		}
		return addresses
	}
	adminAddresses, peerAddresses := allocateAddresses(o.APINodeCount+o.StoreNodeCount), allocateAddresses(o.APINodeCount)
	storeAddresses = append(storeAddresses, allocateAddresses(o.StoreNodeCount-len(previous))...)

	sequencerCount, regionCount := o.getSequencerCount(previous), o.getRegionCount(previous)
	var nodes []Node
	addNode := func(command string, index int, node Node, arguments ...string) {
		node.Name, node.Zone = fmt.Sprintf("%s-%d", command, index), fmt.Sprintf("zone-%c", 'a'+index/regionCount%zoneCount)
		if regionCount > 1 {
			node.Region = getRegionName(index)
			node.Zone, arguments = node.Region+"-"+node.Zone, append([]string{"--region", node.Region}, arguments...)
		}
		node.AdminAddress = adminAddresses[len(nodes)]
		node.Argv = append([]string{
			o.Executable, command, "--name", node.Name, "--zone", node.Zone, "--listen", node.Address, "--admin-listen", node.AdminAddress,
			"--join", strings.Join(storeAddresses[:sequencerCount], ","), "--certs-dir", GetCertificateDirectory(o.Directory),
		}, arguments...)
		nodes = append(nodes, node)
	}
	for i, peerAddress := range peerAddresses {
		addNode("api", i, Node{Roles: []string{roleAPI}, Address: o.getAddress(i)},
			slices.Concat([]string{"--peer-listen", peerAddress, drainDelayArgument}, o.APIArguments)...)
	}
	for i, address := range storeAddresses {
		roles := []string{"sequencer", "log", "storage"}
		if i >= sequencerCount {
			roles = roles[1:]
		}
		if o.isWitness(i, previous) {
			roles = roles[:len(roles)-1]
		}
		directory := filepath.Join(o.Directory, fmt.Sprintf("store-%d", i))
		addNode("store", i, Node{Roles: roles, Address: address, DataDir: directory},
			slices.Concat([]string{"--roles", strings.Join(roles, ","), "--data-dir", directory}, o.StoreArguments)...)
	}
	return nodes, nil
}
