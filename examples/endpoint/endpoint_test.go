package endpoint

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
)

func TestCallToAFrozenNodeFailsWithATransientError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := LoadConfig()
		config.HTTPClient = config.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(func(transport *http.Transport) {
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				connection, _ := net.Pipe() // Nothing reads the other end.
				return connection, nil
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if _, err := dynamodb.NewFromConfig(config).ListTables(ctx, nil); ctx.Err() != nil || err == nil || !IsTransient(err) {
			t.Errorf("the call returned %v, expected a transient error before its context ended", err)
		}
	})
}
