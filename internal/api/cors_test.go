package api

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
)

func TestPagesMayCallOnlyANodeThatChecksSignatures(t *testing.T) {
	const requestedHeaders = "authorization,idempotency-key,x-amz-target"
	headers := []string{"Origin", "https://shop.example", "Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", requestedHeaders}
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", ""))
	server := startServer(t, Config{CredentialsFile: path, Handler: echoHandler})
	preflight := server.sendRequest(http.MethodOptions, "/", nil, headers...)
	if preflight.status != http.StatusOK || preflight.header.Get("Access-Control-Allow-Origin") != "*" ||
		preflight.header.Get("Access-Control-Allow-Methods") != "POST" || preflight.header.Get("Access-Control-Allow-Headers") != requestedHeaders {
		t.Errorf("the preflight's response is %+v", preflight)
	}
	refusal := server.sendCall("{}", headers[:2]...)
	refusal.requireContent(t, http.StatusBadRequest, "UnrecognizedClientException")
	if refusal.header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(refusal.header.Get("Access-Control-Expose-Headers"), "x-amz-crc32") {
		t.Errorf("a page cannot read the response %+v", refusal)
	}

	open := startServer(t, Config{Handler: echoHandler})
	for _, response := range []testResponse{open.sendRequest(http.MethodOptions, "/", nil, headers...), open.sendCall("{}", headers[:2]...)} {
		if response.status == 0 || response.header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("a node without credentials answered %+v", response)
		}
	}
}
