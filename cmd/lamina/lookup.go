package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table"
)

var tokenExplanations = map[table.TokenStatus]string{
	table.TokenCommitted: "the write was applied.",
	table.TokenRejected:  "the write changed nothing, and a retry with this token gets the same error.",
	table.TokenTableReplaced: "the write was applied, but one of its tables has since been deleted, and a later table with its name may lack the write.\n" +
		"Read the item to be sure.",
	table.TokenNotFound: "no write with this token has committed in the last ten minutes.\n" +
		"An older write may have committed, and one that is in flight may yet. Read the item to be sure.",
}

type lookupOptions struct {
	target   targetOptions
	endpoint endpointOptions
	output   outputOptions
}

func newLookupCommand() *cobra.Command {
	options := lookupOptions{target: targetOptions{opensStoppedStore: true}}
	command := &cobra.Command{
		Use:     "lookup TOKEN",
		Short:   "Show whether and when the write with a ClientRequestToken or Idempotency-Key committed",
		Example: "  LAMINA_SECRET_KEY=... lamina lookup payment-1 --endpoint https://lamina.example.com:8000 --access-key payments",
		Args:    requireOneArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := options.fetchReport(command, arguments[0])
			if err != nil {
				return err
			}
			return options.output.printResult(command, report, formatTokenReport(report))
		},
	}
	options.endpoint.addFlags(command)
	options.target.addFlags(command)
	options.target.backend.addFlags(command)
	options.output.addFlags(command)
	return command
}

func (o *lookupOptions) fetchReport(command *cobra.Command, clientToken string) (*protocol.TokenReport, error) {
	report := new(protocol.TokenReport)
	if o.endpoint.url != "" {
		ctx, cancel := context.WithTimeout(command.Context(), o.target.timeout)
		defer cancel()
		return report, o.endpoint.callOperation(ctx, "LookupToken", protocol.LookupTokenRequest{Token: clientToken}, report)
	}
	err := o.target.runWithStore(command, func(ctx context.Context, backend kv.Store) error {
		ctx, cancel := context.WithTimeout(ctx, o.target.timeout)
		defer cancel()
		result, err := table.NewService(table.Config{Store: backend}).LookupToken(ctx, clientToken)
		report = protocol.NewTokenReport(result)
		return err
	})
	return report, err
}

func formatTokenReport(report *protocol.TokenReport) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", report.Status, tokenExplanations[report.Status])
	for _, failure := range report.Failures {
		fmt.Fprintf(&text, "  - action %d: %s: %s\n", failure.ActionIndex, failure.Code, failure.Message)
	}
	if !report.Time.IsZero() {
		fmt.Fprintf(&text, "Time: %s\n", report.Time.Format(time.RFC3339))
	}
	if report.TableNames != nil {
		fmt.Fprintf(&text, "Tables: %s\n", strings.Join(report.TableNames, ", "))
	}
	if report.Attributes != nil {
		fmt.Fprintf(&text, "Returned attributes: %s\n", report.Attributes)
	}
	if report.UnprocessedCount > 0 {
		fmt.Fprintf(&text, "Requests returned as unprocessed: %d\n", report.UnprocessedCount)
	}
	return text.String()
}
