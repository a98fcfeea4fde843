package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/beacon-ledger/lamina/internal/bench"
	"github.com/beacon-ledger/lamina/internal/bench/arrival"
	"github.com/beacon-ledger/lamina/internal/bench/breadth"
	"github.com/beacon-ledger/lamina/internal/bench/bulk"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

const breadthWorkload = "breadth"

type benchOptions struct {
	client       wire.Options
	config       bench.Config
	breadth      breadth.Config
	target       targetOptions
	schedule     []string
	bulkLoad     string
	caFile       string
	timelineFile string
	printJSON    bool
	startTimeout time.Duration
}

func newBenchCommand() *cobra.Command {
	options := benchOptions{config: bench.NewConfig()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a payment workload and check every answer",
		Long: "Creates and loads two tables, sends payments and reads at a fixed rate, and checks the answers.\n" +
			"It replaces the tables of an earlier run with the same --table-prefix, and no others. A wrong answer is a non-zero exit.",
		Example: "  lamina bench --endpoints 127.0.0.1:8000 --workload peak --accounts 100000 --rate 5000 --duration 1m",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return options.runBenchmark(command) },
	}
	flags, config := command.Flags(), &options.config
	flags.SortFlags = false
	flags.StringSliceVar(&options.client.Endpoints, "endpoints", []string{"127.0.0.1:8000"}, "API nodes, as HOST:PORT,...")
	flags.DurationVar(&options.startTimeout, "wait", 30*time.Second, "time to wait for a cluster that is still starting")
	flags.StringVar((*string)(&config.Workload), "workload", string(config.Workload), fmt.Sprintf("one of %v; %s to time every operation; %s for --bulk alone; or %s to only ingest --history", bench.Workloads, breadthWorkload, bulkWorkload, historyWorkload))
	flags.StringVar(&options.bulkLoad, "bulk", "", fmt.Sprintf("repeat the last step beside a costly load, as NAME or NAME:CLIENTS; one of %v", bulk.ListLoads()))
	flags.Int64Var(&config.AccountCount, "accounts", config.AccountCount, "number of accounts")
	flags.Int64Var(&config.HistoryCount, "history", 0, "number of settled payments to load before the run; reads and checks cover them")
	flags.Float64Var(&config.Steps[0].Rate, "rate", config.Steps[0].Rate, "calls per second, over all generators")
	flags.DurationVar(&config.Steps[0].Duration, "duration", config.Steps[0].Duration, "measured time; for breadth, the time per case, 1s unless set")
	flags.StringSliceVar(&options.schedule, "schedule", nil, "steps to report separately, as RATE:DURATION,...; replaces --rate and --duration")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "checked but unmeasured time before the first step; the rate ramps up in its first half")
	flags.Uint64Var(&config.Seed, "seed", 0, "seed of the data and the arrivals (default random)")
	flags.BoolVar(&options.printJSON, "json", false, "also print the report as JSON, on the last line")
	flags.StringVar(&options.timelineFile, "timeline", "", "write calls, errors and latency per 100 ms to this CSV file")
	flags.StringVar(&config.NodesFile, "nodes", "", "nodes.json of a cluster on this machine, to report server CPU and memory")
	flags.StringVar(&config.Gates, "gates", config.Gates, "latency limits: one-machine or many-machines")
	flags.StringVar(&config.TablePrefix, "table-prefix", config.TablePrefix, "prefix of the table names")
	flags.BoolVar(&config.ReuseAccounts, "reuse-accounts", false, "scan the accounts table of an earlier run instead of loading a new one")
	flags.BoolVar(&config.ReuseHistory, "reuse-history", false, "keep the payments table, which has the history; check the run's own payments and a sample")
	flags.IntVar(&config.GeneratorCount, "generator-count", config.GeneratorCount, "number of generator processes that share the run")
	flags.IntVar(&config.GeneratorIndex, "generator-index", 0, "index of this generator, from 0; generator 0 prints the report")
	flags.StringVar(&config.RunID, "run-id", "", "name of a shared run: the same for all generators, new for each run")
	flags.IntVar(&config.MaxInFlight, "max-in-flight", config.MaxInFlight, "limit on the concurrent calls of this generator")
	flags.DurationVar(&config.AttemptTimeout, "attempt-timeout", config.AttemptTimeout, "time after which an attempt is repeated on another endpoint")
	flags.DurationVar(&config.SettleDelay, "settle-delay", config.SettleDelay, "time from Pay to Settle")
	flags.BoolVar(&options.client.GzipRecords, "gzip-records", false, "request stream records with gzip: fewer bytes, more CPU")
	flags.IntVar(&options.breadth.ItemCount, "items", 100_000, "number of small items (breadth only)")
	flags.IntVar(&options.breadth.Concurrency, "concurrency", 8, "concurrent calls (breadth only)")
	flags.StringVar(&options.breadth.CasePattern, "cases", "", "regular expression that selects cases by name (breadth only)")
	flags.StringVar(&options.client.AccessKey, "access-key", "bench", "access key id for SigV4")
	flags.StringVar(&options.client.SecretKey, "secret-key", "bench", "secret key for SigV4; LAMINA_SECRET_KEY keeps it out of the process list")
	flags.StringVar(&options.caFile, "tls-ca", "", "connect with TLS and trust the certificate authorities in this PEM file")
	options.target.addFlags(command)
	options.target.backend.addFlags(command)
	command.MarkFlagsMutuallyExclusive("schedule", "rate")
	command.MarkFlagsMutuallyExclusive("schedule", "duration")
	return command
}

