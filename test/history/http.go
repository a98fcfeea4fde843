package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// HTTPTransport sends requests over HTTP, signed with SigV4.
type HTTPTransport struct {
	urls        []string
	credentials aws.Credentials
	signer      *v4.Signer
	transport   *http.Transport
}

// NewHTTPTransport returns a transport to endpoints, each a URL or HOST:PORT.
// tlsConfig may be nil.
func NewHTTPTransport(endpoints []string, accessKeyID, secretAccessKey string, tlsConfig *tls.Config) *HTTPTransport {
	t := &HTTPTransport{
		credentials: aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey},
		signer:      v4.NewSigner(),
		transport:   &http.Transport{MaxIdleConnsPerHost: 1024, IdleConnTimeout: 20 * time.Second, TLSClientConfig: tlsConfig},
	}
	for _, endpoint := range endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = "http://" + endpoint
		}
		t.urls = append(t.urls, endpoint)
	}
	return t
}

// Close closes the idle connections.
func (t *HTTPTransport) Close() { t.transport.CloseIdleConnections() }

// Send implements Transport.
func (t *HTTPTransport) Send(ctx context.Context, nodeIndex int, request Request) (Response, error) {
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, t.urls[nodeIndex], bytes.NewReader(request.Body))
	if err != nil {
		return Response{}, err
	}
	// With GetBody set, net/http resends a request that has an Idempotency-Key,
	// and the history would lack that attempt.
	httpRequest.GetBody = nil
	setHeaders(httpRequest.Header, request)
	digest := sha256.Sum256(request.Body)
	if err := t.signer.SignHTTP(ctx, t.credentials, httpRequest, hex.EncodeToString(digest[:]), "dynamodb", "us-east-1", time.Now()); err != nil {
		return Response{}, err
	}
	response, err := t.transport.RoundTrip(httpRequest)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return Response{Status: response.StatusCode, Body: body, HasRetryAfter: response.Header.Get("X-Amz-Retry-After") != ""}, err
}

func setHeaders(header http.Header, request Request) {
	service := "DynamoDB_20120810."
	switch request.Operation {
	case "DescribeStream", "GetShardIterator", "GetRecords":
		service = "DynamoDBStreams_20120810."
	}
	header.Set("X-Amz-Target", service+request.Operation)
	header.Set("Content-Type", "application/x-amz-json-1.0")
	if request.IdempotencyKey != "" {
		header.Set("Idempotency-Key", request.IdempotencyKey)
	}
	if request.InvocationID != "" {
		header.Set("Amz-Sdk-Invocation-Id", request.InvocationID)
	}
	if request.IsRetry {
		header.Set("Amz-Sdk-Request", "attempt=2; max=3")
	}
}
