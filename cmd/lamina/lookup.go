package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table"
)

var tokenExplanations = map[table.TokenStatus]string{
	table.TokenCommitted: "the write was applied.",
	table.TokenRejected:  "the write changed nothing, and a retry with this token gets the same error.",
	table.TokenNotFound: "no write with this token has committed in the last ten minutes.\n" +
		"An older write may have committed, and one that is in flight may yet. Read the item to be sure.",
}

// tokenReport is the output of `lamina lookup`.
type tokenReport struct {
	Status           table.TokenStatus `json:"status"`
	Failures         []actionFailure   `json:"failures,omitempty"`
	Attributes       json.RawMessage   `json:"attributes,omitempty"`
	UnprocessedCount int               `json:"unprocessed_count,omitempty"`
}

type actionFailure struct {
	ActionIndex int              `json:"action_index"`
	Code        table.ReasonCode `json:"code"`
	Message     string           `json:"message"`
}

func newLookupCommand() *cobra.Command {
	target := targetOptions{opensStoppedStore: true}
	var output outputOptions
	command := &cobra.Command{
		Use:   "lookup TOKEN",
		Short: "Show whether the write with a ClientRequestToken or Idempotency-Key committed",
		Args:  requireOneArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			return target.runWithStore(command, func(ctx context.Context, backend kv.Store) error {
				ctx, cancel := context.WithTimeout(ctx, target.timeout)
				defer cancel()
				result, err := table.NewService(table.Config{Store: backend}).LookupToken(ctx, arguments[0])
				if err != nil {
					return err
				}
				report := newTokenReport(result)
				return output.printResult(command, report, report.formatText())
			})
		},
	}
	target.addFlags(command)
	target.backend.addFlags(command)
	output.addFlags(command)
	return command
}

func newTokenReport(result table.TokenResult) *tokenReport {
	report := &tokenReport{Status: result.Status, UnprocessedCount: result.UnprocessedCount}
	for _, index := range slices.Sorted(maps.Keys(result.Failures)) {
		report.Failures = append(report.Failures, actionFailure{index, result.Failures[index].Code, result.Failures[index].Message})
	}
	if len(result.Attributes) > 0 {
		report.Attributes = item.AppendJSON(nil, result.Attributes)
	}
	return report
}

func (r *tokenReport) formatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s\n", r.Status, tokenExplanations[r.Status])
	for _, failure := range r.Failures {
		fmt.Fprintf(&text, "  - action %d: %s: %s\n", failure.ActionIndex, failure.Code, failure.Message)
	}
	if r.Attributes != nil {
		fmt.Fprintf(&text, "Returned attributes: %s\n", r.Attributes)
	}
	if r.UnprocessedCount > 0 {
		fmt.Fprintf(&text, "Requests returned as unprocessed: %d\n", r.UnprocessedCount)
	}
	return text.String()
}
