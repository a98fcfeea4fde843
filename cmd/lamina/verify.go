package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storage"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/verify"
)

// verification is the output of `lamina verify`.
type verification struct {
	ProblemCount int `json:"problem_count"`
	// IsComplete is false if an error stopped one of the checks.
	IsComplete          bool            `json:"complete"`
	Tables              []verify.Report `json:"tables"`
	HasComparedReplicas bool            `json:"replicas_compared"`
	// ComparedRowCount and ComparedBytes count each key and value of the store once.
	ComparedRowCount  int64    `json:"compared_rows"`
	ComparedBytes     int64    `json:"compared_bytes"`
	ReplicaMismatches []string `json:"replica_mismatches"`
}

func newVerifyCommand() *cobra.Command {
	target := targetOptions{opensStoppedStore: true}
	var output outputOptions
	var skipsTables bool
	command := &cobra.Command{
		Use:   "verify [TABLE...]",
		Short: "Check indexes, chunks and replicas; the exit code is 1 on a problem",
		Long: "Check the items of the named tables, or of all tables, against their index entries and chunks.\n" +
			"Without table names, also compare the replicas of the built-in store. A replica that the others\n" +
			"outvote copies the affected keys again. It is safe under live traffic.\n" +
			"The exit code is 1 if it finds a problem or cannot finish.",
		RunE: func(command *cobra.Command, tableNames []string) error {
			return target.runWithStore(command, func(ctx context.Context, backend kv.Store) error {
				if _, isBuiltIn := backend.(*store.Connection); skipsTables && (!isBuiltIn || len(tableNames) > 0) {
					return errors.New("--replicas-only needs the built-in store, and takes no table names")
				}
				result, err := verifyStore(ctx, backend, tableNames, skipsTables, target.timeout)
				return errors.Join(err, output.printResult(command, result, result.formatText()))
			})
		},
	}
	command.Flags().BoolVar(&skipsTables, "replicas-only", false, "only compare the replicas, which each storage node does on its own data")
	target.addFlags(command)
	target.backend.addFlags(command)
	output.addFlags(command)
	return command
}

// verifyStore returns what it has found, and an error unless every check has passed.
func verifyStore(ctx context.Context, backend kv.Store, tableNames []string, skipsTables bool, timeout time.Duration) (*verification, error) {
	var reports []verify.Report
	var err error
	if !skipsTables {
		reports, err = table.NewService(table.Config{Store: backend}).Verify(ctx, tableNames)
	}
	result := &verification{Tables: append([]verify.Report{}, reports...), ReplicaMismatches: []string{}}
	for _, report := range reports {
		result.ProblemCount += report.ProblemCount
	}
	if connection, isBuiltIn := backend.(*store.Connection); isBuiltIn && len(tableNames) == 0 {
		compared, comparisonErr := storage.CompareReplicas(ctx, connection.Transport, connection.Locator, func(ctx context.Context) (kv.Version, error) {
			at, err := callWithTimeout(ctx, timeout, connection.GetReadVersion)
			return at.Version, err
		})
		for _, mismatch := range compared.Mismatches {
			result.ReplicaMismatches = append(result.ReplicaMismatches, mismatch.String())
		}
		result.ProblemCount += len(compared.Mismatches)
		result.ComparedRowCount, result.ComparedBytes = compared.RowCount, compared.ByteCount
		result.HasComparedReplicas, err = comparisonErr == nil, errors.Join(err, comparisonErr)
	}
	result.IsComplete = err == nil
	if !result.IsComplete {
		return result, fmt.Errorf("the verification is incomplete: %w", err)
	}
	if result.ProblemCount > 0 {
		return result, fmt.Errorf("problems found: %d", result.ProblemCount)
	}
	return result, nil
}

func (v *verification) formatText() string {
	var text strings.Builder
	for _, report := range v.Tables {
		fmt.Fprintf(&text, "Table %s: %d items, %d index entries, %d chunks, %d problems\n",
			report.TableName, report.ItemCount, report.EntryCount, report.ChunkCount, report.ProblemCount)
		for _, problem := range report.Problems {
			fmt.Fprintf(&text, "  - %s\n", problem)
		}
	}
	if v.HasComparedReplicas || len(v.ReplicaMismatches) > 0 {
		fmt.Fprintf(&text, "Replicas: %d mismatches in %d rows\n", len(v.ReplicaMismatches), v.ComparedRowCount)
	}
	for _, mismatch := range v.ReplicaMismatches {
		fmt.Fprintf(&text, "  - %s\n", mismatch)
	}
	if v.IsComplete && v.ProblemCount == 0 {
		text.WriteString("OK\n")
	}
	return text.String()
}
