package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// addressOnlyListener reports an address without opening a socket.
type addressOnlyListener struct {
	net.Listener
	ip string
}

func (l addressOnlyListener) Addr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(l.ip), Port: 8000} }

func TestWithoutCredentialsOnlyLoopbackIsServed(t *testing.T) {
	for ip, expected := range map[string]error{
		"0.0.0.0": ErrCredentialsRequired, "::": ErrCredentialsRequired, "192.0.2.1": ErrCredentialsRequired, "127.0.0.1": nil, "::1": nil,
	} {
		if _, err := NewServer(addressOnlyListener{ip: ip}, Config{Handler: echoHandler}); !errors.Is(err, expected) {
			t.Errorf("address %s: error is %v, expected %v", ip, err, expected)
		}
	}
	server := startServer(t, Config{Handler: echoHandler})
	for _, host := range []string{"localhost", "LOCALHOST:8000", "127.0.0.2:1", "[::1]:8000"} {
		server.sendCall("{}", "Host", host).requireContent(t, 200, "{}")
	}
	for _, host := range []string{"example.test", "localhost.example.test:8000", "127.0.0.1.example.test", "192.0.2.1"} {
		server.sendCall("{}", "Host", host).requireContent(t, 400, "Host header")
	}
	server.sendCall("{}", "Authorization", "").requireContent(t, 400, "MissingAuthenticationToken")
}

func TestProbes(t *testing.T) {
	var isStoreDown atomic.Bool
	server := startServer(t, Config{Handler: echoHandler, CheckReady: func(context.Context) error {
		if isStoreDown.Load() {
			return kv.ErrUnavailable
		}
		return nil
	}})
	server.sendRequest(http.MethodGet, "/ready", nil, "Authorization", "").requireContent(t, 200, "ready")
	isStoreDown.Store(true)
	server.sendRequest(http.MethodGet, "/ready", nil).requireContent(t, 503, "store")
	server.sendRequest(http.MethodGet, "/", nil, "Authorization", "").requireContent(t, 200, "healthy: "+server.address)
	server.sendRequest(http.MethodPut, "/", nil).requireContent(t, 404, "POST /")
}

func compressText(text string) string { return string(fasthttp.AppendGzipBytes(nil, []byte(text))) }

func TestCompressionAndChecksum(t *testing.T) {
	server := startServer(t, Config{Handler: echoHandler})
	requestIDs := map[string]bool{"": true}
	for _, size := range []int{0, 1, minCompressedBytes, minBodyReadBytes, admission.SmallCallCost + 1, protocol.MaxRequestBytes} {
		body := strings.Repeat("x", size)
		for encoding, response := range map[string]testResponse{
			"identity": server.sendCall(body),
			"gzip":     server.sendCall(compressText(body), "Content-Encoding", "gzip", "Accept-Encoding", "br, gzip"),
		} {
			if actual, expected := response.header.Get("x-amz-crc32"), fmt.Sprint(crc32.ChecksumIEEE([]byte(response.body))); actual != expected {
				t.Errorf("%s, %d bytes: checksum is %s, expected %s", encoding, size, actual, expected)
			}
			requestID := response.header.Get("x-amzn-RequestId")
			if requestIDs[requestID] {
				t.Errorf("request id %q is missing or repeated", requestID)
			}
			requestIDs[requestID] = true
			isCompressed := response.header.Get("Content-Encoding") == "gzip"
			if isCompressed {
				decompressed, err := fasthttp.AppendGunzipBytes(nil, []byte(response.body))
				requireSuccess(t, err)
				response.body = string(decompressed)
			}
			if response.body != body || isCompressed != (encoding == "gzip" && size >= minCompressedBytes) {
				t.Errorf("%s, %d bytes: response is %.200q, compressed: %t", encoding, size, response.body, isCompressed)
			}
		}
	}
	waitUntil(t, "sent responses leave the byte budget", func() bool { return server.sumMetric("lamina_api_in_flight_bytes") == 0 })
}

