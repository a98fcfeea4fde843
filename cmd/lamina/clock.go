package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// maxOperatorClockSkew is the largest difference between the voters' clocks and this machine's that allows a reset.
const maxOperatorClockSkew = time.Minute

func newClockCommand() *cobra.Command {
	var target targetOptions
	var isConfirmed bool
	reset := &cobra.Command{
		Use:   "reset",
		Short: "Set the cluster time back to the store nodes' clocks, after they were ahead and have been corrected",
		Long: `Set the cluster time back to the store nodes' clocks, after they were ahead and have been
corrected. Nothing else lowers the cluster time: by itself it loses 36 s an hour.
Without --yes, the command only shows both times.

The backup then starts a new snapshot under a new source, and has a gap until that is complete.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				return resetClock(ctx, command, connection, isConfirmed, target.timeout)
			})
		},
	}
	target.addFlags(reset)
	reset.Flags().BoolVar(&isConfirmed, "yes", false, "set the time back; this cannot be undone")
	parent := &cobra.Command{Use: "clock", Short: "Manage the cluster time of the built-in store"}
	parent.AddCommand(reset)
	return parent
}

func resetClock(
	ctx context.Context, command *cobra.Command, connection *store.Connection, isConfirmed bool, timeout time.Duration,
) error {
	request := changeRequest[struct{}, wire.ClockStatus]{method: wire.GetClock, isDryRun: true}
	status, err := request.sendToLeader(ctx, connection.Locator, timeout)
	if err != nil {
		return err
	}
	now := time.Now()
	command.Printf("Cluster time:          %s\nStore nodes' clocks:   %s\nThis machine's clock:  %s\n",
		formatClockTime(status.WallTime), formatClockTime(status.ClockTime), formatClockTime(now))
	switch skew := status.ClockTime.Sub(now).Abs(); {
	case skew > maxOperatorClockSkew:
		return fmt.Errorf("nothing was changed: the store nodes' clocks and this machine's differ by %v; "+
			"correct the wrong ones first", skew.Round(time.Second))
	case !status.IsAhead():
		command.Println("The cluster time is not ahead, so it needs no reset.")
		return nil
	case !isConfirmed:
		return errors.New("nothing was changed; add --yes to set the cluster time back by " + formatClockOffset(status))
	}
	request = changeRequest[struct{}, wire.ClockStatus]{method: wire.ResetClock}
	status, err = request.sendToLeader(ctx, connection.Locator, timeout)
	if err != nil {
		return err
	}
	command.Printf("The cluster time is now %s. A continuous backup starts a new source, which `lamina status` will show.\n",
		formatClockTime(status.WallTime))
	return nil
}

func formatClockTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

func formatClockOffset(status wire.ClockStatus) string {
	return status.GetOffset().Round(time.Second).String()
}

// checkClock is the status check of a built-in store's time.
func checkClock(ctx context.Context, backend kv.Store) (health.Findings, error) {
	status, err := locator.CallLeader(ctx, backend.(*store.Connection).Locator, wire.GetClock, struct{}{})
	if err != nil {
		return health.Findings{}, err
	}
	return health.Findings{Problems: listClockProblems(status, time.Now())}, nil
}

// listClockProblems compares the cluster time with the voters' clocks, and those with now, which is this machine's.
func listClockProblems(status wire.ClockStatus, now time.Time) []health.Problem {
	const effect = ", so the times of stream records are off by that much, and no restore can name the present seconds"
	// Beyond that limit, the cluster refuses the writes of a client with this machine's clock.
	problem := health.Problem{IsWarning: status.WallTime.Sub(now).Abs() <= token.MaxClockSkew}
	switch skew := status.ClockTime.Sub(now); {
	case skew > maxOperatorClockSkew:
		problem.Message = fmt.Sprintf("the store nodes' clocks are %v ahead of this machine's", skew.Round(time.Second))
		problem.Action = "Correct the wrong clocks. If those were the store nodes', then run `lamina clock reset`."
	case -skew > maxOperatorClockSkew:
		problem.Message = fmt.Sprintf("the store nodes' clocks are %v behind this machine's", -skew.Round(time.Second))
		problem.Action = "Correct the wrong clocks. If this machine's was wrong, nothing else is needed."
	case !problem.IsWarning:
		problem.Message = fmt.Sprintf("writes are refused, because the cluster time is %s ahead of the store nodes' clocks",
			formatClockOffset(status))
		problem.Action = "Run `lamina clock reset`."
	case status.IsAhead():
		problem.Message = "the cluster time is " + formatClockOffset(status) + " ahead of the store nodes' clocks" + effect
		problem.Action = fmt.Sprintf("Wait %v for the offset to vanish, or run `lamina clock reset`.",
			(status.GetOffset() * kv.MaxWallTimeSlewDivisor).Round(time.Minute))
	default:
		return nil
	}
	return []health.Problem{problem}
}
