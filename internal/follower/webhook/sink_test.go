package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/followertest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// lostResponse is a status with which the receiver applies a request, and then loses the connection.
const lostResponse int = 0

// fixture is an API node and a receiver that deduplicates only by Idempotency-Key.
type fixture struct {
	*followertest.Fixture
	t      *testing.T
	client *follower.Client

	mutex         sync.Mutex
	chooseStatus  func(bodyBytes int) int
	bodiesByKey   map[string]string
	ids           []string
	requestTimes  []time.Time
	repeatedCount int
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Fixture: followertest.NewFixture(t), t: t, bodiesByKey: map[string]string{}}
		f.setStatus(http.StatusOK)
		f.client = follower.NewClient(f.NewConfig(""))
		defer f.client.Close()
		test(t, f)
	})
}

func (f *fixture) setStatus(status int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.chooseStatus = func(int) int { return status }
}

func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := io.ReadAll(request.Body)
	if !wait.Sleep(request.Context(), 10*time.Millisecond) || err != nil {
		return nil, errors.Join(err, request.Context().Err())
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requestTimes = append(f.requestTimes, time.Now())
	status := f.chooseStatus(len(body))
	if status == http.StatusOK || status == lostResponse {
		f.applyRequest(request.Header.Get("Idempotency-Key"), body)
	}
	if status == lostResponse {
		return nil, io.ErrUnexpectedEOF
	}
	response := httptest.NewRecorder()
	if status == http.StatusTooManyRequests {
		response.Header().Set("Retry-After", "7")
	}
	response.WriteHeader(status)
	return response.Result(), nil
}

func (f *fixture) applyRequest(key string, body []byte) {
	if earlier, isRepeated := f.bodiesByKey[key]; isRepeated {
		f.repeatedCount++
		if earlier != string(body) {
			f.t.Errorf("the key %s came with two bodies", key)
		}
		return
	}
	f.bodiesByKey[key] = string(body)
	var decoded struct{ Transactions []json.RawMessage }
	if err := json.Unmarshal(body, &decoded); err != nil {
		f.t.Errorf("decode the body %.100q: %v", body, err)
	}
	for _, transaction := range decoded.Transactions {
		f.ids = append(f.ids, followertest.DecodeIDs(f.t, transaction))
	}
}

func (f *fixture) newSinkConfig(maxRequestBytes int) Config {
	return Config{
		URL: &url.URL{Scheme: "https", Host: "receiver.invalid", Path: "/secret"}, Transport: f,
		MaxRequestBytes: maxRequestBytes, CallOperation: f.client.CallOperation,
		TableName: "cursors", Name: "test", Logger: f.NewConfig("").Logger,
	}
}

func (f *fixture) startFeed(until string, config Config) *followertest.Instance {
	return followertest.StartInstance(f.t, f.NewConfig(until), NewSink(config))
}

func (f *fixture) runFeed() error { return f.startFeed("now", f.newSinkConfig(1<<20)).Wait() }

func (f *fixture) requireEachCallOnceInOrder() {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	laminatest.RequireEqual(f.t, "calls", f.ids, f.WrittenIDs)
}

func TestIdempotencyKeyRemovesEveryRepetitionAcrossKillsAndOtherRequestSizes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		random, statusRandom := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
		f.chooseStatus = func(int) int { return []int{200, 200, 200, 200, 503, lostResponse}[statusRandom.IntN(6)] }
		for range 60 {
			for range random.IntN(12) {
				f.WriteCall(1+random.IntN(3), "small")
			}
			var isKilled atomic.Bool
			config := f.newSinkConfig(1 << (9 + random.IntN(6)))
			config.CallOperation = func(ctx context.Context, operation string, input, output any) error {
				if isKilled.Load() {
					return context.Canceled
				}
				return f.client.CallOperation(ctx, operation, input, output)
			}
			feed := f.startFeed("", config)
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			isKilled.Store(true)
			laminatest.RequireNoError(t, feed.Stop())
		}
		laminatest.RequireNoError(t, f.runFeed())
		f.requireEachCallOnceInOrder()
		if f.repeatedCount < 10 {
			t.Errorf("%d requests were repeated, expected at least 10", f.repeatedCount)
		}
	})
}

