// Command lamina runs and operates a Lamina cluster.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lamina",
		Short: "A document-table service that speaks the DynamoDB protocol",
		Long: "Lamina is a document-table service that speaks the DynamoDB protocol.\n\n" +
			"Every flag can also be set in the environment: --data-dir is LAMINA_DATA_DIR.",
		Version:           describeBuild().Version,
		SilenceUsage:      true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command.Flags()) },
	}
	root.AddCommand(
		newClusterCommand(), addRuntimeTuning(newDevCommand()), addRuntimeTuning(newAPICommand()), addRuntimeTuning(newStoreCommand()),
		newInitCommand(), newCertsCommand(), newStatusCommand(), newVerifyCommand(), newLookupCommand(),
		newFeedCommand(), newSetAddressCommand(),
		newDrainCommand(), newDiscardCommand(), newAcceptCommand(), newRecoverCommand(), newClockCommand(),
		newRegionsCommand(),
		newLeaderRegionsCommand(),
		newBackupCommand(), newRestoreCommand(), newRelocateCommand(), addRuntimeTuning(newBenchCommand()), newVersionCommand(),
	)
	root.SetOut(os.Stdout)
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, command.CommandPath())
	})
	return root
}

// applyEnvironment sets each flag that is not on the command line from its variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "LAMINA_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, isSet := os.LookupEnv(variable); isSet && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("environment variable %s: %w", variable, err))
			}
		}
	})
	return errors.Join(failures...)
}
