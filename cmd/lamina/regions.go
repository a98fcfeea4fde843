package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func newRegionsCommand() *cobra.Command {
	var target targetOptions
	var request wire.RegionsRequest
	command := &cobra.Command{
		Use:   "regions [REGION[=REPLICAS]...]",
		Short: "Show or set the three regions of the cluster, and the replicas in each (0 for a witness)",
		Example: `  lamina regions ohio=2 virginia=2 oregon=0
  lamina regions ohio virginia iowa --drain oregon`,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Regions, err = parseRegions(arguments)
			if err != nil {
				return err
			}
			if len(arguments) == 0 && len(request.DrainedRegions) > 0 {
				return errors.New("--drain needs the list of the regions that remain")
			}
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				change := changeRequest[wire.RegionsRequest, []wire.Region]{
					method: wire.SetRegions, request: request, isDryRun: len(arguments) == 0,
				}
				regions, err := change.sendToLeader(ctx, connection.Locator, target.timeout)
				if err != nil {
					return err
				}
				command.Println(describeRegions(regions))
				if len(arguments) > 0 {
					command.Println("Replicas and voters move in the background. `lamina status` shows the progress.")
				}
				return nil
			})
		},
	}
	target.addFlags(command)
	command.Flags().StringSliceVar(&request.DrainedRegions, "drain", nil, "region whose store nodes leave the cluster for good; repeatable")
	return command
}

func parseRegions(arguments []string) ([]wire.Region, error) {
	regions := make([]wire.Region, len(arguments))
	for i, argument := range arguments {
		name, countText, hasCount := strings.Cut(argument, "=")
		regions[i] = wire.Region{Name: name, ReplicaCount: wire.KeepReplicaCount}
		count, err := strconv.ParseUint(countText, 10, 8)
		if name == "" || strings.Contains(argument, ",") || (hasCount && err != nil) {
			return nil, fmt.Errorf("%q is not REGION or REGION=REPLICAS; separate the regions by spaces, as in `ohio=2 virginia=2 oregon=0`", argument)
		}
		if hasCount {
			regions[i].ReplicaCount = int(count)
		}
	}
	return regions, nil
}

func describeRegions(regions []wire.Region) string {
	if len(regions) == 0 {
		return "The cluster does not span regions."
	}
	return "Replicas by region: " + strings.Trim(fmt.Sprint(regions), "[]")
}

func newLeaderRegionsCommand() *cobra.Command {
	var target targetOptions
	command := &cobra.Command{
		Use:   "leader-regions [REGION...]",
		Short: "Show or set the order of the regions in which the sequencer's leader runs",
		RunE: func(command *cobra.Command, regions []string) error {
			return target.runWithCluster(command, func(ctx context.Context, connection *store.Connection) error {
				change := changeRequest[[]string, []string]{
					method: wire.SetLeaderRegions, request: regions, isDryRun: len(regions) == 0,
				}
				order, err := change.sendToLeader(ctx, connection.Locator, target.timeout)
				if err != nil {
					return err
				}
				command.Printf("Leader regions, in order of preference: %s\n", strings.Join(order, ", "))
				return nil
			})
		},
	}
	target.addFlags(command)
	return command
}
