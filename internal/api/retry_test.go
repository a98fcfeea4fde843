package api

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

type failingHandler struct{ err error }

func (h failingHandler) Handle(_ context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	return protocol.EncodeError(request, h.err, buffer)
}

func TestRefusedRetryIsAnUnknownOutcomeAndIsCounted(t *testing.T) {
	lateDate := time.Now().UTC().Add(-16 * time.Minute).Format("20060102T150405Z")
	for _, testCase := range []struct {
		headers              []string
		handlerError         error
		firstCode, retryCode string
	}{
		{[]string{"X-Amz-Date", lateDate}, nil, "InvalidSignatureException", "OutcomeUnknown"},
		{[]string{"Content-Encoding", "gzip"}, nil, "SerializationException", "OutcomeUnknown"},
		{nil, kv.ErrOverloaded, "ThrottlingException", "OutcomeUnknown"},
		{nil, kv.ErrUnavailable, "ServiceUnavailable", "OutcomeUnknown"},
		{nil, apierror.Errorf(apierror.CodeAccessDenied, "The right was removed"), "AccessDeniedException", "OutcomeUnknown"},
		{nil, apierror.Errorf(apierror.CodeConditionFailed, "Recorded"), "ConditionalCheckFailedException", "ConditionalCheckFailedException"},
	} {
		t.Run(testCase.firstCode, func(t *testing.T) {
			server := startServer(t, Config{Handler: failingHandler{testCase.handlerError}})
			expectedCount := 0.0
			requireCode := func(attempt int, code string) {
				t.Helper()
				response := server.sendCall("{}", append(testCase.headers, "amz-sdk-request", fmt.Sprintf("attempt=%d; max=3", attempt))...)
				response.requireContent(t, response.status, "#"+code)
				if code == "OutcomeUnknown" {
					response.requireContent(t, 500, "same token")
					expectedCount++
				}
				if count := server.sumMetric("lamina_write_unknown_outcomes_total"); count != expectedCount {
					t.Errorf("%v unknown outcomes are counted, expected %v", count, expectedCount)
				}
			}
			requireCode(1, testCase.firstCode)
			requireCode(2, testCase.retryCode)
		})
	}
}

func TestStalledRetryIsAnUnknownOutcome(t *testing.T) {
	const retryHeaders = "X-Amz-Target: DynamoDB_20120810.PutItem\r\namz-sdk-request: attempt=2\r\n"
	server := startServer(t, Config{Handler: echoHandler, TransferTimeout: time.Second})
	_, receiveWithoutBody := server.startUpload(100, retryHeaders)
	_, receiveWithoutLargeBody := server.startUpload(1<<20, retryHeaders)
	_, receiveWithinHead := server.startUpload(100, retryHeaders+"X-Padding: x") // It takes the head's last line ending.
	for _, receiveResponse := range []func() testResponse{receiveWithoutBody, receiveWithoutLargeBody, receiveWithinHead} {
		receiveResponse().requireContent(t, 500, "#OutcomeUnknown")
	}
}

func TestHeadersOfTheSDKForPHPNameTheCall(t *testing.T) {
	server := startServer(t, Config{Handler: handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
		return fmt.Appendf(nil, `"%s %v"`, request.InvocationID, request.IsRetry)
	})})
	server.sendCall("{}", "aws-sdk-invocation-id", "call-1", "aws-sdk-retry", "0/0").requireContent(t, 200, `"call-1 false"`)
	server.sendCall("{}", "aws-sdk-invocation-id", "call-1", "aws-sdk-retry", "1/50").requireContent(t, 200, `"call-1 true"`)
	// An unsigned header must not replace a signed one.
	server.sendCall("{}", "aws-sdk-invocation-id", "other", "amz-sdk-invocation-id", "call-2").requireContent(t, 200, `"call-2 false"`)
}
