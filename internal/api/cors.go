package api

import (
	"net/http"

	"github.com/valyala/fasthttp"
)

// A node with credentials lets pages of any origin call it, as DynamoDB does. That grants
// a page nothing: each call needs a signature, which a browser never adds by itself. A
// node without credentials would accept any page's calls, so it allows no origin.

const (
	// exposedHeaders are the response headers that the SDKs read.
	exposedHeaders = "x-amzn-RequestId, x-amz-crc32, x-amz-retry-after, Date"
	// preflightLifetimeSeconds is two days. Browsers apply a lower limit of their own.
	preflightLifetimeSeconds = "172800"
)

// allowOrigin lets a page read the response, and reports whether the request is from one.
func (s *Server) allowOrigin(exchange *fasthttp.RequestCtx) bool {
	if s.credentials == nil || len(exchange.Request.Header.PeekCanonical([]byte("Origin"))) == 0 {
		return false
	}
	exchange.Response.Header.Set(fasthttp.HeaderAccessControlAllowOrigin, "*")
	exchange.Response.Header.Set(fasthttp.HeaderAccessControlExposeHeaders, exposedHeaders)
	return true
}

// servePreflight allows a call with whichever headers the page wants to sign.
func servePreflight(exchange *fasthttp.RequestCtx) {
	header := &exchange.Response.Header
	header.SetStatusCode(http.StatusOK)
	header.Set(fasthttp.HeaderAccessControlAllowMethods, http.MethodPost)
	header.SetBytesV(fasthttp.HeaderAccessControlAllowHeaders, exchange.Request.Header.Peek(fasthttp.HeaderAccessControlRequestHeaders))
	header.Set(fasthttp.HeaderAccessControlMaxAge, preflightLifetimeSeconds)
}
