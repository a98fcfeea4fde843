package api

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// singleConnectionTimeout bounds one request and its response, so that a silent server fails the test.
const singleConnectionTimeout = 2 * time.Minute

// singleConnectionClient sends every request on one connection. An http.Transport
// replaces a connection if its writing goroutine finishes 50 ms after the response.
type singleConnectionClient struct {
	connection net.Conn
	reader     *bufio.Reader
}

func (c singleConnectionClient) Do(request *http.Request) (*http.Response, error) {
	if err := c.connection.SetDeadline(time.Now().Add(singleConnectionTimeout)); err != nil {
		return nil, err
	}
	if err := request.Write(c.connection); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, request)
}

// startBesideUntrustedUploads fills a node's budget of untrusted uploads. It returns a function
// that makes one attempt of a 600 kB call, always on the same connection.
func startBesideUntrustedUploads(t *testing.T, secret string) (sendAttempt func() error) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", ""))
	server, holder := startServer(t, Config{Handler: echoHandler, CredentialsFile: path}), new(admission.Ticket)
	holder.Open(server.gate, admission.Caller{}, nil)
	holder.SetUntrustedUpload(true)
	requireSuccess(t, admission.Reserve(holder, admission.RequestByteCost*admission.DefaultMaxBulkBytes/4))
	t.Cleanup(holder.Release)
	connection, err := net.Dial("tcp", server.address)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	config := server.getSDKConfig("KEY", secret)
	config.RetryMaxAttempts, config.HTTPClient = 1, singleConnectionClient{connection, bufio.NewReader(connection)}
	client := dynamodb.NewFromConfig(config)
	return func() error {
		_, err := client.ExecuteStatement(t.Context(), &dynamodb.ExecuteStatementInput{Statement: aws.String(strings.Repeat(" ", 600_000))})
		return err
	}
}

func TestRetryOfASignedUploadBypassesUntrustedUploads(t *testing.T) {
	sendAttempt := startBesideUntrustedUploads(t, testSecret)
	err := sendAttempt()
	laminatest.LogExpectedFailure(t, err != nil, fmt.Sprintf("the first attempt beside untrusted uploads returned error %v, expected no error", err))
	requireSuccess(t, sendAttempt())
}

func TestRefusedUploadWithAWrongSignatureStaysUntrusted(t *testing.T) {
	sendAttempt := startBesideUntrustedUploads(t, "another secret")
	for range 2 {
		requireErrorCode(t, sendAttempt(), "ThrottlingException")
	}
}
