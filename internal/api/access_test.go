package api

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/beacon-ledger/lamina/internal/api/protocol"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func formatKey(accessKeyID, rights string) string {
	return fmt.Sprintf("[[key]]\naccess_key_id = %q\nsecret_access_key = %q\n%s\n", accessKeyID, testSecret, rights)
}

func listTablesOnce(config aws.Config) error {
	config.RetryMaxAttempts = 1
	_, err := dynamodb.NewFromConfig(config).ListTables(context.Background(), &dynamodb.ListTablesInput{Limit: aws.Int32(1)})
	return err
}

func TestUnauthenticatedCallsAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", ""))
	server := startServer(t, Config{CredentialsFile: path, Handler: handlerFunc(func(context.Context, *protocol.Request) []byte {
		t.Error("the handler was called")
		return nil
	})})
	requireErrorCode(t, listTablesOnce(server.getSDKConfig("KEY", "wrong")), "InvalidSignatureException")
	requireErrorCode(t, listTablesOnce(server.getSDKConfig("OTHER", testSecret)), "UnrecognizedClientException")

	config := server.getSDKConfig("KEY", testSecret)
	config.HTTPClient = httpClientFunc(func(request *http.Request) (*http.Response, error) {
		request.Body = io.NopCloser(strings.NewReader(`{"Limit":2}`))
		return server.httpClient.Do(request)
	})
	requireErrorCode(t, listTablesOnce(config), "InvalidSignatureException")

	expired := strings.NewReplacer("any", "KEY", "20270108", "20200101").Replace(unverifiedAuthorization)
	server.sendCall("{}", "Authorization", expired, "X-Amz-Date", "20200101T000000Z").requireContent(t, 400, "Signature expired")
}

func TestCredentialsAreReloaded(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credentials.toml")
	logFile, err := os.Create(path + ".log")
	requireSuccess(t, err)
	defer logFile.Close()
	writeFile(t, path, formatKey("OLD", ""))
	server := startServer(t, Config{Handler: echoHandler, CredentialsFile: path, Logger: slog.New(slog.NewTextHandler(logFile, nil))})
	requireOldKeyAfterLog := func(message string) {
		waitUntil(t, "the log contains "+message, func() bool {
			log, _ := os.ReadFile(logFile.Name())
			return strings.Contains(string(log), message)
		})
		requireSuccess(t, listTablesOnce(server.getSDKConfig("OLD", testSecret)))
	}
	writeFile(t, path, formatKey("NEW", "read = oops")+formatKey("OLD", ""))
	requireOldKeyAfterLog("line 4")
	requireSuccess(t, os.Remove(path))
	requireOldKeyAfterLog("no such file")

	writeFile(t, path, formatKey("NEW", ""))
	waitUntil(t, "the new key works", func() bool { return listTablesOnce(server.getSDKConfig("NEW", testSecret)) == nil })
	requireErrorCode(t, listTablesOnce(server.getSDKConfig("OLD", testSecret)), "UnrecognizedClientException")
}

func TestRemovedKeyStopsWorkingDespiteAnInvalidFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("LEAKED", "")+formatKey("OTHER", ""))
	server := startServer(t, Config{Handler: echoHandler, CredentialsFile: path})
	writeFile(t, path, formatKey("OTHER", "read = oops"))
	waitUntil(t, "the failure is reported", func() bool { return server.GetReloadFailure() != nil })
	requireErrorCode(t, listTablesOnce(server.getSDKConfig("LEAKED", testSecret)), "UnrecognizedClientException")
	requireSuccess(t, listTablesOnce(server.getSDKConfig("OTHER", testSecret)))
	writeFile(t, path, formatKey("OTHER", ""))
	waitUntil(t, "the failure has ended", func() bool { return server.GetReloadFailure() == nil })
}

func TestKeysExpireWhileTheCredentialsFileIsUnreadable(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", ""))
	server := startServer(t, Config{Handler: echoHandler, CredentialsFile: path})
	config := server.getSDKConfig("KEY", testSecret)
	requireSuccess(t, os.Remove(path))
	waitUntil(t, "the failure is reported", func() bool { return server.GetReloadFailure() != nil })
	server.credentials.readTime.Store(new(time.Now().Add(-maxCredentialsAge)))
	time.Sleep(2 * reloadInterval)
	requireErrorCode(t, listTablesOnce(config), "ServiceUnavailable")
	if server.CheckReady(t.Context()) == nil {
		t.Error("a node with expired credentials is ready")
	}
	writeFile(t, path, formatKey("KEY", ""))
	waitUntil(t, "the key works again", func() bool { return listTablesOnce(config) == nil })
}

func TestPlainHTTPIsServedOnlyOnLoopbackByDefault(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", ""))
	config := Config{Handler: echoHandler, CredentialsFile: path}
	if _, err := NewServer(addressOnlyListener{ip: "0.0.0.0"}, config); !errors.Is(err, ErrTLSRequired) {
		t.Errorf("error is %v, expected %v", err, ErrTLSRequired)
	}
	withTLS, withPermission := config, config
	withTLS.TLSCertificateFile, withTLS.TLSKeyFile = path+".crt", path+".key"
	writeCertificate(t, withTLS)
	withPermission.AllowsPlainHTTP = true
	for _, config := range []Config{withTLS, withPermission} {
		_, err := NewServer(addressOnlyListener{ip: "0.0.0.0"}, config)
		requireSuccess(t, err)
	}
}

// writeCertificate writes a self-signed certificate, and returns a client that trusts only it.
func writeCertificate(t *testing.T, config Config) *http.Client {
	_, privateKey, err := ed25519.GenerateKey(rand.Reader)
	requireSuccess(t, err)
	roots := laminatest.WriteCertificate(t, privateKey, config.TLSCertificateFile, config.TLSKeyFile)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

func TestCertificateIsServedAndReloaded(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	config := Config{Handler: echoHandler, TLSCertificateFile: filepath.Join(directory, "api.crt"), TLSKeyFile: filepath.Join(directory, "api.key")}
	firstClient := writeCertificate(t, config)
	server := startServer(t, config)
	sdkConfig := server.getSDKConfig("any", "any")
	sdkConfig.BaseEndpoint, sdkConfig.HTTPClient = aws.String("https://"+server.address), firstClient
	requireSuccess(t, listTablesOnce(sdkConfig))
	sdkConfig.HTTPClient = writeCertificate(t, config)
	waitUntil(t, "the new certificate is served", func() bool { return listTablesOnce(sdkConfig) == nil })
}

func TestSessionsResume(t *testing.T) {
	directory := t.TempDir()
	config := Config{Handler: echoHandler, TLSCertificateFile: filepath.Join(directory, "api.crt"), TLSKeyFile: filepath.Join(directory, "api.key")}
	client := writeCertificate(t, config)
	client.Transport.(*http.Transport).TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	server := startServer(t, config)
	for range 3 {
		response, err := client.Get("https://" + server.address)
		readResponse(t, response, err).requireContent(t, 200, "healthy")
	}
	laminatest.RequireEqual(t, "resumed handshakes", server.sumMetric("lamina_api_tls_handshakes_total", "true"), 2)
}
