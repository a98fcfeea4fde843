package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/wait"
)

func newStatusCommand() *cobra.Command {
	var target targetOptions
	var output outputOptions
	var waitTime time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the built-in store; the exit code is 1 unless it is healthy",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				deadline := time.Now().Add(waitTime)
				status, err := callWithTimeout(ctx, target.timeout, connection.GetStatus)
				for !status.IsHealthy && time.Now().Before(deadline) && wait.Sleep(ctx, wire.ReportInterval) {
					status, err = callWithTimeout(ctx, target.timeout, connection.GetStatus)
				}
				if err != nil {
					err = describeUnavailability(err)
					return errors.Join(err, output.printResult(command, wire.ClusterStatus{Problems: []string{err.Error()}, FailureTolerance: -1}, ""))
				}
				if !status.IsHealthy {
					err = errors.New("the cluster is not healthy")
				}
				return errors.Join(err, output.printResult(command, status, formatStatus(&status)))
			})
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().DurationVar(&waitTime, "wait", 0, "wait up to this long for the cluster to become healthy")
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
			node.Name, node.Zone, strings.Trim(fmt.Sprint(node.Roles), "[]"), describeNodeState(node, status.Leader), node.ReplicaCount,
			humanize.IBytes(uint64(node.Bytes)), humanize.IBytes(uint64(node.LogRetainedBytes)), humanize.IBytes(node.DiskFreeBytes),
			node.LagMilliseconds, node.WriteKeys, node.Reads)
	}
	if len(status.HotRanges) > 0 {
		fmt.Fprintln(table, "\nHOT RANGE\tREPLICAS\tDATA\tKEYS WRITTEN/S\tREADS/S")
	}
	for _, hot := range status.HotRanges {
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\n",
			cmp.Or(hot.BeginPrefix, "(first)"), strings.Join(hot.Replicas, " "), humanize.IBytes(uint64(hot.Bytes)), hot.WriteKeys, hot.Reads)
	}
	_ = table.Flush() // a strings.Builder cannot fail
	return text.String()
}

func describeNodeState(node *wire.NodeStatus, leader string) string {
	switch {
	case node.IsDown:
		return "down"
	case node.NeedsReset:
		return "resetting"
	case node.IsDraining:
		return "draining"
	case node.Name == leader:
		return "up, leader"
	case node.IsVoter:
		return "up, voter"
	default:
		return "up"
	}
}
