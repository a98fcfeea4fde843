package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// Without the header, the webhook feed's cursor writes count in lamina_writes_without_token_total.
func TestEachEndpointCallHasItsOwnInvocationID(t *testing.T) {
	t.Parallel()
	invocationIDs := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		invocationIDs <- request.Header.Get("Amz-Sdk-Invocation-Id")
		_, _ = writer.Write([]byte("{}"))
	}))
	defer server.Close()
	options := endpointOptions{url: server.URL}
	for range cap(invocationIDs) {
		laminatest.RequireNoError(t, options.callOperation(t.Context(), "UpdateItem", struct{}{}, &struct{}{}))
	}
	if first, second := <-invocationIDs, <-invocationIDs; first == "" || first == second {
		t.Errorf("the invocation ids are %q and %q, expected two different ones", first, second)
	}
}
