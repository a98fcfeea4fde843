package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func newAdoptCommand() *cobra.Command {
	var target targetOptions
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Let a restored or relocated cluster delete the on-demand backups that it has inherited",
		Long: "Let a restored or relocated cluster delete the on-demand backups that it has inherited.\n" +
			"Use it only once the cluster that made them is gone for good. Without --yes, it only lists them.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return target.runWithStore(command, func(ctx context.Context, backend kv.Store) error {
				return adoptBackups(ctx, command, backend, isConfirmed)
			})
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&isConfirmed, "yes", false, "let DeleteBackup remove their files")
	return command
}

func adoptBackups(ctx context.Context, command *cobra.Command, backend kv.Store, isConfirmed bool) error {
	inherited, err := backup.ListInherited(ctx, backend)
	if err != nil {
		return err
	}
	for _, saved := range inherited {
		if isConfirmed {
			if err := backup.TakeOwnership(ctx, backend, saved.ID); err != nil {
				return err
			}
		}
		command.Printf("Backup %s (%s) of table %s, from source %s\n", saved.ID, saved.BackupName, saved.Source.Name, saved.Point.Chain.Source)
	}
	if !isConfirmed && len(inherited) > 0 {
		return errors.New("nothing was changed; add --yes if the clusters of those sources are gone for good")
	}
	command.Printf("Backups adopted: %d.\n", len(inherited))
	return nil
}