// startUpload sends the headers of a call and returns the connection.
func (s *testServer) startUpload(contentLength int, extraHeaders string) (*net.TCPConn, func() testResponse) {
	connection, err := net.Dial("tcp", s.address)
	requireSuccess(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n%s\r\n",
		unverifiedAuthorization, contentLength, extraHeaders)
	reader := bufio.NewReader(connection)
	return connection.(*net.TCPConn), func() testResponse {
		response, err := http.ReadResponse(reader, nil)
		return readResponse(s.t, response, err)
	}
}

func TestExpectContinue(t *testing.T) {
	connection, receiveResponse := startServer(t, Config{Handler: echoHandler}).startUpload(2, "Expect: 100-continue\r\n")
	receiveResponse().requireContent(t, 100, "")
	fmt.Fprint(connection, "{}")
	receiveResponse().requireContent(t, 200, "{}")
}

func TestBadBodiesNeverReachTheHandler(t *testing.T) {
	config := Config{Handler: handlerFunc(func(context.Context, *protocol.Request) []byte {
		t.Error("the handler was called")
		return nil
	})}
	server := startServer(t, config)
	oversized := strings.Repeat(" ", protocol.MaxRequestBytes+1)
	server.sendCall(oversized).requireContent(t, 413, "exceeds the limit")
	server.sendRequest(http.MethodPost, "/", io.MultiReader(strings.NewReader(oversized))).requireContent(t, 413, "exceeds the limit")
	server.sendCall(compressText(oversized), "Content-Encoding", "gzip").requireContent(t, 413, "exceeds the limit")
	server.sendCall("this is not gzip", "Content-Encoding", "gzip").requireContent(t, 400, "gzip")
	server.sendCall("{}", "Content-Encoding", "br").requireContent(t, 400, "Content-Encoding")
	server.sendCall("", "X-Padding", strings.Repeat("x", maxHeaderBytes)).requireContent(t, 400, "SerializationException")

	connection, receiveResponse := server.startUpload(1<<40, "")
	fmt.Fprint(connection, "{")
	receiveResponse().requireContent(t, 413, "exceeds the limit")

	connection, receiveResponse = server.startUpload(100, "")
	fmt.Fprint(connection, "{}")
	requireSuccess(t, connection.CloseWrite())
	receiveResponse().requireContent(t, 400, "shorter than Content-Length")
	waitUntil(t, "no memory is reserved", func() bool { return server.sumMetric("lamina_api_in_flight_bytes") == 0 })

	config.TransferTimeout = 100 * time.Millisecond
	connection, receiveResponse = startServer(t, config).startUpload(100, "")
	fmt.Fprint(connection, "{}")
	receiveResponse().requireContent(t, 408, "RequestTimeoutException")
}

func TestPanicIsAnInternalError(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startServer(t, Config{Registerer: registry, Admission: admission.Config{MaxSmallCalls: 1}, Handler: handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
		if string(request.Body) == "panic" {
			panic("private detail")
		}
		return request.Body
	})})
	response := server.sendCall("panic")
	response.requireContent(t, 500, "InternalServerError")
	if strings.Contains(response.body, "private detail") {
		t.Errorf("the response reveals the panic: %s", response.body)
	}
	server.sendCall("{}").requireContent(t, 200, "{}")

	families, err := registry.Gather()
	requireSuccess(t, err)
	var callCount, errorCount int
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			callCount += int(metric.GetHistogram().GetSampleCount())
			if family.GetName() == "lamina_api_errors_total" {
				errorCount += int(metric.GetCounter().GetValue())
			}
		}
	}
	if callCount != 2 || errorCount != 1 {
		t.Errorf("metrics count %d calls and %d errors, expected 2 and 1", callCount, errorCount)
	}
}

// startBlockedCall starts a server with one call in flight. The returned function completes that call.
func startBlockedCall(t *testing.T, config Config, padding string) (*testServer, func() testResponse) {
	started, unblocked, result := make(chan struct{}), make(chan struct{}), make(chan testResponse)
	config.Handler = handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
		if strings.HasPrefix(string(request.Body), "block") {
			close(started)
			<-unblocked
		}
		return request.Body
	})
	config.HandlerBlocks = true
	server := startServer(t, config)
	go func() { result <- server.sendCall("block" + padding) }()
	<-started
	return server, func() testResponse {
		close(unblocked)
		return <-result
	}
}

