package main

import (
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/pki"
)

func newCertsCommand() *cobra.Command {
	parent := &cobra.Command{Use: "certs", Short: "Manage the certificates with which nodes authenticate each other"}
	addSubcommand := func(name, description string, action func(directory string) error) {
		var directory string
		command := &cobra.Command{
			Use: name, Short: description, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				if err := action(directory); err != nil {
					return err
				}
				command.Printf("Copy ca.crt and node.pem from %s to every node. Keep ca.key off the nodes.\n", directory)
				return nil
			},
		}
		command.Flags().StringVar(&directory, "certs-dir", "", "certificate directory (required)")
		requireFlags(command, "certs-dir")
		parent.AddCommand(command)
	}
	addSubcommand("create", "Create the authority and node certificate of a new cluster", pki.Create)
	addSubcommand("renew", "Issue a new node certificate", pki.Renew)
	return parent
}
