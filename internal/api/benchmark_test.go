package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"
)

// BenchmarkEcho2kB measures the transport and a client together, without signature verification.
func BenchmarkEcho2kB(b *testing.B) {
	client := &fasthttp.HostClient{Addr: startServer(b, Config{Handler: echoHandler}).address}
	defer client.CloseIdleConnections()
	b.ReportAllocs()
	b.SetParallelism(8)
	b.RunParallel(func(iterations *testing.PB) {
		var request fasthttp.Request
		var response fasthttp.Response
		request.SetRequestURI("http://localhost/")
		request.Header.SetMethod(http.MethodPost)
		request.Header.Set("Authorization", unverifiedAuthorization)
		request.Header.Set("X-Amz-Target", "DynamoDB_20120810.GetItem")
		request.SetBodyString(strings.Repeat("x", 2000))
		for iterations.Next() {
			if err := client.Do(&request, &response); err != nil || response.StatusCode() != http.StatusOK {
				b.Errorf("status %d, error %v", response.StatusCode(), err)
				return
			}
		}
	})
}
