package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/table/stream"
)

const (
	// StopTimeout is how long a sink's unfinished write delays the end of a canceled feed.
	StopTimeout time.Duration = 2 * time.Second
	// The delay between the attempts on a sink doubles from minSinkRetryDelay to maxSinkRetryDelay.
	minSinkRetryDelay time.Duration = 250 * time.Millisecond
	maxSinkRetryDelay time.Duration = 4 * time.Second
	// lagProbeInterval is below stream.ConsumerLagWindow.
	lagProbeInterval time.Duration = 2 * time.Second
)

// ErrFenced is the error of a sink that a later instance has acquired.
var ErrFenced error = RefusalErrorf("another instance of this feed has taken over")

// Sink is a destination that saves the cursor of what it has received. One goroutine uses it.
// After any error but a *RefusalError, Deliver starts again with ReadCursor.
type Sink interface {
	// ReadCursor returns the saved cursor, or "", and does not disturb another instance.
	// It returns ErrFenced if another instance has acquired the sink after this one.
	ReadCursor(ctx context.Context) (string, error)
	// Acquire fences every other instance, and returns the saved cursor, which none of them can then change.
	Acquire(ctx context.Context) (string, error)
	// WriteBatch continues the feed. The first batch after Acquire is empty, and has the start's cursor.
	WriteBatch(ctx context.Context, batch Batch) error
	// GetPendingCursor returns the cursor that the batches must reach before the sink delivers the
	// transactions that it holds back, or "" if it holds none.
	GetPendingCursor() string
	// Close is for the caller of Deliver. It saves the last batch's cursor, even if no transaction precedes it.
	Close() error
}

// delivery is the state of Deliver.
type delivery struct {
	config Config
	client *Client
	sink   Sink
	// start is the cursor of the first attempt, which fixes a From such as "now".
	start string
	until *stream.Position
	// cursor follows the batches that sink has accepted. The lag probe reads it.
	cursor atomic.Pointer[string]
}

// Deliver is Follow from the cursor that sink has saved, or else from config.From. Once it has read
// that cursor, it retries a failed sink without limit.
func Deliver(ctx context.Context, config Config, sink Sink) error {
	d := &delivery{config: config, client: NewClient(config), sink: sink}
	defer d.client.Close()
	if err := d.checkStart(ctx); err != nil {
		return err
	}
	var probe sync.WaitGroup
	defer probe.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probe.Go(func() { d.probeLag(ctx) })

	retries := NewSinkRetries(config.Logger)
	for {
		previous := d.cursor.Load()
		err := d.acquireAndFollow(ctx)
		if err == nil {
			return nil
		}
		if d.cursor.Load() != previous {
			retries.ResetDelay()
		}
		if err := retries.WaitAfter(ctx, err, 0); err != nil {
			return fmt.Errorf("the feed stopped at cursor %s: %w", *d.cursor.Load(), err)
		}
	}
}

// checkStart precedes Acquire, so that an instance with wrong tables or rights does not fence a working one.
func (d *delivery) checkStart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, d.config.StartTimeout)
	defer cancel()
	saved, err := d.sink.ReadCursor(ctx)
	for retries := NewSinkRetries(d.config.Logger); err != nil; saved, err = d.sink.ReadCursor(ctx) {
		if err := retries.WaitAfter(ctx, err, 0); err != nil {
			return err
		}
	}
	from := d.chooseCursor(saved, d.config.From)
	if from == "" {
		return errors.New("--from is required without a saved cursor; see `lamina feed --help`")
	}
	first, err := d.client.resolveStart(ctx, from)
	if err != nil && from == saved {
		return fmt.Errorf("continue from the saved cursor %s: %w", saved, err)
	} else if err != nil {
		return err
	}
	if from == saved {
		d.config.Logger.Info("continuing from the saved cursor", "cursor", saved)
	}
	d.start = first.cursor.String()
	d.cursor.Store(&d.start)
	d.until, err = resolveEnd(d.config.Until, first)
	return err
}

func (d *delivery) chooseCursor(saved, fallback string) string {
	if saved == "" || saved == d.config.ReplacedCursor {
		return fallback
	}
	return saved
}

func (d *delivery) acquireAndFollow(ctx context.Context) error {
	if _, err := d.sink.ReadCursor(ctx); err != nil {
		return err
	}
	saved, err := d.sink.Acquire(ctx)
	if err != nil {
		return err
	}
	if err := d.writeBatches(ctx, d.chooseCursor(saved, d.start), d.until); err != nil {
		return err
	}
	if pending, isPending := stream.ParseFeedCursor(d.sink.GetPendingCursor()); isPending {
		d.config.Logger.Info("continuing beyond --until to the end of an interrupted request", "cursor", pending)
		return d.writeBatches(ctx, *d.cursor.Load(), &pending.Position)
	}
	return nil
}

func (d *delivery) writeBatches(ctx context.Context, from string, until *stream.Position) error {
	first, err := d.client.resolveStart(ctx, from)
	if err != nil {
		return err
	}
	return d.client.followFrom(ctx, first, until, d.config.Parallelism, func(batch Batch) error {
		err := d.sink.WriteBatch(ctx, batch)
		if err == nil && batch.Cursor != *d.cursor.Load() {
			d.cursor.Store(&batch.Cursor)
		}
		return err
	})
}

// probeLag reads the first undelivered transaction while the sink accepts none. An API node reports the age
// of each page that it serves, so the status and the metrics then show the feed's lag.
func (d *delivery) probeLag(ctx context.Context) {
	for previous := d.cursor.Load(); wait.Sleep(ctx, lagProbeInterval); previous = d.cursor.Load() {
		if d.cursor.Load() != previous {
			continue
		}
		if probed, err := d.client.fetchPage(ctx, *previous, "", 1); err == nil {
			d.client.releasePage(probed)
		} else if ctx.Err() == nil {
			d.config.Logger.Warn("the feed cannot continue from its cursor", "cursor", *previous, "error", err)
		}
	}
}

// SinkRetries paces the attempts on a failed sink, and logs their errors.
type SinkRetries struct {
	logger   *slog.Logger
	delay    time.Duration
	warnings rate.Sometimes
}

// NewSinkRetries returns a SinkRetries that logs to logger.
func NewSinkRetries(logger *slog.Logger) *SinkRetries {
	return &SinkRetries{logger: logger, warnings: rate.Sometimes{Interval: warningInterval}}
}

// ResetDelay follows a success.
func (r *SinkRetries) ResetDelay() { r.delay = 0 }

// WaitAfter waits for at least minDelay before the next attempt. It returns failure if that is a refusal, or ctx ends.
func (r *SinkRetries) WaitAfter(ctx context.Context, failure error, minDelay time.Duration) error {
	if IsRefusal(failure) || ctx.Err() != nil {
		return failure
	}
	r.warnings.Do(func() { r.logger.Warn("the sink failed, and is retried", "error", failure) })
	r.delay = min(max(2*r.delay, minSinkRetryDelay), maxSinkRetryDelay)
	if !wait.Sleep(ctx, max(r.delay, minDelay)) {
		return failure
	}
	return nil
}