func TestRepeatedRequestIsAssembledFromSeveralBatches(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 4 {
			f.WriteCall(1, "small")
		}
		f.setStatus(lostResponse)
		feed := f.startFeed("", f.newSinkConfig(1<<20))
		time.Sleep(time.Second)
		laminatest.RequireNoError(t, feed.Stop())
		f.setStatus(http.StatusOK)
		f.WriteCall(1, "small")

		sink, config := NewSink(f.newSinkConfig(1<<20)), f.NewConfig("now")
		var err error
		config.From, err = sink.Acquire(t.Context())
		laminatest.RequireNoError(t, err)
		laminatest.RequireNoError(t, follower.Follow(t.Context(), config, func(batch follower.Batch) (err error) {
			for _, transaction := range batch.Transactions {
				single := follower.Batch{Transactions: [][]byte{transaction}, Cursor: getCursor(transaction)}
				err = errors.Join(err, sink.WriteBatch(t.Context(), single))
				clear(transaction) // It is valid only during the call.
			}
			return errors.Join(err, sink.WriteBatch(t.Context(), follower.Batch{Cursor: batch.Cursor}))
		}))
		f.requireEachCallOnceInOrder()
	})
}

func TestRestartAfterAStopRepeatsNoRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.WriteCall(1, "small")
			laminatest.RequireNoError(t, f.runFeed())
		}
		f.requireEachCallOnceInOrder()
		laminatest.RequireEqual(t, "repeated requests", f.repeatedCount, 0)
	})
}

func TestNoStatusSkipsATransaction(t *testing.T) {
	for status, isRetried := range map[int]bool{
		301: false, 307: false, 400: false, 401: false, 404: false, 413: false,
		408: true, 409: true, 429: true, 500: true, 503: true,
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.WriteCall(1, "small")
			f.setStatus(status)
			feed := f.startFeed("", f.newSinkConfig(1<<20))
			time.Sleep(20 * time.Second)
			err := feed.Stop()
			if isRetried {
				laminatest.RequireNoError(t, err)
			} else {
				followertest.RequireError(t, err, fmt.Sprint("answered ", status))
				laminatest.RequireEqual(t, "requests", len(f.requestTimes), 1)
				laminatest.RequireEqual(t, "path in the error", strings.Contains(err.Error(), "secret"), false)
			}
			if status == http.StatusTooManyRequests && f.requestTimes[1].Sub(f.requestTimes[0]) < 7*time.Second {
				t.Errorf("the requests at %v ignore Retry-After", f.requestTimes)
			}
			f.setStatus(http.StatusOK)
			laminatest.RequireNoError(t, f.runFeed())
			f.requireEachCallOnceInOrder()
		})
	}
}

func TestRequestsShrinkToTheLimitOfTheReceiver(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		refusedCount := 0
		f.chooseStatus = func(bodyBytes int) int {
			if bodyBytes > 2000 {
				refusedCount++
				return http.StatusRequestEntityTooLarge
			}
			return http.StatusOK
		}
		for index := range 200 {
			f.WriteCall(1+index%2, "small")
		}
		laminatest.RequireNoError(t, f.runFeed())
		f.requireEachCallOnceInOrder()
		if refusedCount > 20 {
			t.Errorf("%d requests were refused, expected at most 20", refusedCount)
		}
	})
}

func TestSecondInstanceFencesTheFirst(t *testing.T) {
	for _, status := range []int{http.StatusOK, lostResponse} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.setStatus(status)
			first := f.startFeed("", f.newSinkConfig(1))
			for range 20 {
				f.WriteCall(1, "small")
			}
			time.Sleep(250 * time.Millisecond)
			second := f.startFeed("", f.newSinkConfig(1<<20))
			followertest.RequireError(t, first.Wait(), follower.ErrFenced.Error())
			f.setStatus(http.StatusOK)
			f.WriteCall(1, "small")
			time.Sleep(10 * time.Second)
			laminatest.RequireNoError(t, second.Stop())
			f.requireEachCallOnceInOrder()
		})
	}
}

func TestDelayedSaveDoesNotUndoALaterOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var saves []any
		config := f.newSinkConfig(1 << 20)
		config.CallOperation = func(ctx context.Context, operation string, input, output any) error {
			if values, _ := input.(object)["ExpressionAttributeValues"].(object); values[":cursor"] != nil {
				saves = append(saves, input)
			}
			return f.client.CallOperation(ctx, operation, input, output)
		}
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, f.startFeed("now", config).Wait())
		followertest.RequireError(t, f.client.CallOperation(t.Context(), "UpdateItem", saves[0], &struct{}{}),
			"ConditionalCheckFailed")
	})
}

