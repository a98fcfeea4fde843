package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/smithy-go"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/eventloop"
)

const (
	testSecret = "0123456789abcdef"
	// unverifiedAuthorization is enough for a server without a credentials file.
	unverifiedAuthorization = "AWS4-HMAC-SHA256 Credential=any/20270108/us-east-1/dynamodb/aws4_request, SignedHeaders=host, Signature=0"
)

type handlerFunc func(ctx context.Context, request *protocol.Request) []byte

func (f handlerFunc) Handle(ctx context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	return protocol.Response{Status: http.StatusOK, Body: append(buffer[:0], f(ctx, request)...)}
}

var echoHandler = handlerFunc(func(_ context.Context, request *protocol.Request) []byte { return request.Body })

type testServer struct {
	*Server
	t          testing.TB
	address    string
	httpClient *http.Client
	stop       func() // Drains the server and waits for Serve.
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorCode(t testing.TB, err error, expected string) {
	t.Helper()
	if apiError, ok := errors.AsType[smithy.APIError](err); !ok || apiError.ErrorCode() != expected {
		t.Fatalf("error is %v, expected %s", err, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

func writeFile(t testing.TB, path, content string) {
	t.Helper()
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
}

func startServer(t testing.TB, config Config) *testServer {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	return startServerOn(t, listener, config)
}

func startServerOn(t testing.TB, listener net.Listener, config Config) *testServer {
	t.Helper()
	if config.Registerer == nil {
		config.Registerer = prometheus.NewRegistry()
	}
	for range 2 {
		loop, err := eventloop.New()
		requireSuccess(t, err)
		t.Cleanup(loop.Close)
		config.Loops = append(config.Loops, loop)
	}
	server, err := NewServer(listener, config)
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- server.Serve(ctx) }()
	s := &testServer{Server: server, t: t, address: listener.Addr().String()}
	s.httpClient = &http.Client{Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 64}}
	s.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	t.Cleanup(s.stop)
	t.Cleanup(s.httpClient.CloseIdleConnections)
	return s
}

// getSDKConfig reads nothing from the environment, so the SDK contacts only this server.
func (s *testServer) getSDKConfig(accessKeyID, secret string) aws.Config {
	return aws.Config{
		Region:       "eu-west-1",
		BaseEndpoint: aws.String("http://" + s.address),
		Credentials:  credentials.NewStaticCredentialsProvider(accessKeyID, secret, ""),
		HTTPClient:   s.httpClient,
	}
}

type testResponse struct {
	status int
	header http.Header
	body   string
}

func (r testResponse) requireContent(t testing.TB, status int, substring string) {
	t.Helper()
	if r.status != status || !strings.Contains(r.body, substring) {
		t.Fatalf("response is %d %.300s, expected %d with %q", r.status, r.body, status, substring)
	}
}

func readResponse(t testing.TB, response *http.Response, err error) testResponse {
	t.Helper()
	if err != nil {
		return testResponse{body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireSuccess(t, err)
	return testResponse{response.StatusCode, response.Header, string(body)}
}

// sendRequest sends a PutItem call unless headers, which are name and value pairs, say otherwise.
func (s *testServer) sendRequest(method, path string, body io.Reader, headers ...string) testResponse {
	s.t.Helper()
	request, err := http.NewRequest(method, "http://"+s.address+path, body)
	requireSuccess(s.t, err)
	request.Header.Set("Authorization", unverifiedAuthorization)
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810.PutItem")
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := s.httpClient.Do(request)
	return readResponse(s.t, response, err)
}

func (s *testServer) sendCall(body string, headers ...string) testResponse {
	s.t.Helper()
	return s.sendRequest(http.MethodPost, "/", strings.NewReader(body), headers...)
}

// sumMetric returns the sum of a counter's or gauge's series that have all of labelValues.
func (s *testServer) sumMetric(name string, labelValues ...string) (sum float64) {
	families, err := s.config.Registerer.(prometheus.Gatherer).Gather()
	requireSuccess(s.t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			matchCount := 0
			for _, label := range metric.GetLabel() {
				if slices.Contains(labelValues, label.GetValue()) {
					matchCount++
				}
			}
			if family.GetName() == name && matchCount == len(labelValues) {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}
