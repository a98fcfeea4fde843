package endpoint

import (
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

func TestStatus400IsTransientOnlyIfItsBodyIsLost(t *testing.T) {
	for name, testCase := range map[string]struct {
		body        io.Reader
		isTransient bool
	}{
		"result":           {strings.NewReader(`{"__type":"ValidationException"}`), false},
		"another protocol": {strings.NewReader("Client sent an HTTP request to an HTTPS server."), false},
		"closed":           {iotest.ErrReader(io.ErrUnexpectedEOF), true},
		"reset":            {iotest.ErrReader(&net.OpError{Op: "read", Err: syscall.ECONNRESET}), true},
	} {
		tables := dynamodb.New(dynamodb.Options{
			Region: "us-east-1", BaseEndpoint: aws.String("http://localhost"), Credentials: aws.AnonymousCredentials{}, RetryMaxAttempts: 1,
			HTTPClient: smithyhttp.ClientDoFunc(func(*http.Request) (*http.Response, error) {
				return &http.Response{StatusCode: http.StatusBadRequest, Header: http.Header{}, Body: io.NopCloser(testCase.body)}, nil
			}),
		})
		if _, err := tables.ListTables(t.Context(), nil); err == nil || IsTransient(err) != testCase.isTransient {
			t.Errorf("%s: IsTransient(%v) is not %v", name, err, testCase.isTransient)
		}
	}
}
