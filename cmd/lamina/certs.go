package main

import (
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/pki"
)

func newCertsCommand() *cobra.Command {
	parent := &cobra.Command{Use: "certs", Short: "Manage the certificates with which nodes authenticate each other"}
	addSubcommand := func(name, description string, action func(directory string) error, nextStep string) {
		var directory string
		command := &cobra.Command{
			Use: name, Short: description, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				if err := action(directory); err != nil {
					return err
				}
				command.Printf("Updated %s. %s\n", directory, nextStep)
				return nil
			},
		}
		command.Flags().StringVar(&directory, "certs-dir", "", "certificate directory (required)")
		requireFlags(command, "certs-dir")
		parent.AddCommand(command)
	}
	addSubcommand("create", "Create the authority and node certificate of a new cluster", pki.Create,
		"Copy ca.crt and node.pem to every node. Keep ca.key off the nodes.")
	addSubcommand("renew", "Issue a new node certificate", pki.Renew,
		"Copy node.pem to every node; no restart is needed.")
	addSubcommand("rotate-ca", "Create a new authority, and trust it beside the previous one", pki.RotateAuthority,
		"Copy ca.crt to every node. Then run `lamina certs renew`, copy node.pem, and run `lamina certs retire-ca`.")
	addSubcommand("retire-ca", "Stop trusting the previous authorities", pki.RetireAuthorities,
		"Once every node has the current node.pem, copy ca.crt to every node.")
	return parent
}
