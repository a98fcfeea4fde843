package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// HAProxy's default check is an HTTP/1.0 request with no Host header.
func TestRequestWithoutHostIsServedWithoutATokenFile(t *testing.T) {
	for host, expected := range map[string]int{"": http.StatusOK, "rebound.invalid": http.StatusForbidden} {
		request, response := httptest.NewRequest(http.MethodGet, "/ready", nil), httptest.NewRecorder()
		request.Host = host
		restrictAccess("", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))(response, request)
		if response.Code != expected {
			t.Errorf("the status for Host %q is %d, expected %d", host, response.Code, expected)
		}
	}
}
