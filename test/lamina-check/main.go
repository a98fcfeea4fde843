// Command lamina-check runs the workload of package history against API nodes,
// waits for recovery, and prints a verdict on each promise. It injects no
// faults. Its exit code is 1 after a violation or an error.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/test/history"
)

type options struct {
	history.Config
	endpoints                             []string
	accessKeyID                           string
	authorityPath, inputPath, outputPath  string
	duration, recoveryTimeout, reportStep time.Duration
	restoredEndpoint                      string
	restoredTime                          time.Time
}

func main() {
	if newCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:   "lamina-check",
		Short: "Record a workload on a Lamina cluster and check the history against its promises",
		Long: "Record a workload on a Lamina cluster and check the history against its promises.\n\n" +
			"The run creates the tables history-SEED-accounts and history-SEED-payments, and keeps them.\n" +
			"The secret key is read from LAMINA_SECRET_KEY. SIGINT or SIGTERM ends the load early.",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error { return o.runCheck(command.OutOrStdout()) },
	}
	flags := command.Flags()
	flags.StringSliceVar(&o.endpoints, "endpoints", nil, "URL or HOST:PORT of each API node, separated by commas")
	flags.StringVar(&o.accessKeyID, "access-key", "local", "access key with the admin and write rights on history-*")
	flags.StringVar(&o.authorityPath, "ca-file", "", "PEM certificates to trust for HTTPS (default: the system's)")
	flags.DurationVar(&o.duration, "duration", 30*time.Second, "duration of the load")
	flags.DurationVar(&o.recoveryTimeout, "recovery-timeout", 2*time.Minute, "time to wait for the cluster, before and after the load")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed, which must be new to the cluster (default: random)")
	flags.IntVar(&o.ClientCount, "clients", 0, "number of writing clients (default: 4 per endpoint)")
	flags.DurationVar(&o.CallInterval, "call-interval", 10*time.Millisecond, "mean pause between a client's calls")
	flags.IntVar(&o.MaxPayloadBytes, "max-payload-bytes", 120_000, "size limit of the large items")
	flags.IntVar(&o.WarmWriteUnits, "warm-write-units", 8000, "WarmThroughput of the tables, which pre-splits them")
	flags.BoolVar(&o.HasKindIndex, "index-accounts", false, "give the accounts an index that projects their balances")
	flags.BoolVar(&o.FollowsFeed, "feed", false, "also follow both tables with GetTransactions, and check its order")
	flags.BoolVar(&o.OmitsPartiQL, "no-partiql", false, "send no PartiQL, for a run that starts on release 0.1.0")
	flags.DurationVar(&o.Deadline, "deadline", 0, "longest time that an attempt may take (default: not checked)")
	flags.DurationVar(&o.reportStep, "report-step", 10*time.Second, "length of the intervals for which stalls are printed; 0 prints none")
	flags.StringVar(&o.outputPath, "output", "", "file that receives the history as JSON lines")
	flags.StringVar(&o.inputPath, "input", "", "check this saved history instead of recording one")
	flags.StringVar(&o.restoredEndpoint, "restored-endpoint", "", "with --input, an API node of a cluster that was restored from a backup of that run")
	flags.TimeVar(&o.restoredTime, "restored-time", time.Time{}, []string{time.RFC3339}, "the second to which that cluster was restored")
	command.MarkFlagsRequiredTogether("restored-endpoint", "restored-time")
	command.MarkFlagsMutuallyExclusive("restored-endpoint", "endpoints")
	command.MarkFlagsOneRequired("endpoints", "input")
	command.MarkFlagsMutuallyExclusive("endpoints", "input")
	return command
}

func (o *options) runCheck(output io.Writer) (err error) {
	var recorded *history.History
	if o.inputPath != "" {
		recorded, err = history.ReadFile(o.inputPath)
	} else {
		recorded, err = o.recordHistory(output)
	}
	if recorded == nil {
		return err
	}
	if o.restoredEndpoint != "" {
		err = o.addRestoredState(recorded)
	}
	if o.outputPath != "" {
		err = errors.Join(err, recorded.WriteFile(o.outputPath))
	}
	// A remainder under a tenth of a step appears only in the total.
	for start := recorded.LoadStart; o.reportStep > 0 && start+o.reportStep/10 < recorded.LoadEnd; start += o.reportStep {
		fmt.Fprintf(output, "%7.1fs  %v\n", start.Seconds(), recorded.ComputeStatistics(start, min(start+o.reportStep, recorded.LoadEnd)))
	}
	report := history.Check(recorded)
	fmt.Fprintf(output, "   total  %v\n%v", recorded.ComputeStatistics(recorded.LoadStart, recorded.LoadEnd), report)
	if report.Err() != nil {
		return errors.Join(err, errors.New("the history violates a promise"))
	}
	return err
}

func (o *options) recordHistory(output io.Writer) (*history.History, error) {
	transport, err := o.newTransport(o.endpoints)
	if err != nil {
		return nil, err
	}
	defer transport.Close()
	o.Transport, o.NodeCount = transport, len(o.endpoints)
	if o.Seed == 0 {
		o.Seed = rand.Uint64()
	}
	startContext, cancelStart := context.WithTimeout(context.Background(), o.recoveryTimeout)
	defer cancelStart()
	fmt.Fprintf(output, "seed %d, start %s\n", o.Seed, time.Now().UTC().Format(time.RFC3339Nano))
	run, err := history.Start(startContext, o.Config)
	if err != nil {
		return nil, err
	}
	signalContext, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	select {
	case <-signalContext.Done():
	case <-time.After(o.duration):
	}
	stopSignals()
	finishContext, cancelFinish := context.WithTimeout(context.Background(), o.recoveryTimeout)
	defer cancelFinish()
	return run.Finish(finishContext)
}

func (o *options) addRestoredState(recorded *history.History) error {
	const clockTolerance = 250 * time.Millisecond
	transport, err := o.newTransport([]string{o.restoredEndpoint})
	if err != nil {
		return err
	}
	defer transport.Close()
	ctx, cancel := context.WithTimeout(context.Background(), o.recoveryTimeout)
	defer cancel()
	return recorded.AddRestoredState(ctx, transport, o.restoredTime, clockTolerance)
}

func (o *options) newTransport(endpoints []string) (*history.HTTPTransport, error) {
	tlsConfig, err := o.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	return history.NewHTTPTransport(endpoints, o.accessKeyID, os.Getenv("LAMINA_SECRET_KEY"), tlsConfig), nil
}

func (o *options) loadTLSConfig() (*tls.Config, error) {
	if o.authorityPath == "" {
		return nil, nil
	}
	certificates, err := os.ReadFile(o.authorityPath)
	if err != nil {
		return nil, fmt.Errorf("--ca-file: %w", err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("--ca-file: %s holds no PEM certificate", o.authorityPath)
	}
	return config, nil
}
