//go:build sdk

package sdk

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/beacon-ledger/lamina/internal/api"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const haproxyConfigPath = "../../deploy/haproxy.cfg"

// startHAProxy runs the shipped configuration, with handler as every port of every API node.
// The returned client makes one attempt for each call.
func startHAProxy(t *testing.T, handler http.HandlerFunc) *dynamodb.Client {
	node, directory := httptest.NewTLSServer(handler), t.TempDir()
	t.Cleanup(node.Close)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	laminatest.RequireNoError(t, err)
	roots := laminatest.WriteCertificate(t, key, directory+"/lamina.pem", directory+"/lamina.pem.key")
	config := laminatest.ReadFile(t, haproxyConfigPath)
	for pattern, replacement := range map[string]string{
		`/etc/haproxy`: directory, `(user|group) haproxy|maxconn \d+`: "", `bind :443`: "bind fd@3",
		`api-\d:\d+`: node.Listener.Addr().String(), `verifyhost \S+`: "verifyhost example.com",
	} {
		config = regexp.MustCompile(pattern).ReplaceAllLiteralString(config, replacement)
	}
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}))
	for name, content := range map[string]string{
		"haproxy.cfg": config, "lamina-api.crt": certificate, "lamina-admin.crt": certificate,
		"outcome-unknown.http": laminatest.ReadFile(t, "../../deploy/outcome-unknown.http"),
	} {
		laminatest.RequireNoError(t, os.WriteFile(directory+"/"+name, []byte(content), 0o600))
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	laminatest.RequireNoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	laminatest.RequireNoError(t, err)
	defer socket.Close()
	command := laminatest.NewCommand(t, "haproxy", "-db", "-n", "100", "-f", directory+"/haproxy.cfg")
	command.ExtraFiles, command.Stderr = []*os.File{socket}, t.Output()
	laminatest.StartCommand(t, command)
	return dynamodb.New(dynamodb.Options{
		BaseEndpoint: aws.String("https://" + listener.Addr().String()), Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
		HTTPClient:  &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}},
	})
}

func requireOutcomeUnknown(t *testing.T, err error) {
	t.Helper()
	refusal, isRefused := errors.AsType[smithy.APIError](err)
	response, _ := errors.AsType[*awshttp.ResponseError](err)
	if !isRefused || refusal.ErrorCode() != "OutcomeUnknown" || response.HTTPStatusCode() != http.StatusInternalServerError {
		t.Errorf("the error is %v, expected OutcomeUnknown with status 500", err)
	}
}

func TestHAProxyReportsLostReplyAsOutcomeUnknown(t *testing.T) {
	tables := startHAProxy(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/ready" {
			panic(http.ErrAbortHandler)
		}
	})
	_, err := tables.ListTables(t.Context(), nil)
	requireOutcomeUnknown(t, err)
}

func TestHAProxyWithoutReadyNodeFinishesCallsAndReportsOutcomeUnknown(t *testing.T) {
	var isDraining atomic.Bool
	hasStarted := make(chan struct{})
	firstCall, finishFirstCall := context.WithCancel(t.Context())
	defer finishFirstCall()
	tables := startHAProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		switch isProbe := request.URL.Path == "/ready"; {
		case isProbe && isDraining.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case !isProbe && !isDraining.Swap(true):
			close(hasStarted)
			<-firstCall.Done()
		}
		_, _ = io.WriteString(writer, "{}")
	})
	firstResult := make(chan error, 1)
	go func() {
		_, err := tables.ListTables(t.Context(), nil)
		firstResult <- err
	}()
	select {
	case <-hasStarted:
	case err := <-firstResult:
		t.Fatalf("the first call did not reach the node: %v", err)
	}
	laminatest.WaitUntil(t, "the nodes to be marked down", func() error {
		_, err := tables.ListTables(t.Context(), nil)
		if err == nil {
			return errors.New("a call succeeded")
		}
		requireOutcomeUnknown(t, err)
		return nil
	})
	finishFirstCall()
	laminatest.RequireNoError(t, <-firstResult)
}

func TestHAProxyReplacesForwardedFor(t *testing.T) {
	tables := startHAProxy(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprintf(writer, `{"TableNames":["%s"]}`, request.Header.Values("X-Forwarded-For"))
	})
	output, err := tables.ListTables(t.Context(), nil, dynamodb.WithAPIOptions(smithyhttp.SetHeaderValue("X-Forwarded-For", "192.0.2.99")))
	laminatest.RequireNoError(t, err)
	laminatest.RequireEqual(t, "X-Forwarded-For", output.TableNames, []string{"[127.0.0.1]"})
}

func TestHAProxyTimeoutIsJustAboveTheNodes(t *testing.T) {
	setting := regexp.MustCompile(`timeout server (\S+)`).FindStringSubmatch(laminatest.ReadFile(t, haproxyConfigPath))
	timeout, err := time.ParseDuration(setting[1])
	laminatest.RequireNoError(t, err)
	if margin := timeout - api.DefaultRequestTimeout - api.DefaultTransferTimeout; margin <= 0 || margin > 5*time.Second {
		t.Errorf("%s is %v above a node's timeouts, expected up to 5s", setting[0], margin)
	}
}
