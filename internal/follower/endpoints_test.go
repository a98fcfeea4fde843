package follower_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/follower/followertest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// slowLink is a transport to the fixture's API node, whose responses share bytesPerSecond.
type slowLink struct {
	fixture        *followertest.Fixture
	bytesPerSecond int64
	// While hasDeadConnections is set, no request is answered.
	hasDeadConnections     atomic.Bool
	readerCount, byteCount atomic.Int64
}

func (l *slowLink) CloseIdleConnections() { l.hasDeadConnections.Store(false) }

func (l *slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if l.hasDeadConnections.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	var response bytes.Buffer
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, l.fixture.ServeCall(ctx, "GetTransactions", body, &response)); err != nil {
		return nil, err
	}
	return &http.Response{Body: io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
		count, err := response.Read(buffer[:min(len(buffer), 4096)])
		readerCount := l.readerCount.Add(1)
		defer l.readerCount.Add(-1)
		l.byteCount.Add(int64(count))
		if !wait.Sleep(ctx, time.Duration(int64(count)*readerCount*int64(time.Second)/l.bytesPerSecond)) {
			return 0, ctx.Err()
		}
		return count, err
	}))}, nil
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func (l *slowLink) sendCall(ctx context.Context, _ string, body []byte, output *bytes.Buffer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node.invalid", bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := follower.ProgressTransport{Base: l}.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = output.ReadFrom(response.Body)
	return err
}

// requireAllCalls reads every written call through l within timeout.
func (l *slowLink) requireAllCalls(t *testing.T, timeout time.Duration) {
	config := l.fixture.NewConfig("now")
	config.Endpoints = []follower.Endpoint{{Name: "slow", Call: l.sendCall}}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	calls, err := l.fixture.CollectIDs(ctx, config, func(int) {})
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "calls", calls, l.fixture.WrittenIDs)
}

func TestSlowLinkDeliversABacklogWithFewRepeatedPages(t *testing.T) {
	const callCount, itemBytes = 40, 100_000
	// At the lower rate a page takes longer than the timeout of an attempt.
	for bytesPerSecond, maxRatio := range map[int64]float64{400_000: 1.1, 30_000: 3} {
		synctest.Test(t, func(t *testing.T) {
			link := &slowLink{fixture: followertest.NewFixture(t), bytesPerSecond: bytesPerSecond}
			for range callCount {
				link.fixture.WriteCall(1, strings.Repeat("x", itemBytes))
			}
			link.requireAllCalls(t, 10*time.Minute)
			if ratio := float64(link.byteCount.Load()) / (callCount * itemBytes); ratio > maxRatio {
				t.Errorf("at %d bytes a second the link carried %.2f times the backlog, expected at most %.1f",
					bytesPerSecond, ratio, maxRatio)
			}
		})
	}
}

func TestStalledCallClosesTheIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{fixture: followertest.NewFixture(t), bytesPerSecond: 1 << 30}
		link.fixture.WriteCall(1, "small")
		link.hasDeadConnections.Store(true)
		link.requireAllCalls(t, 40*time.Second)
	})
}

func TestLocalRefusalIsFinalOnlyIfEveryEndpointGivesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := followertest.NewFixture(t)
		f.WriteCall(1, "small")
		refusing := follower.Endpoint{Name: "refusing", Call: func(context.Context, string, []byte, *bytes.Buffer) error {
			return &follower.RefusalError{Cause: errors.New("unknown access key"), IsLocal: true}
		}}
		config := f.NewConfig("now", refusing, refusing)
		calls, err := f.CollectIDs(t.Context(), config, func(int) {})
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "calls", calls, f.WrittenIDs)

		config.Endpoints = config.Endpoints[:2]
		_, err = f.CollectIDs(t.Context(), config, func(int) {})
		laminatest.RequireEqual(t, "error", err.Error(), "refusing: unknown access key")
	})
}