func TestDelayedAcquireAndSaveDoNotUndoALaterSave(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var updates []any
		config := f.newSinkConfig(1 << 20)
		config.CallOperation = func(ctx context.Context, operation string, input, output any) error {
			if operation == "UpdateItem" {
				updates = append(updates, input)
				if len(updates) == 1 { // The reply to its first attempt is lost.
					laminatest.RequireNoError(t, f.client.CallOperation(ctx, operation, input, &struct{}{}))
				}
			}
			return f.client.CallOperation(ctx, operation, input, output)
		}
		f.WriteCall(1, "small")
		laminatest.RequireNoError(t, f.startFeed("now", config).Wait())
		expected, err := NewSink(config).ReadCursor(t.Context())
		laminatest.RequireNoError(t, err)

		// These are both acquisitions and the first save.
		for _, delayed := range updates[:3] {
			followertest.RequireError(t, f.client.CallOperation(t.Context(), "UpdateItem", delayed, &struct{}{}),
				"ConditionalCheckFailed")
		}
		actual, err := NewSink(config).ReadCursor(t.Context())
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "saved cursor", actual, expected)
	})
}

func TestDelayedAcquireOfAKilledInstanceDoesNotFenceItsSuccessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// In the first round the item does not exist, and in the second it has an owner.
		for range 2 {
			var delayedInput any
			config := f.newSinkConfig(1 << 20)
			config.CallOperation = func(ctx context.Context, operation string, input, output any) error {
				if operation == "UpdateItem" {
					delayedInput = input
					return context.Canceled
				}
				return f.client.CallOperation(ctx, operation, input, output)
			}
			killed, successor := NewSink(config), NewSink(f.newSinkConfig(1<<20))
			_, err := killed.ReadCursor(t.Context())
			laminatest.RequireNoError(t, err)
			_, err = killed.Acquire(t.Context())
			followertest.RequireError(t, err, "canceled")
			_, err = successor.Acquire(t.Context())
			laminatest.RequireNoError(t, err)

			followertest.RequireError(t, f.client.CallOperation(t.Context(), "UpdateItem", delayedInput, &struct{}{}),
				"ConditionalCheckFailed")
			_, err = successor.ReadCursor(t.Context())
			laminatest.RequireNoError(t, err)
		}
	})
}

func TestCloseSavesAnIdleCursor(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.CheckIdleCursorIsSaved(func() follower.Sink { return NewSink(f.newSinkConfig(1 << 20)) })
	})
}

func TestCloseAfterAFailedAcquireKeepsTheCursor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.WriteCall(1, "small")
		sink := NewSink(f.newSinkConfig(1 << 20))
		laminatest.RequireNoError(t, follower.Deliver(t.Context(), f.NewConfig("now"), sink))
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := sink.Acquire(canceled)
		followertest.RequireError(t, err, "canceled")
		laminatest.RequireNoError(t, sink.Close())
		cursor, err := sink.ReadCursor(t.Context())
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "cursor is empty", cursor == "", false)
	})
}

func TestRequestsThatAreDividedAroundKillsArriveOnce(t *testing.T) {
	for seed := range uint64(3) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			random, statusRandom := rand.New(rand.NewPCG(seed, 3)), rand.New(rand.NewPCG(seed, 4))
			f.chooseStatus = func(bodyBytes int) int {
				if bodyBytes > 2000 {
					return http.StatusRequestEntityTooLarge
				}
				return []int{200, 200, 200, 200, 200, lostResponse}[statusRandom.IntN(6)]
			}
			for range 25 {
				for range random.IntN(20) {
					f.WriteCall(1+random.IntN(2), "small")
				}
				config, remainingCount := f.newSinkConfig(1<<20), 3+random.IntN(6)
				config.CallOperation = func(ctx context.Context, operation string, input, output any) error {
					remainingCount--
					if remainingCount > 0 {
						return f.client.CallOperation(ctx, operation, input, output)
					} else if remainingCount == 0 { // The instance is killed before the response.
						_ = f.client.CallOperation(ctx, operation, input, output)
					}
					return follower.RefusalErrorf("killed")
				}
				if err := f.startFeed("now", config).Wait(); err != nil {
					followertest.RequireError(t, err, "killed")
				}
			}
			laminatest.RequireNoError(t, f.runFeed())
			f.requireEachCallOnceInOrder()
		})
	}
}

