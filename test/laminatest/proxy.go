package laminatest

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

// LossyProxy forwards every request, and discards some of the responses.
type LossyProxy struct {
	URL          string
	DroppedCount atomic.Int64
}

// StartLossyProxy starts a proxy to endpoint. It calls shouldDrop, possibly
// concurrently, after the server has executed a request. If that returns true, it
// closes the client's connection instead of sending the response.
func StartLossyProxy(t *testing.T, endpoint string, shouldDrop func(operation string, header http.Header) bool) *LossyProxy {
	target, err := url.Parse(endpoint)
	RequireNoError(t, err)
	proxy, handler := &LossyProxy{}, httputil.NewSingleHostReverseProxy(target)
	handler.ModifyResponse = func(response *http.Response) error {
		_, operation, _ := strings.Cut(response.Request.Header.Get("X-Amz-Target"), ".")
		if !shouldDrop(operation, response.Request.Header) {
			return nil
		}
		proxy.DroppedCount.Add(1)
		return errors.New("response dropped")
	}
	handler.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	proxy.URL = server.URL
	return proxy
}
