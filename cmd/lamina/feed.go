package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/spf13/cobra"

	"github.com/beacon-ledger/lamina/internal/bench/histogram"
	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

const maxFeedParallelism int = 256

// nodeErrorCodes depend on one API node's credentials file or release.
var nodeErrorCodes []string = []string{
	"UnrecognizedClientException", "InvalidSignatureException", string(apierror.CodeAccessDenied), "UnknownOperationException",
}

type feedOptions struct {
	endpoint       endpointOptions
	urls           []string
	config         follower.Config
	sink           sinkOptions
	reportInterval time.Duration
	acceptsGzip    bool
}

func newFeedCommand() *cobra.Command {
	var options feedOptions
	command := &cobra.Command{
		Use:   "feed",
		Short: "Print the transactions of some tables in commit order, or send them to Kafka or a webhook",
		Long: "Prints one line for each call that changed a table: {\"Records\":[...],\"Cursor\":\"...\"}.\n" +
			"Each table needs a stream. To continue after a line, pass its Cursor to --from.",
		Example: "  lamina feed --endpoint http://127.0.0.1:8000 --tables accounts,payments --from oldest",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return options.runFeed(command) },
	}
	flags, config := command.Flags(), &options.config
	flags.SortFlags = false
	flags.StringSliceVar(&options.urls, "endpoint", nil, "URLs of API nodes, as URL,...")
	flags.StringSliceVar(&config.TableNames, "tables", nil, "tables to follow, as NAME,...")
	flags.StringVar(&config.From, "from", "",
		"oldest, now, an RFC 3339 time, an export's streamSequenceNumber or a cursor; a saved cursor replaces it")
	flags.StringVar(&config.Until, "until", "", "now or a sequence number, at which to exit (default: never)")
	flags.StringVar(&config.ReplacedCursor, "replace-cursor", "", "use --from if the saved cursor is this one")
	options.sink.addFlags(command)
	flags.IntVar(&config.Parallelism, "parallelism", follower.DefaultParallelism,
		"limit on the concurrent calls, whose number adapts; each can take about 10 MB")
	flags.DurationVar(&config.StartTimeout, "wait", 10*time.Second, "time to wait for the first answer")
	flags.DurationVar(&options.reportInterval, "report-interval", 0, "log the rate and the lag at this interval")
	flags.BoolVar(&options.acceptsGzip, "gzip", true, "request compressed pages; --gzip=false takes less CPU time, but more bandwidth")
	options.endpoint.addAccessFlags(command)
	return command
}

func (o *feedOptions) runFeed(command *cobra.Command) error {
	switch parallelism := o.config.Parallelism; {
	case len(o.urls) == 0 || len(o.config.TableNames) == 0:
		return errors.New("--endpoint and --tables are required; see `lamina feed --help`")
	case parallelism < 1 || parallelism > maxFeedParallelism:
		return fmt.Errorf("--parallelism is %d; it must be 1 to %d", parallelism, maxFeedParallelism)
	}
	transport, err := o.endpoint.newTransport()
	if err != nil {
		return err
	}
	defer transport.CloseIdleConnections()
	transport.MaxIdleConnsPerHost, transport.DisableCompression = o.config.Parallelism+1, true
	var sender http.RoundTripper = follower.ProgressTransport{Base: transport}
	if o.acceptsGzip {
		sender = gzhttp.Transport(sender)
	}
	for _, url := range o.urls {
		if err := checkEndpointURL(url); err != nil {
			return err
		}
		call := func(ctx context.Context, operation string, request []byte, response *bytes.Buffer) error {
			err := o.endpoint.sendCall(ctx, sender, url, operation, request, response)
			if failure, isResponse := errors.AsType[*responseError](err); isResponse && isRefusal(err) {
				return &follower.RefusalError{Cause: err, Code: failure.code, IsLocal: slices.Contains(nodeErrorCodes, failure.code)}
			}
			return err
		}
		o.config.Endpoints = append(o.config.Endpoints, follower.Endpoint{Name: url, Call: call})
	}
	o.config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	client := follower.NewClient(o.config)
	defer client.Close()
	sink, err := o.sink.openSink(command, o.config, client)
	if err != nil {
		return err
	}
	return errors.Join(o.deliverTo(command.Context(), sink), sink.Close())
}

func (o *feedOptions) deliverTo(ctx context.Context, sink follower.Sink) error {
	if o.reportInterval > 0 {
		reporter := &reportingSink{sink, o.config.Logger, o.reportInterval, feedReport{startTime: time.Now()}}
		defer reporter.report.logAndReset(o.config.Logger)
		sink = reporter
	}
	err := follower.Deliver(ctx, o.config, sink)
	if ctx.Err() != nil && o.config.Until == "" {
		return nil // A signal is the only way to end such a feed.
	}
	return err
}

// reportingSink logs a feedReport after each interval.
type reportingSink struct {
	follower.Sink
	logger   *slog.Logger
	interval time.Duration
	report   feedReport
}

// WriteBatch counts the lag until the sink has accepted batch.
func (s *reportingSink) WriteBatch(ctx context.Context, batch follower.Batch) error {
	writeTime := time.Now()
	if err := s.Sink.WriteBatch(ctx, batch); err != nil {
		return err
	}
	s.report.addBatch(batch, time.Since(writeTime))
	if time.Since(s.report.startTime) >= s.interval {
		s.report.logAndReset(s.logger)
	}
	return nil
}

// feedReport describes the batches since startTime.
type feedReport struct {
	startTime                   time.Time
	transactionCount, byteCount int
	outputDuration              time.Duration
	// lags has each batch's lag once for each of its transactions.
	lags          histogram.Histogram
	callLatencies histogram.Histogram
	concurrency   int
}

func (r *feedReport) addBatch(batch follower.Batch, writeDuration time.Duration) {
	r.outputDuration += writeDuration
	r.concurrency = batch.Concurrency
	for _, latency := range batch.CallLatencies {
		r.callLatencies.Record(latency)
	}
	r.transactionCount += len(batch.Transactions)
	for _, transaction := range batch.Transactions {
		r.byteCount += len(transaction)
		r.lags.Record(batch.Lag + writeDuration)
	}
}

func (r *feedReport) logAndReset(logger *slog.Logger) {
	seconds := time.Since(r.startTime).Seconds()
	logger.Info("progress", "transactions", r.transactionCount, "per_second", int(float64(r.transactionCount)/seconds),
		"mb_per_second", int(float64(r.byteCount)/seconds/1e6),
		"output_percent", int(100*r.outputDuration.Seconds()/seconds),
		"lag_p50_ms", int(r.lags.QuantileMilliseconds(0.5)), "lag_p99_ms", int(r.lags.QuantileMilliseconds(0.99)),
		"concurrency", r.concurrency, "call_p50_ms", int(r.callLatencies.QuantileMilliseconds(0.5)),
		"call_p99_ms", int(r.callLatencies.QuantileMilliseconds(0.99)))
	*r = feedReport{startTime: time.Now()}
}