func TestFeedWhoseEndIsInsideAnInterruptedRequestSendsThatRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.WriteCall(1, "small")
		f.WriteCall(1, "small")
		var until string
		laminatest.RequireNoError(t, follower.Follow(t.Context(), f.NewConfig("now"), func(batch follower.Batch) error {
			until, _, _ = strings.Cut(batch.Cursor, "-")
			return nil
		}))
		f.WriteCall(1, "small")
		f.setStatus(http.StatusServiceUnavailable)
		interrupted := f.startFeed("", f.newSinkConfig(1<<20))
		time.Sleep(time.Second)
		laminatest.RequireNoError(t, interrupted.Stop())
		f.setStatus(http.StatusOK)
		f.WriteCall(1, "small")

		laminatest.RequireNoError(t, f.startFeed(until, f.newSinkConfig(1<<20)).Wait())
		laminatest.RequireEqual(t, "calls of the interrupted request", f.ids, f.WrittenIDs[:3])
		laminatest.RequireNoError(t, f.runFeed())
		f.requireEachCallOnceInOrder()
		laminatest.RequireEqual(t, "repeated requests", f.repeatedCount, 0)
	})
}

// earlyTransport answers 200 before it has read the request's body, as net/http does if its receiver does.
type earlyTransport struct{ requests []*http.Request }

func (e *earlyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	e.requests = append(e.requests, request)
	return httptest.NewRecorder().Result(), nil
}

func TestBodyIsNotOverwrittenWhileTheTransportReadsIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.WriteCall(1, "small")
		}
		transport, config := new(earlyTransport), f.newSinkConfig(1)
		config.Transport = transport
		laminatest.RequireNoError(t, f.startFeed("now", config).Wait())
		for _, request := range transport.requests {
			body, err := io.ReadAll(request.Body)
			laminatest.RequireNoError(t, err)
			f.applyRequest(request.Header.Get("Idempotency-Key"), body)
		}
		f.requireEachCallOnceInOrder()
	})
}

// slowTransport delays each response of receiver.
type slowTransport struct {
	receiver http.RoundTripper
	delay    time.Duration
}

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	response, err := s.receiver.RoundTrip(request)
	if err == nil && !wait.Sleep(request.Context(), s.delay) {
		return nil, errors.Join(request.Context().Err(), response.Body.Close())
	}
	return response, err
}

func TestReceiverThatExceedsTheFirstTimeoutGetsEachTransactionOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.WriteCall(1, "small")
		}
		config := f.newSinkConfig(1)
		config.Transport = slowTransport{f, requestTimeout + 10*time.Second}
		laminatest.RequireNoError(t, f.startFeed("now", config).Wait())
		f.requireEachCallOnceInOrder()
		laminatest.RequireEqual(t, "repeated requests", f.repeatedCount, 1)
	})
}

func TestReplacingTheCursorByItselfAppliesALowerLimitToSavedRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const limitBytes = 2000
		f.chooseStatus = func(bodyBytes int) int {
			if bodyBytes > limitBytes {
				return http.StatusGatewayTimeout
			}
			return http.StatusOK
		}
		for range 20 {
			f.WriteCall(1, "small")
		}
		for _, maxRequestBytes := range []int{1 << 20, limitBytes} {
			feed := f.startFeed("", f.newSinkConfig(maxRequestBytes))
			time.Sleep(2 * time.Second)
			laminatest.RequireNoError(t, feed.Stop())
			laminatest.RequireEqual(t, "delivered calls", len(f.ids), 0)
		}
		config, sinkConfig := f.NewConfig("now"), f.newSinkConfig(limitBytes)
		saved, err := NewSink(sinkConfig).ReadCursor(t.Context())
		laminatest.RequireNoError(t, err)
		config.From, config.ReplacedCursor, sinkConfig.ReplacedCursor = saved, saved, saved
		laminatest.RequireNoError(t, followertest.StartInstance(t, config, NewSink(sinkConfig)).Wait())
		f.requireEachCallOnceInOrder()
	})
}
