package main

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const sinkSecret string = "not-for-logs"

// sinkFixture is an API node with one order, and the files for a sink that requires a client certificate.
type sinkFixture struct {
	t                    *testing.T
	serverTLS            *tls.Config
	feedArguments        []string
	secretFlag, tlsFlags string
}

func newSinkFixture(t *testing.T) *sinkFixture {
	directory := t.TempDir()
	_, endpoint := startDev(t, t.TempDir())
	createOrdersTable(t, endpoint)
	callAPI(t, endpoint, "PutItem", "put", `{"TableName":"orders","Item":{"id":{"S":"first"}}}`)
	certificatePath, keyPath := filepath.Join(directory, "certificate"), filepath.Join(directory, "key")
	roots := laminatest.WriteCertificate(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), certificatePath, keyPath)
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	laminatest.RequireNoError(t, err)
	secretPath := filepath.Join(directory, "secret")
	laminatest.RequireNoError(t, os.WriteFile(secretPath, []byte("\uFEFF"+sinkSecret+"\r\n"), 0o600))
	return &sinkFixture{
		t: t,
		serverTLS: &tls.Config{
			Certificates: []tls.Certificate{certificate}, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		},
		feedArguments: []string{"feed", "--endpoint", endpoint, "--tables=orders", "--from=oldest", "--until=now", "--wait=1m"},
		secretFlag:    " --to-secret-file=" + secretPath,
		tlsFlags:      fmt.Sprintf(" --to-tls-ca=%s --to-tls-cert=%[1]s --to-tls-key=%s", certificatePath, keyPath),
	}
}

func (f *sinkFixture) runFeed(expectedExitCode int, flags string) string {
	f.t.Helper()
	return runCommand(f.t, expectedExitCode, slices.Concat(f.feedArguments, strings.Fields(flags))...)
}

func (f *sinkFixture) requireRefusals(messagesByFlags map[string]string) {
	for flags, expected := range messagesByFlags {
		output := f.runFeed(1, flags)
		requireContains(f.t, output, expected)
		if strings.Contains(output, sinkSecret) {
			f.t.Errorf("the output has the secret: %s", output)
		}
	}
}

func TestFeedToKafkaUsesTLSAndSASL(t *testing.T) {
	t.Parallel()
	f := newSinkFixture(t)
	brokers := kfake.MustCluster(kfake.NumBrokers(2), kfake.SeedTopics(1, "orders"), kfake.TLS(f.serverTLS), kfake.EnableSASL(),
		kfake.Superuser("SCRAM-SHA-512", "feed", sinkSecret), kfake.Superuser("SCRAM-SHA-256", "feed", sinkSecret),
		kfake.Superuser("PLAIN", "feed", sinkSecret))
	defer brokers.Close()
	location := strings.Join(brokers.ListenAddrs(), ",") + "/orders"
	for _, mechanism := range []string{"", " --kafka-sasl=SCRAM-SHA-256", " --kafka-sasl=plain"} {
		f.runFeed(0, "--to=kafka+tls://feed@"+location+f.secretFlag+f.tlsFlags+mechanism)
	}
	if offset := brokers.PartitionInfo("orders", 0).LastStableOffset; offset != 2 {
		t.Errorf("the topic ends at offset %d, expected one message and its commit marker", offset)
	}
	f.requireRefusals(map[string]string{
		"--to=kafka+tls://feed@" + location + f.secretFlag:                     "unknown authority",
		"--to=kafka+tls://feed@" + location:                                    "the secret for --to is empty",
		"--to=kafka+tls://feed:" + sinkSecret + "@" + location:                 "move it to --to-secret-file",
		"--to=kafka+tls://feed:" + sinkSecret + "/@" + location:                "is not a URL",
		"--to=kafka+tls://" + location + f.secretFlag:                          "needs a user",
		"--to=kafka://feed@" + location + f.secretFlag + " --kafka-sasl=plain": "unencrypted",
		"--to=kafka://" + location + f.tlsFlags:                                "need kafka+tls://",
		"--to=kafka://" + location + " --output=file":                          "--output has no effect with Kafka",
		"--to=kafka://" + brokers.ListenAddrs()[0]:                             "is not a URL",
		"--to=":             "is not a URL",
		"--kafka-unordered": "has no effect without --to",
	})
}

func TestFeedToAWebhookUsesTLSAndAuthorization(t *testing.T) {
	t.Parallel()
	f, requests := newSinkFixture(t), make(chan string, 10)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.URL.Path != "/" {
			http.Redirect(response, request, "/", http.StatusTemporaryRedirect)
			return
		}
		requests <- request.Header.Get("Authorization") + " " + string(body)
	}))
	server.TLS = f.serverTLS
	server.StartTLS()
	defer server.Close()
	host := server.Listener.Addr().String()
	const bodyPrefix = ` {"Transactions":[{"Records":[`
	f.runFeed(0, "--webhook-name=bearer --to=https://"+host+f.secretFlag+f.tlsFlags)
	requireContains(t, <-requests, "Bearer "+sinkSecret+bodyPrefix)
	f.runFeed(0, "--webhook-name=basic --to=https://feed@"+host+f.secretFlag+f.tlsFlags)
	requireContains(t, <-requests, "Basic ZmVlZDpub3QtZm9yLWxvZ3M="+bodyPrefix)

	named := "--webhook-name=refused --to=https://" + host + "/" + sinkSecret
	f.requireRefusals(map[string]string{
		named:                                    "unknown authority",
		named + f.tlsFlags:                       "a redirect",
		named + " --webhook-cursor-table=orders": "--tables has the cursor table",
		"--to=https://" + host:                   "--webhook-name is required",
	})
	laminatest.RequireEqual(t, "further requests", len(requests), 0)
}

func TestSinkHandshakeUsesARenewedClientCertificate(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	options := sinkOptions{certificatePath: filepath.Join(directory, "certificate"), keyPath: filepath.Join(directory, "key")}
	options.caPath = options.certificatePath
	writeCertificate := func(seed byte) crypto.PublicKey {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
		laminatest.WriteCertificate(t, key, options.certificatePath, options.keyPath)
		return key.Public()
	}
	expectedKey := writeCertificate(1)
	serverCertificate, err := tls.LoadX509KeyPair(options.certificatePath, options.keyPath)
	laminatest.RequireNoError(t, err)
	clientKeys := make(chan crypto.PublicKey, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		clientKeys <- request.TLS.PeerCertificates[0].PublicKey
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{serverCertificate}, ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	config, err := options.loadTLS(true)
	laminatest.RequireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
	for range 2 {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		laminatest.RequireNoError(t, err)
		response, err := transport.RoundTrip(request)
		laminatest.RequireNoError(t, err)
		laminatest.RequireNoError(t, response.Body.Close())
		laminatest.RequireEqual(t, "client's key", <-clientKeys, expectedKey)
		expectedKey = writeCertificate(2)
	}
}

func TestWebhookOnLoopbackUsesNoProxy(t *testing.T) {
	t.Parallel()
	for host, usesProxy := range map[string]bool{
		"LOCALHOST:80": false, "Localhost": false, "[::1%lo]:80": false, "127.0.0.1": false, "receiver.invalid": true,
	} {
		laminatest.RequireEqual(t, "proxy for "+host, newWebhookTransport(host, nil).Proxy != nil, usesProxy)
	}
}
