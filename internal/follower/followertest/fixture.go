// Package followertest has an API node for the tests of feeds and their sinks.
package followertest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table"
)

const callLatency time.Duration = 20 * time.Millisecond

// Fixture is an API node with the table "orders". It must be used in a bubble.
type Fixture struct {
	t       *testing.T
	handler *protocol.Handler
	Service *table.Service
	Metrics *prometheus.Registry
	// WrittenIDs has the id of each call that the test has made.
	WrittenIDs []string
	// PageCount counts the calls that read an interval, and activeCount those in progress.
	PageCount, activeCount, MaxActiveCount atomic.Int64
}

// NewFixture uses the reference model as its store.
func NewFixture(t *testing.T) *Fixture { return NewFixtureOn(t, teststore.NewModel(t).NewClient()) }

// NewFixtureOn creates the table in store.
func NewFixtureOn(t *testing.T, store kv.Store) *Fixture {
	metrics := prometheus.NewRegistry()
	service := table.NewService(table.Config{Store: store, Registerer: metrics})
	f := &Fixture{t: t, Service: service, Metrics: metrics, handler: protocol.NewHandler(service)}
	f.CreateTable("orders")
	return f
}

// CreateTable creates a table with a stream.
func (f *Fixture) CreateTable(name string) {
	f.RequireSuccess("CreateTable", `{"TableName":"`+name+`","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"NEW_AND_OLD_IMAGES"}}`)
}

func (f *Fixture) sendCall(ctx context.Context, operation string, body []byte) protocol.Response {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request := &protocol.Request{Operation: operation, Body: body, Region: "eu-west-1", Rights: auth.GrantAll()}
	return f.handler.Handle(ctx, request, nil)
}

// RequireSuccess fails the test if the call fails.
func (f *Fixture) RequireSuccess(operation, body string) {
	if response := f.sendCall(f.t.Context(), operation, []byte(body)); response.ErrorCode != "" {
		f.t.Fatalf("%s returned %s", operation, response.Body)
	}
}

// WriteCall puts itemCount items in one transaction. note is JSON text.
func (f *Fixture) WriteCall(itemCount int, note string) {
	var ids, actions []string
	for index := range itemCount {
		ids = append(ids, fmt.Sprint(len(f.WrittenIDs), ".", index))
		actions = append(actions,
			fmt.Sprintf(`{"Put":{"TableName":"orders","Item":{"id":{"S":%q},"note":{"S":"%s"}}}}`, ids[index], note))
	}
	f.RequireSuccess("TransactWriteItems", `{"TransactItems":[`+strings.Join(actions, ",")+`]}`)
	f.WrittenIDs = append(f.WrittenIDs, strings.Join(ids, "+"))
}

// ServeCall is a follower.Endpoint.Call with a constant latency.
func (f *Fixture) ServeCall(ctx context.Context, operation string, request []byte, output *bytes.Buffer) error {
	if bytes.Contains(request, []byte("Until")) {
		f.PageCount.Add(1)
		count := f.activeCount.Add(1)
		defer f.activeCount.Add(-1)
		for highest := f.MaxActiveCount.Load(); count > highest; highest = f.MaxActiveCount.Load() {
			f.MaxActiveCount.CompareAndSwap(highest, count)
		}
	}
	if !wait.Sleep(ctx, callLatency) {
		return ctx.Err()
	}
	response := f.sendCall(ctx, operation, request)
	switch {
	case response.RetryAfter > 0:
		return errors.New(string(response.Body))
	case response.ErrorCode != "":
		return &follower.RefusalError{Cause: errors.New(string(response.Body)), Code: response.ErrorCode}
	case len(response.Body) > 12<<20 || !json.Valid(response.Body):
		f.t.Errorf("a page has %d bytes, or is not JSON", len(response.Body))
	}
	output.Write(response.Body)
	return nil
}

