package main

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func createOrdersTable(t *testing.T, endpoint string) {
	callAPI(t, endpoint, "CreateTable", "create", `{"TableName":"orders","BillingMode":"PAY_PER_REQUEST",
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}],
		"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
}

func TestFeedWritesEachTransactionOnceAcrossAKill(t *testing.T) {
	t.Parallel()
	_, endpoint := startDev(t, t.TempDir())
	createOrdersTable(t, endpoint)
	putOrder := func(id string) {
		callAPI(t, endpoint, "PutItem", id, fmt.Sprintf(`{"TableName":"orders","Item":{"id":{"S":%q}}}`, id))
	}
	waitForFile := func(path, text string) {
		laminatest.WaitUntil(t, text+" in "+path, func() error {
			content, err := os.ReadFile(path)
			if err == nil && !strings.Contains(string(content), text) {
				err = fmt.Errorf("the file has %q", content)
			}
			return err
		})
	}
	path := filepath.Join(t.TempDir(), "feed.jsonl")
	// Nothing listens at the first endpoint.
	arguments := []string{"feed", "--tables=orders", "--endpoint",
		fmt.Sprintf("http://127.0.0.1:%d,%s", laminatest.ReservePorts(t), endpoint), "--wait=1m"}
	toFile := append([]string{arguments[0], "--from=now", "--output", path}, arguments[1:]...)

	putOrder("earlier")
	feed := startServer(t, toFile...)
	waitForFile(path+".cursor", "\n")
	putOrder("first")
	waitForFile(path, "first")
	requireContains(t, runCommand(t, 1, toFile...), "which only one feed may use")
	requireContains(t, feed.stopWithSignal(syscall.SIGKILL).Error(), "killed")
	putOrder("second")
	runCommand(t, 0, append(toFile, "--until=now")...)

	var ids, cursors []string
	for line := range strings.Lines(laminatest.ReadFile(t, path)) {
		var transaction struct {
			Cursor  string
			Records []struct {
				DynamoDB struct {
					Keys struct{ ID struct{ S string } }
				}
			}
		}
		laminatest.RequireNoError(t, json.Unmarshal([]byte(line), &transaction))
		ids, cursors = append(ids, transaction.Records[0].DynamoDB.Keys.ID.S), append(cursors, transaction.Cursor)
	}
	laminatest.RequireEqual(t, "ids", ids, []string{"first", "second"})
	_, secondLine, _ := strings.Cut(laminatest.ReadFile(t, path), "\n")
	laminatest.RequireEqual(t, "output",
		runCommand(t, 0, append(arguments, "--until=now", "--from", cursors[0])...), secondLine)

	for extra, expected := range map[string]string{
		"--from=yesterday":                    `From must be "oldest", "now"`,
		"--from=now --tables=missing":         "Table missing does not exist or has no stream",
		"--from=now --until=later":            `the end "later" is neither`,
		"--from=now --endpoint=127.0.0.1:800": "is not a URL",
		"--from=now --parallelism=0":          "it must be 1 to 256",
		"--until=now":                         "--from is required",
	} {
		requireContains(t, runCommand(t, 1, append(arguments, strings.Fields(extra)...)...), expected)
	}
}

func TestFeedAvoidsAnEndpointWithAWrongClock(t *testing.T) {
	t.Parallel()
	_, endpoint := startDev(t, t.TempDir())
	createOrdersTable(t, endpoint)
	callAPI(t, endpoint, "PutItem", "first", `{"TableName":"orders","Item":{"id":{"S":"first"}}}`)
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		wrongNode := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, err := auth.ParseRequestTime(request.Header.Get("X-Amz-Date"), time.Now().Add(offset))
			failure, _ := errors.AsType[*auth.Error](err)
			writer.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(writer, `{"__type":"service#%s","message":%q}`, failure.Code, failure.Message)
		}))
		defer wrongNode.Close()
		arguments := []string{"feed", "--tables=orders", "--from=oldest", "--until=now", "--endpoint", wrongNode.URL}
		requireContains(t, runCommand(t, 0, append(arguments, "--endpoint", endpoint, "--wait=1m")...), `"first"`)
	}
}

func TestFeedAvoidsAnEndpointThatLacksItsAccessKey(t *testing.T) {
	t.Parallel()
	_, endpoint := startDev(t, t.TempDir())
	createOrdersTable(t, endpoint)
	callAPI(t, endpoint, "PutItem", "first", `{"TableName":"orders","Item":{"id":{"S":"first"}}}`)
	staleNode := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(writer, `{"__type":"service#UnrecognizedClientException","message":"unknown key"}`)
	}))
	defer staleNode.Close()
	arguments := []string{"feed", "--tables=orders", "--from=oldest", "--until=now", "--wait=1m", "--endpoint", staleNode.URL}
	requireContains(t, runCommand(t, 0, append(arguments, "--endpoint", endpoint)...), `"first"`)
	requireContains(t, runCommand(t, 1, arguments...), "unknown key")
}

func TestEndpointTransportDoesNotOfferHTTP2(t *testing.T) {
	t.Parallel()
	offers := make(chan []string, 1)
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offers <- hello.SupportedProtos
		return nil, errors.New("the test needs only the offer")
	}}
	server.StartTLS()
	defer server.Close()
	options := endpointOptions{url: server.URL}
	if err := options.callOperation(t.Context(), "ListTables", struct{}{}, new(struct{})); err == nil {
		t.Fatal("the call succeeded, expected a failed handshake")
	}
	laminatest.RequireEqual(t, "h2 is offered", slices.Contains(<-offers, "h2"), false)
}
