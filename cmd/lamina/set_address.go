package main

import (
	"fmt"
	"net"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
)

func newSetAddressCommand() *cobra.Command {
	var dataDirectory, address string
	var allowsOutdated bool
	command := &cobra.Command{
		Use:   "set-address",
		Short: "Let a stopped store node start at a new address, in the same cluster",
		Long: "Let a stopped store node start at a new address, in the same cluster. It replaces the node of its name.\n\n" +
			"Use it only if that node will never run on another copy of the directory.\n" +
			"A copy of a cluster needs `lamina relocate` instead, or it changes the original's data.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			host, port, _ := net.SplitHostPort(address) // Both are empty after an error.
			if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
				return fmt.Errorf("--advertise %q is not HOST:PORT", address)
			}
			if err := store.CheckDirectoryOwner(dataDirectory); err != nil {
				return err
			}
			if owner, err := store.ReadIdentity(vfs.Default, dataDirectory); err == nil && owner.ClusterID == devNodeName {
				return fmt.Errorf("%s belongs to `lamina dev`, which can start at any address", dataDirectory)
			}
			if err := store.SetAddress(vfs.Default, dataDirectory, address, allowsOutdated); err != nil {
				return err
			}
			command.Printf("The node of %s can now start at %s.\n", dataDirectory, address)
			return nil
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data directory of a stopped store node (required)")
	command.Flags().StringVar(&address, "advertise", "", "HOST:PORT that the node will advertise (required)")
	command.Flags().BoolVar(&allowsOutdated, "allow-outdated", false, "replace the node even if it has run on another directory since this one, as with an old snapshot")
	requireFlags(command, "data-dir", "advertise")
	return command
}