// NewConfig returns a feed of the table from its oldest record.
func (f *Fixture) NewConfig(until string, otherEndpoints ...follower.Endpoint) follower.Config {
	return follower.Config{
		Endpoints: append(otherEndpoints, follower.Endpoint{Name: "healthy", Call: f.ServeCall}), TableNames: []string{"orders"},
		From: "oldest", Until: until, Parallelism: 4, StartTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	}
}

// CollectIDs returns the ids of each transaction, and calls afterBatch with their count so far.
func (f *Fixture) CollectIDs(
	ctx context.Context, config follower.Config, afterBatch func(count int),
) (calls []string, err error) {
	err = follower.Follow(ctx, config, func(batch follower.Batch) error {
		for _, line := range batch.Transactions {
			calls = append(calls, DecodeIDs(f.t, line))
		}
		afterBatch(len(calls))
		return nil
	})
	return calls, err
}

// DecodeIDs returns the element of Fixture.WrittenIDs for a transaction's JSON.
func DecodeIDs(t *testing.T, text []byte) string {
	var transaction struct {
		Records []struct {
			DynamoDB struct {
				Keys struct{ ID struct{ S string } }
			}
		}
	}
	if err := json.Unmarshal(text, &transaction); err != nil {
		t.Errorf("decode the transaction %.100q: %v", text, err)
	}
	var ids []string
	for _, record := range transaction.Records {
		ids = append(ids, record.DynamoDB.Keys.ID.S)
	}
	return strings.Join(ids, "+")
}

// Instance is a running follower.Deliver.
type Instance struct {
	cancel context.CancelFunc
	result chan error
}

// StartInstance runs follower.Deliver, and then closes sink.
func StartInstance(t *testing.T, config follower.Config, sink follower.Sink) *Instance {
	ctx, cancel := context.WithCancel(t.Context())
	instance := &Instance{cancel, make(chan error, 1)}
	go func() { instance.result <- errors.Join(follower.Deliver(ctx, config, sink), sink.Close()) }()
	return instance
}

// Wait returns the instance's error. It stops an instance that is still running after ten minutes.
func (i *Instance) Wait() error {
	defer time.AfterFunc(10*time.Minute, i.cancel).Stop()
	return <-i.result
}

// Stop returns the error of an instance that had ended before the call.
func (i *Instance) Stop() error {
	select {
	case err := <-i.result:
		return fmt.Errorf("the instance has ended: %w", err)
	default:
		i.cancel()
		_ = i.Wait() // The cancellation is the cause.
		return nil
	}
}

// CheckIdleCursorIsSaved checks the sinks of newSink, which share a destination, for cursors that follow no transaction.
func (f *Fixture) CheckIdleCursorIsSaved(newSink func() follower.Sink) {
	runFeed := func() (savedCursor string) {
		time.Sleep(time.Hour)
		reader := newSink()
		runError := StartInstance(f.t, f.NewConfig("now"), newSink()).Wait()
		savedCursor, err := reader.ReadCursor(f.t.Context())
		if err := errors.Join(runError, err, reader.Close()); err != nil {
			f.t.Fatal(err)
		}
		return savedCursor
	}
	if first, second := runFeed(), runFeed(); second <= first {
		f.t.Errorf("a run without transactions left the cursor at %s, expected one after %s", second, first)
	}

	// The error names the cursor that ReplacedCursor needs.
	feed := StartInstance(f.t, f.NewConfig(""), newSink())
	time.Sleep(2 * time.Second)
	f.RequireSuccess("UpdateTable", `{"TableName":"orders","StreamSpecification":{"StreamEnabled":false}}`)
	runError := feed.Wait()
	savedCursor, err := newSink().ReadCursor(f.t.Context())
	if err != nil {
		f.t.Fatal(err)
	}
	RequireError(f.t, runError, "stopped at cursor "+savedCursor)
}

// RequireError fails the test unless err has expectedText.
func RequireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v, expected %q", err, expectedText)
	}
}
