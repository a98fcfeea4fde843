package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newStatusCommand() *cobra.Command {
	var options clusterOptions
	var printsJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the built-in store; the exit code is 1 unless it is healthy",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			connection, err := options.connect("")
			if err != nil {
				return err
			}
			defer connection.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			status, err := locator.CallLeader(ctx, connection.Locator, wire.GetStatus, struct{}{})
			if err != nil {
				return fmt.Errorf("the cluster is unavailable: %w", err)
			}
			if printsJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(status)
			} else {
				_, err = fmt.Fprint(command.OutOrStdout(), formatStatus(&status))
			}
			if err == nil && !status.IsHealthy {
				err = errors.New("the cluster is not healthy")
			}
			return err
		},
	}
	options.addFlags(command)
	command.Flags().BoolVar(&printsJSON, "json", false, "print JSON instead of a table")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Second, "time to wait for the sequencer's leader")
	return command
}

func formatStatus(status *wire.ClusterStatus) string {
	var text strings.Builder
	health := "HEALTHY"
	if !status.IsHealthy {
		health = "NOT HEALTHY"
	}
	fmt.Fprintf(&text, "%s. Further node failures tolerated: %d\n", health, max(status.FailureTolerance, 0))
	for _, problem := range status.Problems {
		fmt.Fprintf(&text, "  - %s\n", problem)
	}
	fmt.Fprintf(&text, "\nSequencer:  leader %s, term %d, %d of %d voters active\n", status.Leader, status.Term, status.ActiveVoterCount, status.TargetVoterCount)
	fmt.Fprintf(&text, "Ranges:     %d with %d replicas; %d moving, %d under-replicated, %d unavailable\n",
		status.RangeCount, status.ReplicationFactor, status.MovingRangeCount, status.UnderReplicatedRangeCount, status.UnavailableRangeCount)
	if status.ThrottleReason == "" {
		text.WriteString("Throttling: none\n\n")
	} else {
		fmt.Fprintf(&text, "Throttling: background work and %d%% of writes: %s\n\n", status.Admission.ShedPercent, status.ThrottleReason)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tZONE\tROLES\tSTATE\tREPLICAS\tDATA\tLOG\tDISK FREE\tLAG\tKEYS WRITTEN/S\tREADS/S")
	for i := range status.Nodes {
		node := &status.Nodes[i]
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%d ms\t%d\t%d\n",
			node.Name, node.Zone, strings.Trim(fmt.Sprint(node.Roles), "[]"), describeNodeState(node), node.ReplicaCount,
			humanize.IBytes(uint64(node.Bytes)), humanize.IBytes(uint64(node.LogRetainedBytes)), humanize.IBytes(node.DiskFreeBytes),
			node.LagMilliseconds, node.WriteKeys, node.Reads)
	}
	_ = table.Flush() // a strings.Builder cannot fail
	return text.String()
}

func describeNodeState(node *wire.NodeStatus) string {
	switch {
	case node.IsDown:
		return "down"
	case node.NeedsReset:
		return "resetting"
	case node.IsDraining:
		return "draining"
	case node.IsVoter:
		return "up, voter"
	default:
		return "up"
	}
}
