package admin

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestTokenIsNotSentInPlainTextOffLoopbackByDefault(t *testing.T) {
	config := newConfig(writeTokenFile(t, t.TempDir(), firstToken))
	access := Access{Address: ":7001", TokenFile: config.TokenFile}
	if err := access.Validate(); err == nil || !strings.Contains(err.Error(), "--admin-tls-cert") {
		t.Errorf("error is %v, expected it to name --admin-tls-cert", err)
	}
	access.AllowsPlainHTTP = true
	laminatest.RequireNoError(t, access.Validate())

	// This server only supplies a certificate and a client that trusts it.
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	key, err := x509.MarshalPKCS8PrivateKey(issuer.TLS.Certificates[0].PrivateKey)
	laminatest.RequireNoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issuer.Certificate().Raw})
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	config.TLSCertificateFile, config.TLSKeyFile = config.TokenFile+".pem", config.TokenFile+".pem"
	laminatest.RequireNoError(t, os.WriteFile(config.TLSKeyFile, content, 0o600))
	server, err := Start(config)
	laminatest.RequireNoError(t, err)
	defer server.Close()
	response, err := issuer.Client().Get("https://" + server.Addr + "/health")
	laminatest.RequireNoError(t, err)
	defer response.Body.Close()
	laminatest.RequireEqual(t, "status", response.StatusCode, http.StatusOK)
}
