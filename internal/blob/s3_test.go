package blob

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob/blobtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// openMockS3 returns a location whose requests go to handle, on loopback.
func openMockS3(t *testing.T, timeout time.Duration, handle http.HandlerFunc) Location {
	blobtest.SetEnvironment(t)
	t.Setenv("AWS_DEFAULTS_MODE", "standard")
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	location, err := openS3(t.Context(), &url.URL{Host: "bucket", RawQuery: "endpoint=" + server.URL}, timeout)
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func TestStalledS3RequestsEnd(t *testing.T) {
	location := openMockS3(t, 100*time.Millisecond, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "partial") {
			_, _ = response.Write(make([]byte, 100_000))
		}
		<-t.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, readError := Read(ctx, location, "file", 0, 0)
	_, partialError := Read(ctx, location, "partial", 0, 0)
	_, listError := location.List(ctx, "")
	for i, err := range []error{readError, partialError, listError, location.Write(ctx, "file", make([]byte, 16<<20)), location.Delete(ctx, "file")} {
		if err == nil || ctx.Err() != nil {
			t.Errorf("request %d returned %v, expected an error before its context ended", i, err)
		}
	}
}

// The stall timeout is a deadline of the connection. With HTTP/2, other requests on it would extend that.
func TestS3RequestsShareNoConnection(t *testing.T) {
	blobtest.SetEnvironment(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor != 1 {
			t.Errorf("the request uses %s, expected HTTP/1.1", request.Proto)
		}
	}))
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	bundlePath := filepath.Join(t.TempDir(), "ca.pem")
	bundle := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	laminatest.RequireNoError(t, os.WriteFile(bundlePath, bundle, 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundlePath)
	location, err := openS3(t.Context(), &url.URL{Host: "bucket", RawQuery: "endpoint=" + server.URL}, time.Minute)
	laminatest.RequireNoError(t, err)
	laminatest.RequireNoError(t, location.Write(t.Context(), "file", nil))
}

func TestS3WritesCarryChecksumAndRequiredEncryption(t *testing.T) {
	location, err := RequireEncryption(openMockS3(t, time.Minute, func(_ http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-Md5") != "kAFQmDzST7DWlj99KOF/cg==" || request.Header.Get("X-Amz-Server-Side-Encryption") != "AES256" {
			t.Errorf("the headers are %v, expected the MD5 sum of abc and AES256", request.Header)
		}
	}))
	if err == nil {
		err = location.Write(t.Context(), "file", []byte("abc"))
	}
	if err != nil {
		t.Fatal(err)
	}
}
