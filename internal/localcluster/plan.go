// Package localcluster runs a cluster on one machine, with a process per node.
package localcluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

const zoneCount = 3

// Options describes a cluster. API node i listens on BasePort+i. The next ports
// go to the store nodes, to the API nodes' peer endpoints, and to each node's
// admin endpoint, in that order.
type Options struct {
	Executable     string
	Directory      string
	APINodeCount   int
	StoreNodeCount int
	BasePort       int
	// APIArguments and StoreArguments are appended to each node's command line.
	APIArguments, StoreArguments []string
}

// Node is one entry of nodes.json.
type Node struct {
	Name         string   `json:"name"`
	Roles        []string `json:"roles"`
	Zone         string   `json:"zone"`
	PID          int      `json:"pid"`
	Address      string   `json:"address"`
	AdminAddress string   `json:"admin_address"`
	DataDir      string   `json:"data_dir"`
	Argv         []string `json:"argv"`
}

func (o *Options) validate() error {
	switch portCount := 3*o.APINodeCount + 2*o.StoreNodeCount; {
	case o.APINodeCount < 1:
		return errors.New("--api-nodes must be at least 1")
	case o.StoreNodeCount != 1 && o.StoreNodeCount < 3:
		return errors.New("--store-nodes must be 1 (no replication) or at least 3")
	case o.BasePort < 1 || o.BasePort+portCount > 1<<16:
		return fmt.Errorf("--base-port must be between 1 and %d, because the cluster uses %d ports", 1<<16-portCount, portCount)
	}
	return nil
}

func (o *Options) getAddress(portOffset int) string {
	return fmt.Sprintf("127.0.0.1:%d", o.BasePort+portOffset)
}

func (o *Options) getCertificateDirectory() string { return filepath.Join(o.Directory, "certs") }

func (o *Options) getStoreAddresses() []string {
	addresses := make([]string, o.StoreNodeCount)
	for i := range addresses {
		addresses[i] = o.getAddress(o.APINodeCount + i)
	}
	return addresses
}

func (o *Options) planNodes() []Node {
	sequencerCount := min(o.StoreNodeCount, 3)
	if o.StoreNodeCount >= 6 {
		sequencerCount = 5
	}
	seeds := strings.Join(o.getStoreAddresses()[:sequencerCount], ",")
	nodeCount := o.APINodeCount + o.StoreNodeCount
	var nodes []Node
	addNode := func(command string, index int, roles []string, dataDirectory string, arguments ...string) {
		node := Node{
			Name: fmt.Sprintf("%s-%d", command, index), Roles: roles, Zone: fmt.Sprintf("zone-%c", 'a'+index%zoneCount), DataDir: dataDirectory,
			Address: o.getAddress(len(nodes)), AdminAddress: o.getAddress(nodeCount + o.APINodeCount + len(nodes)),
		}
		node.Argv = append([]string{
			o.Executable, command, "--name", node.Name, "--zone", node.Zone, "--listen", node.Address,
			"--admin-listen", node.AdminAddress, "--join", seeds, "--certs-dir", o.getCertificateDirectory(),
		}, arguments...)
		nodes = append(nodes, node)
	}
	for i := range o.APINodeCount {
		addNode("api", i, []string{"api"}, "", slices.Concat([]string{"--peer-listen", o.getAddress(nodeCount + i)}, o.APIArguments)...)
	}
	for i := range o.StoreNodeCount {
		roles := []string{"sequencer", "log", "storage"}
		if i >= sequencerCount {
			roles = roles[1:]
		}
		directory := filepath.Join(o.Directory, fmt.Sprintf("store-%d", i))
		addNode("store", i, roles, directory, slices.Concat([]string{"--roles", strings.Join(roles, ","), "--data-dir", directory}, o.StoreArguments)...)
	}
	return nodes
}
