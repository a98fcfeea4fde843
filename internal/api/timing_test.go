package api

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/calltrace"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// appendingHandler waits for a log node, and retries twice, if the request has a body.
var appendingHandler = handlerFunc(func(ctx context.Context, request *protocol.Request) []byte {
	if trace := calltrace.Find(ctx); len(request.Body) > 0 {
		timer := trace.StartTimer()
		eventloop.Sleep(ctx, time.Millisecond)
		timer.EndPhase(calltrace.Append, "log-1:7000")
		trace.AddRetries(2)
	}
	return nil
})

func TestServerTimingIsSentOnlyOnRequest(t *testing.T) {
	server := startServer(t, Config{Handler: appendingHandler})
	for _, cookie := range [][]string{nil, {"Cookie", "not=plain"}} {
		for _, test := range []struct{ body, header, expected string }{
			{"{}", "true", `^(loop;dur=[0-9.]+, )?(admission;dur=[0-9.]+, )?append;dur=[0-9]+\.[0-9]{3}, (other;dur=[0-9.]+, )?retries;desc=2$`},
			{"", "true", `^((loop|admission|other);dur=[0-9.]+, )*retries;desc=0$`},
			{"{}", "false", `^$`},
		} {
			actual := server.sendCall(test.body, append(cookie, "Lamina-Timing", test.header)...).header.Get("Server-Timing")
			if !regexp.MustCompile(test.expected).MatchString(actual) {
				t.Errorf("body %q, Lamina-Timing %s: Server-Timing is %q, expected %s", test.body, test.header, actual, test.expected)
			}
		}
	}
}

func TestSlowInteractiveCallsAreCountedAndLoggedUpToARate(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireSuccess(t, err)
	defer logFile.Close()
	server := startServer(t, Config{
		Handler: appendingHandler, SlowCallThreshold: time.Nanosecond, Logger: slog.New(slog.NewTextHandler(logFile, nil)),
	})
	sendCall := func(operation string) (requestID string) {
		return server.sendCall("{}", "X-Amz-Target", "DynamoDB_20120810."+operation).header.Get("x-amzn-RequestId")
	}
	scanID, firstID := sendCall("Scan"), sendCall("PutItem")
	server.timing.logLimiter.SetBurst(0)
	omittedID := sendCall("PutItem")
	server.timing.logLimiter.SetLimit(rate.Inf)
	lastID := sendCall("GetItem")

	laminatest.RequireEqual(t, "slow call count", server.sumMetric("lamina_api_slow_calls_total"), 3)
	content, err := os.ReadFile(logFile.Name())
	requireSuccess(t, err)
	for _, expected := range []string{
		`msg="slow call" request_id=` + firstID + ` operation=PutItem status=200 .*phases.append=\S+ .*retries=2\n`,
		`msg="slow call" request_id=` + lastID + ` operation=GetItem .* omitted_slow_calls=1\n`,
	} {
		if !regexp.MustCompile(expected).Match(content) {
			t.Errorf("no line matches %s in:\n%s", expected, content)
		}
	}
	if strings.Contains(string(content), scanID) || strings.Contains(string(content), omittedID) {
		t.Errorf("the log has the Scan %s or the call %s above the rate:\n%s", scanID, omittedID, content)
	}
}
