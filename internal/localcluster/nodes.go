package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
)

const (
	nodesFile = "nodes.json"
	roleAPI   = "api"
)

// Node is one entry of nodes.json.
type Node struct {
	Name         string   `json:"name"`
	Roles        []string `json:"roles"`
	Region       string   `json:"region,omitempty"`
	Zone         string   `json:"zone"`
	PID          int      `json:"pid"`
	Address      string   `json:"address"`
	AdminAddress string   `json:"admin_address"`
	DataDir      string   `json:"data_dir"`
	Argv         []string `json:"argv"`
}

// GetCertificateDirectory returns where the cluster in directory keeps its certificates.
func GetCertificateDirectory(directory string) string { return filepath.Join(directory, "certs") }

// ReadStoreNodes returns the store nodes of the last run in directory, or none if no cluster has run there.
func ReadStoreNodes(directory string) ([]Node, error) {
	path := filepath.Join(directory, nodesFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var nodes []Node
	if err := json.Unmarshal(content, &nodes); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return slices.DeleteFunc(nodes, func(node Node) bool { return slices.Contains(node.Roles, roleAPI) }), nil
}

// ListAddresses returns the Address of each node.
func ListAddresses(nodes []Node) []string {
	addresses := make([]string, len(nodes))
	for i, node := range nodes {
		addresses[i] = node.Address
	}
	return addresses
}

func writeNodes(directory string, nodes []Node) error {
	content, _ := json.MarshalIndent(nodes, "", "  ") // Node has no field that can fail
	return durable.WriteFile(vfs.Default, filepath.Join(directory, nodesFile), content)
}