func (o *benchOptions) runBenchmark(command *cobra.Command) error {
	if o.caFile != "" {
		certificates, err := os.ReadFile(o.caFile)
		if err != nil {
			return fmt.Errorf("read --tls-ca: %w", err)
		}
		o.client.TLS = &tls.Config{RootCAs: x509.NewCertPool(), ClientSessionCache: tls.NewLRUClientSessionCache(0)}
		if !o.client.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return fmt.Errorf("--tls-ca %s contains no PEM certificate", o.caFile)
		}
	}
	client, err := wire.NewClient(o.client)
	if err != nil {
		return fmt.Errorf("--endpoints: %w", err)
	}
	defer client.Close()
	if err := client.WaitUntilReachable(command.Context(), o.startTimeout); err != nil {
		return err
	}
	switch o.config.Workload {
	case breadthWorkload:
		return o.runBreadth(command, client)
	case historyWorkload:
		return o.ingestHistory(command, client)
	case bulkWorkload:
		return o.runBulkAlone(command)
	}
	return o.runPayments(command, client)
}

func (o *benchOptions) runBreadth(command *cobra.Command, client *wire.Client) error {
	config := o.breadth
	config.Seed, config.TablePrefix, config.NodesFile = o.config.Seed, o.config.TablePrefix, o.config.NodesFile
	config.CaseDuration = time.Second
	if command.Flags().Changed("duration") {
		config.CaseDuration = o.config.Steps[0].Duration
	}
	report, err := breadth.Run(command.Context(), client, config, command.ErrOrStderr())
	if err != nil {
		return err
	}
	report.Command = formatBenchCommand(command)
	return o.printReport(command.OutOrStdout(), report, report.WriteText)
}

func (o *benchOptions) runPayments(command *cobra.Command, client *wire.Client) (err error) {
	config := o.config
	if len(o.schedule) > 0 {
		config.Steps = make([]bench.Step, len(o.schedule))
	}
	for index, text := range o.schedule {
		config.Steps[index], err = bench.ParseStep(text)
		if err != nil {
			return err
		}
	}
	if o.bulkLoad != "" {
		runner, cleanUp, prepareErr := o.prepareBulkLoad(command.Context())
		if prepareErr != nil {
			return prepareErr
		}
		defer func() { err = errors.Join(err, cleanUp()) }()
		addBulkStep(&config, runner, command.OutOrStdout())
	}
	var timeline *os.File
	config.Timeline = o.timelineFile != ""
	if config.Timeline && config.GeneratorIndex == 0 {
		timeline, err = os.Create(o.timelineFile)
		if err != nil {
			return fmt.Errorf("create --timeline: %w", err)
		}
		defer func() { err = errors.Join(err, timeline.Close()) }()
	}
	config.OnMeasured = func(report *bench.Report) error {
		report.Command = formatBenchCommand(command)
		if err := report.WriteFigures(command.OutOrStdout()); err != nil || timeline == nil {
			return err
		}
		return report.WriteTimeline(timeline)
	}

	if os.Getenv("GOMAXPROCS") == "" && o.bulkLoad == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), config.EstimateThreadCount()))
	}
	config.Timer, err = arrival.NewTimer()
	if err != nil {
		return err
	}
	defer config.Timer.Close()
	report, err := bench.Run(command.Context(), client, config, command.ErrOrStderr())
	if err != nil {
		return err
	}
	if config.GeneratorIndex == 0 {
		report.Command = formatBenchCommand(command)
		err = o.printReport(command.OutOrStdout(), report, report.WriteVerdict)
	}
	if report.Violations > 0 {
		err = errors.Join(err, fmt.Errorf("the checks found %d violations", report.Violations))
	}
	return err
}

func (o *benchOptions) printReport(output io.Writer, report any, writeText func(io.Writer) error) error {
	if err := writeText(output); err != nil || !o.printJSON {
		return err
	}
	return json.NewEncoder(output).Encode(report)
}

// formatBenchCommand returns the command line with every flag that was set, except the credentials.
func formatBenchCommand(command *cobra.Command) string {
	words := []string{command.CommandPath()}
	command.Flags().Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			value = strings.Join(list.GetSlice(), ",")
		}
		if flag.Name != "access-key" && flag.Name != "secret-key" {
			words = append(words, "--"+flag.Name+"="+value)
		}
	})
	return strings.Join(words, " ")
}
