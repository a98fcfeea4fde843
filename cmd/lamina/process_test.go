package main

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	// mainVariable makes the test binary run as the lamina command.
	mainVariable = "LAMINA_TEST_RUNS_MAIN"
	waitTimeout  = time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	m.Run()
}

func requireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Fatalf("expected %q in:\n%s", part, text)
		}
	}
}

func newProcess(ctx context.Context, arguments ...string) *exec.Cmd {
	process := exec.CommandContext(ctx, os.Args[0], arguments...)
	process.Env = []string{mainVariable + "=1", "GORACE=atexit_sleep_ms=0"}
	laminatest.SetGracefulStop(process)
	return process
}

// runCommand returns the standard output of a success, or both outputs of a failure.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	var output, errorOutput strings.Builder
	process := newProcess(ctx, arguments...)
	process.Stdout, process.Stderr = &output, &errorOutput
	if err := process.Run(); process.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("lamina %v returned %v, expected exit code %d:\n%s%s", arguments, err, expectedExitCode, &output, &errorOutput)
	} else if err != nil {
		output.WriteString(errorOutput.String())
	}
	return output.String()
}

// serverProcess is a lamina command that runs until it is stopped or the test ends.
type serverProcess struct {
	*exec.Cmd
	logPath string
}

func startServer(t *testing.T, arguments ...string) serverProcess {
	t.Helper()
	server := serverProcess{newProcess(t.Context(), arguments...), filepath.Join(t.TempDir(), "log")}
	logFile, err := os.Create(server.logPath)
	laminatest.RequireNoError(t, err)
	defer logFile.Close()
	server.Stderr = logFile
	laminatest.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the test's context has stopped it
	return server
}

func (s serverProcess) stopWithSignal(signal syscall.Signal) error {
	if err := s.Process.Signal(signal); err != nil {
		return err
	}
	return s.Wait()
}

func sendRequest(t *testing.T, method, url, body string, header http.Header) (string, http.Header) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	laminatest.RequireNoError(t, err)
	request.Header, request.Close = header, true
	response, err := http.DefaultClient.Do(request)
	laminatest.RequireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	laminatest.RequireNoError(t, err)
	return response.Status + " " + string(content), response.Header
}

// callAPI returns the status line and body of the response, and its request id.
func callAPI(t *testing.T, endpoint, operation, token, body string) (response, requestID string) {
	t.Helper()
	response, header := sendRequest(t, http.MethodPost, endpoint, body, http.Header{
		"X-Amz-Target":    {"DynamoDB_20120810." + operation},
		"X-Amz-Date":      {time.Now().UTC().Format("20060102T150405Z")},
		"Idempotency-Key": {token},
		"Authorization":   {"AWS4-HMAC-SHA256 Credential=test/20270101/us-east-1/dynamodb/aws4_request, SignedHeaders=host;x-amz-target, Signature=" + strings.Repeat("0", 64)},
	})
	return response, header.Get("X-Amzn-Requestid")
}

const accountKey = `"TableName": "accounts", "Key": {"id": {"S": "private-account"}}`

// creditAccount adds 25 under the token "credit", and expects that this happened exactly once.
func creditAccount(t *testing.T, endpoint string) {
	t.Helper()
	response, _ := callAPI(t, endpoint, "UpdateItem", "credit", `{`+accountKey+`,
		"UpdateExpression": "ADD balance :n", "ExpressionAttributeValues": {":n": {"N": "25"}}, "ReturnValues": "UPDATED_NEW"}`)
	requireContains(t, response, `"balance":{"N":"25"}`)
}

func createAccount(t *testing.T, endpoint string) {
	t.Helper()
	response, _ := callAPI(t, endpoint, "CreateTable", "", `{"TableName": "accounts", "BillingMode": "PAY_PER_REQUEST",
		"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}], "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}]}`)
	requireContains(t, response, "200 OK")
	creditAccount(t, endpoint)
}

func requireBalance(t *testing.T, endpoint string) {
	t.Helper()
	response, _ := callAPI(t, endpoint, "GetItem", "", `{`+accountKey+`}`)
	requireContains(t, response, `"balance":{"N":"25"}`)
}
