package main

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/sequencer"
)

func newRecoverCommand() *cobra.Command {
	var options sequencer.RecoveryOptions
	var dataDirectory string
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "recover",
		Short: "Make one stopped node the only voter, after the permanent loss of the sequencer's majority",
		Long: "Make one stopped store node the only voter, after the permanent loss of the sequencer's majority.\n" +
			"Acknowledged commits that had not reached this node are lost.\n\n" +
			"Stop every node. Run --dry-run on each surviving voter, then --accept-data-loss on only the one\n" +
			"with the highest last term and, among those, the highest last version. See docs/design/sequencer.md.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !options.IsDryRun && !acceptsDataLoss {
				return errors.New("a forced recovery can lose acknowledged commits; compare the survivors with --dry-run, then pass --accept-data-loss on one")
			}
			if err := store.CheckDirectoryOwner(dataDirectory); err != nil {
				return err
			}
			options.Now = time.Now()
			summary, err := store.ForceRecovery(vfs.Default, dataDirectory, options)
			if err != nil {
				return err
			}
			command.Printf("Last term:      %d\nLast version:   %d\nLast wall time: %s\n",
				summary.LastTerm, summary.LastVersion, summary.LastWallTime.UTC().Format(time.RFC3339Nano))
			for _, voter := range summary.FormerVoters {
				command.Printf("Former voter:   %s at %s\n", voter.Name, voter.Address)
			}
			if options.IsDryRun {
				command.Println("Dry run: the node was not recovered.")
			} else {
				command.Println("This node is now the only voter. It waits for each former voter, so start a lost one under its name on an empty directory.\n" +
					"Start the store nodes, then the API nodes, and run `lamina verify`.")
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&dataDirectory, "data-dir", "", "data directory of a stopped store node that was a voter (required)")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "only show where this node's log ends")
	flags.BoolVar(&acceptsDataLoss, "accept-data-loss", false, "recover, and lose the commits after this node's last version")
	flags.BoolVar(&options.AcceptsDivergedStorage, "accept-diverged-storage", false, "last resort: keep replicas that applied lost commits, which may leave transactions partly visible")
	flags.DurationVar(&options.MaxDowntime, "max-downtime", 0, "upper bound of the time since this node's last version; needed only if the clocks were ahead then")
	requireFlags(command, "data-dir")
	return command
}
