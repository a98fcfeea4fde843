package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store"
)

func newRelocateCommand() *cobra.Command {
	var dataDirectory, certificateDirectory string
	command := &cobra.Command{
		Use:   "relocate",
		Short: "Prepare a store node's data directory to run in a copy of its cluster, at other addresses",
		Long: "Prepare a store node's data directory to run in a copy of its cluster, at other addresses.\n" +
			"The copy gets its own certificates, so it cannot connect to the original.\n\n" +
			"Copy the directories while the whole cluster is stopped. Run `lamina certs create` once, and this\n" +
			"command on each copied directory. Then start the nodes with their old names and the new certificates.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			identity, err := pki.Load(certificateDirectory)
			if err != nil {
				return err
			}
			if err := store.CheckDirectoryOwner(dataDirectory); err != nil {
				return err
			}
			if err := store.Relocate(vfs.Default, dataDirectory, identity.ClusterID); err != nil {
				return err
			}
			command.Printf("%s now belongs to cluster %s, and can start at a new address.\n", dataDirectory, identity.ClusterID)
			return nil
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data directory of a stopped store node (required)")
	command.Flags().StringVar(&certificateDirectory, "certs-dir", "", "directory with the new cluster's ca.crt and node.pem (required)")
	requireFlags(command, "data-dir", "certs-dir")
	return command
}
