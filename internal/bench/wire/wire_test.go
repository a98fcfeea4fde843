package wire

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/valyala/fasthttp"
)

func TestSignatureMatchesAWSSDK(t *testing.T) {
	signer := signer{accessKey: "access", secretKey: "secret"}
	now := time.Date(2027, 1, 31, 23, 59, 59, 0, time.UTC)
	for _, operation := range []Operation{GetItem, PutItem, GetRecords} {
		request := NewRequest(operation, []byte(`{"TableName":"table"}`))
		parsed, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(signer.buildMessage(&request, "localhost:8000", now))))
		if err != nil {
			t.Fatal(err)
		}
		actual := parsed.Header.Get("Authorization")
		parsed.ContentLength = 0 // The SDK would sign a positive length.
		credentials := aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
		if err := v4.NewSigner().SignHTTP(t.Context(), credentials, parsed, fmt.Sprintf("%x", sha256.Sum256(request.Body)), service, region, now); err != nil {
			t.Fatal(err)
		}
		if expected := parsed.Header.Get("Authorization"); actual != expected {
			t.Errorf("%s at %s: Authorization is %q, expected %q", operation, now, actual, expected)
		}
		now = now.Add(time.Second)
	}
}

func newTestClient(t *testing.T, options Options, handlers ...http.HandlerFunc) *Client {
	t.Helper()
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		options.Endpoints = append(options.Endpoints, server.Listener.Addr().String())
	}
	client, err := NewClient(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func writeError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, `{"__type":"namespace#%s"}`, code)
}

func TestTimeoutRetriesWithSameKeyAndExcludesEndpoint(t *testing.T) {
	pausedKeys := make(chan string, 100)
	client := newTestClient(t, Options{},
		func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			pausedKeys <- request.Header.Get("Idempotency-Key")
			<-request.Context().Done()
		},
		func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprint(writer, request.Header.Get("Idempotency-Key"))
		})
	request := NewRequest(PutItem, []byte("{}"))
	request.FirstEndpoint, request.Policy = client.endpoints[0], NewPersistentPolicy(300*time.Millisecond)
	response, err := client.AcquireCaller().Call(t.Context(), request)
	if firstKey := <-pausedKeys; err != nil || firstKey == "" || string(response.Body) != firstKey || response.UnknownAttempts == 0 {
		t.Fatalf("response is %+v with error %v, expected a retry with key %q", response, err, firstKey)
	}
	for range 100 {
		if client.SelectEndpoint(nil) == client.endpoints[0] {
			t.Fatal("the paused endpoint was selected")
		}
	}
}

func TestSelectEndpointAvoidsBusyEndpoint(t *testing.T) {
	client := newTestClient(t, Options{}, http.NotFound, http.NotFound, http.NotFound)
	client.endpoints[1].inFlight.Store(10)
	for range 100 {
		if actual := client.SelectEndpoint(client.endpoints[0]); actual != client.endpoints[2] {
			t.Fatalf("selected %s, which is busy or excluded", actual.address)
		}
	}
}

func TestThrottlingEndsCallOnlyIfNothingCanHaveCommitted(t *testing.T) {
	for _, test := range []struct {
		firstStatus      int
		firstCode        string
		expectedErr      error
		expectedAttempts int
	}{
		{http.StatusBadRequest, "ThrottlingException", ErrRefused, 2},
		{http.StatusServiceUnavailable, "ServiceUnavailable", ErrRefused, 3},
		{http.StatusRequestTimeout, "RequestTimeoutException", ErrRefused, 3},
		{http.StatusInternalServerError, "OutcomeUnknown", nil, 5},
	} {
		var attemptCount atomic.Int32
		client := newTestClient(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) {
			if attempt := attemptCount.Add(1); attempt == 1 {
				writeError(writer, test.firstStatus, test.firstCode)
			} else if attempt < 5 {
				writeError(writer, http.StatusBadRequest, "ThrottlingException")
			}
		})
		policy := &RetryPolicy{AttemptTimeout: time.Minute, RefusalTimeout: time.Minute, MaxThrottledAttempts: 2}
		response, err := client.AcquireCaller().Call(t.Context(), Request{Operation: PutItem, Policy: policy})
		if !errors.Is(err, test.expectedErr) || response.Attempts != test.expectedAttempts {
			t.Errorf("%s: error %v after %d attempts, expected %v after %d", test.firstCode, err, response.Attempts, test.expectedErr, test.expectedAttempts)
		}
	}
}

func TestTLSVerifiesServerCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	for _, trusted := range []bool{true, false} {
		authorities := x509.NewCertPool()
		if trusted {
			authorities.AddCert(server.Certificate())
		}
		client := newTestClient(t, Options{Endpoints: []string{server.Listener.Addr().String()}, TLS: &tls.Config{RootCAs: authorities}})
		if err := client.CheckReachable(); (err == nil) != trusted {
			t.Errorf("trusted is %t, but the error is %v", trusted, err)
		}
	}
}

func FuzzSkipValueConsumesValidJSON(f *testing.F) {
	for _, document := range []string{`{"a":[1,true,{"b":null}],"c":"\"\\"}`, ` [ "x" , { } , -1.5e3 ] `, `{"a":`, `["`, `{]`, `[,`} {
		f.Add([]byte(document))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		decoder := NewDecoder(fmt.Appendf(nil, `{"first":%s,"second":"end"}`, value))
		found := decoder.FindMember("second") && string(decoder.ReadString()) == "end"
		if json.Valid(value) && (!found || decoder.Err() != nil) {
			t.Errorf("after skipping %q: found is %t and the error is %v", value, found, decoder.Err())
		}
	})
}

func TestDecoderReportsTruncatedDocument(t *testing.T) {
	document := []byte(`{"Items":[{"a":{"S":"x\"y"}}],"Count":1}`)
	for length := range document {
		decoder := NewDecoder(document[:length])
		decoder.SkipValue()
		if decoder.Err() == nil {
			t.Errorf("no error for %q", document[:length])
		}
	}
}

func TestEndpointThatIsNotReadyStaysExcluded(t *testing.T) {
	checks := make(chan struct{})
	client := newTestClient(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/ready" {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		select {
		case checks <- struct{}{}:
		case <-t.Context().Done():
		}
	})
	endpoint := client.endpoints[0]
	endpoint.unhealthy.Store(true)
	for checkCount := 0; checkCount < 2; {
		select {
		case <-checks:
			checkCount++
		case <-time.After(healthCheckInterval):
		}
		if !endpoint.unhealthy.Load() {
			t.Fatal("the endpoint is healthy, expected it to stay excluded while /ready fails")
		}
	}
}

func TestConsumerKeepsItsReservedConnectionAndDecodesGzip(t *testing.T) {
	var healthChecked sync.Map
	client := newTestClient(t, Options{GzipRecords: true}, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			healthChecked.Store(request.RemoteAddr, true)
		} else if request.Header.Get("Accept-Encoding") == "gzip" {
			writer.Header().Set("Content-Encoding", "gzip")
			_, _ = writer.Write(fasthttp.AppendGzipBytes(nil, fmt.Appendf(nil, `{"NextShardIterator":%q}`, request.RemoteAddr)))
		} else {
			fmt.Fprint(writer, request.RemoteAddr)
		}
	})
	client.ReserveConnections(2)
	consumer, addresses := client.AcquireCaller(), map[string]bool{}
	for range 3 {
		page, err := consumer.GetRecords(t.Context(), "iterator", nil, nil)
		if _, isReserved := healthChecked.Load(page.NextIterator); err != nil || !isReserved {
			t.Fatalf("GetRecords came from %q with error %v, expected a reserved connection", page.NextIterator, err)
		}
		addresses[page.NextIterator] = true
		response, err := client.AcquireCaller().Call(t.Context(), Request{Operation: GetItem})
		if err != nil || len(addresses) != 1 || addresses[string(response.Body)] {
			t.Fatalf("GetRecords came from %v and GetItem from %s with error %v, expected one address each", addresses, response.Body, err)
		}
	}
}

func TestClientWaitsForAStartingCluster(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	var dialCount atomic.Int64
	client := newTestClient(t, Options{Endpoints: []string{server.Listener.Addr().String()}, Dial: func(_ context.Context, address string) (net.Conn, error) {
		if dialCount.Add(1) <= 3 {
			return nil, syscall.ECONNREFUSED
		}
		return net.Dial("tcp", address)
	}})
	if err := client.WaitUntilReachable(t.Context(), 0); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("with no time to wait, the error is %v", err)
	}
	if err := client.WaitUntilReachable(t.Context(), time.Minute); err != nil {
		t.Error(err)
	}
}
