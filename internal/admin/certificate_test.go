package admin

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// writeChain writes a key and one certificate for each of expiries, the leaf first.
func writeChain(t *testing.T, path string, expiries ...time.Time) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	laminatest.RequireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	laminatest.RequireNoError(t, err)
	content := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	for _, expiry := range expiries {
		template := &x509.Certificate{NotAfter: expiry}
		encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
		laminatest.RequireNoError(t, err)
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	laminatest.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

func TestAdminCertificateExpiryIsReported(t *testing.T) {
	config, path := newConfig(""), filepath.Join(t.TempDir(), "admin.pem")
	requireState := func(expectedMetric float64, expectedText string, isWarning bool) {
		t.Helper()
		response := httptest.NewRecorder()
		config.newRouter().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
		line := fmt.Sprintln("lamina_admin_certificate_expiry_timestamp_seconds", expectedMetric)
		if !strings.Contains(response.Body.String(), line) {
			t.Errorf("expected %q in:\n%s", line, response.Body)
		}
		problems := config.ListProblems()
		if expectedText == "" {
			laminatest.RequireEqual(t, "problem count", len(problems), 0)
		} else if len(problems) != 1 || !strings.Contains(problems[0].Message, expectedText) || problems[0].IsWarning != isWarning {
			t.Errorf("problems are %v, expected %q with IsWarning %v", problems, expectedText, isWarning)
		}
	}
	requireState(math.Inf(1), "", false)

	config.TLSCertificateFile, config.TLSKeyFile = path, path
	requireState(0, "the admin certificate cannot be loaded", false)
	yesterday, tomorrow, nextYear := time.Now().AddDate(0, 0, -1), time.Now().AddDate(0, 0, 1), time.Now().AddDate(1, 0, 0)
	writeChain(t, path, nextYear)
	requireState(float64(nextYear.Unix()), "", false)
	writeChain(t, path, tomorrow, nextYear)
	requireState(float64(tomorrow.Unix()), "the admin certificate expires on", true)
	writeChain(t, path, nextYear, yesterday)
	requireState(float64(yesterday.Unix()), "the admin certificate expired on", false)
}