func TestExcessLoadIsShed(t *testing.T) {
	for name, test := range map[string]struct {
		limits  admission.Config
		padding string
	}{
		"small calls": {admission.Config{MaxSmallCalls: 1}, ""},
		"bulk bytes":  {admission.Config{MaxBulkBytes: admission.SmallCallCost}, strings.Repeat(" ", admission.SmallCallCost)},
	} {
		t.Run(name, func(t *testing.T) {
			body := "{}" + test.padding
			server, completeCall := startBlockedCall(t, Config{Admission: test.limits}, test.padding)
			response := server.sendCall(body, "amz-sdk-request", "max=3; attempt=1")
			response.requireContent(t, 400, "#ThrottlingException")
			if delay, _ := strconv.Atoi(response.header.Get("x-amz-retry-after")); delay <= 0 {
				t.Errorf("x-amz-retry-after is %d", delay)
			}
			server.sendCall(body, "amz-sdk-request", "attempt=10; max=10").requireContent(t, 500, "#OutcomeUnknown")
			server.sendCall(body, "amz-sdk-request", "attempt=2", "X-Amz-Target", "DynamoDB_20120810.GetItem").requireContent(t, 400, "#ThrottlingException")
			completeCall().requireContent(t, 200, "block")
			waitUntil(t, "no memory is reserved", func() bool { return server.sumMetric("lamina_api_in_flight_bytes") == 0 })
			server.sendCall(body).requireContent(t, 200, "{}")
		})
	}
}

func TestConsumerPassesTheQueueForSlots(t *testing.T) {
	server, completeCall := startBlockedCall(t, Config{Admission: admission.Config{MaxSmallCalls: 1}}, "")
	server.sendCall("{}", "X-Amz-Target", "DynamoDBStreams_20120810.GetRecords").requireContent(t, 200, "{}")
	completeCall().requireContent(t, 200, "block")
}

func TestRequestTimeoutEndsTheContext(t *testing.T) {
	server := startServer(t, Config{RequestTimeout: 20 * time.Millisecond, Handler: handlerFunc(func(ctx context.Context, _ *protocol.Request) []byte {
		<-ctx.Done()
		return []byte(ctx.Err().Error())
	})})
	server.sendCall("{}").requireContent(t, 200, "deadline exceeded")
}

func TestSharedDeadlineKeepsAlmostTheWholeTimeout(t *testing.T) {
	source, now := deadlineSource{timeout: time.Second}, time.Now()
	for range 100 {
		now = now.Add(3 * time.Millisecond)
		deadline, _ := source.getContext(now).Deadline()
		if remaining := deadline.Sub(now); remaining < 990*time.Millisecond || remaining > time.Second {
			t.Fatalf("remaining time is %v", remaining)
		}
	}
}

func TestDrainCompletesCallsInFlight(t *testing.T) {
	t.Parallel()
	server, completeCall := startBlockedCall(t, Config{DrainDelay: 2 * time.Second}, "")
	var stopping sync.WaitGroup
	stopping.Go(server.stop)
	waitUntil(t, "readiness fails", func() bool { return server.sendRequest(http.MethodGet, "/ready", nil).status == 503 })
	connection, receiveResponse := server.startUpload(2, "")
	fmt.Fprint(connection, "{}")
	receiveResponse().requireContent(t, 200, "{}")
	fmt.Fprint(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	receiveResponse().requireContent(t, 0, "") // The first response closed the connection.
	waitUntil(t, "the listener closes", func() bool { return server.sendCall("{}").status == 0 })
	completeCall().requireContent(t, 200, "block")
	stopping.Wait()
}

func TestStopImmediatelyAfterStart(t *testing.T) {
	for range 50 {
		startServer(t, Config{Handler: echoHandler}).stop() // It fails the test if Serve returns an error.
	}
}
