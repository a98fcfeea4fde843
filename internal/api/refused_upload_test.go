package api

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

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
	server.httpClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	config := server.getSDKConfig("KEY", secret)
	config.RetryMaxAttempts = 1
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
