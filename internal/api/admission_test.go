package api

import (
	"bytes"
	"compress/zlib"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestStalledTransfersDelayNoSmallCallAndYieldTheirMemory(t *testing.T) {
	const size = protocol.MaxRequestBytes
	for name, stall := range map[string]func(*testServer){
		"unread response": func(server *testServer) {
			connection, _ := server.startUpload(5, "")
			fmt.Fprint(connection, "large")
		},
		"unsent body": func(server *testServer) {
			connection, _ := server.startUpload(size, "")
			fmt.Fprint(connection, "{")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServer(t, Config{
				Admission: admission.Config{MaxBulkBytes: size}, TransferTimeout: 10 * DefaultTransferTimeout,
				Handler: handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
					if string(request.Body) == "large" {
						return make([]byte, size)
					}
					return []byte("done")
				}),
			})
			stall(server)
			waitUntil(t, "the memory is held", func() bool { return server.sumMetric("lamina_api_in_flight_bytes") == size })
			server.sendCall("{}").requireContent(t, 200, "done")
			waitUntil(t, "a bulk call gets the memory", func() bool { return server.sendCall(strings.Repeat(" ", 1<<20)).status == 200 })
		})
	}
}

func TestAccessKeyHasARateLimitAndItsOwnMetrics(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("BATCH", "max_calls_per_second = 1\npriority = \"Low\"")+formatKey("PAYMENTS", ""))
	server := startServer(t, Config{Handler: echoHandler, CredentialsFile: path})
	var err error
	waitUntil(t, "a call is refused", func() bool {
		err = listTablesOnce(server.getSDKConfig("BATCH", testSecret))
		return err != nil
	})
	requireErrorCode(t, err, "ThrottlingException")
	if !strings.Contains(err.Error(), "Access key BATCH exceeds its configured maximum of 1 calls") {
		t.Errorf("the error does not name the limit: %v", err)
	}
	requireSuccess(t, listTablesOnce(server.getSDKConfig("PAYMENTS", testSecret)))
	for _, labels := range [][]string{{"BATCH", "throttled"}, {"PAYMENTS", "success"}} {
		if count := server.sumMetric("lamina_api_access_key_calls_total", labels...); count != 1 {
			t.Errorf("the count of %v is %v, expected 1", labels, count)
		}
	}
}

func TestRequestMayOnlyLowerItsPriority(t *testing.T) {
	var server atomic.Pointer[testServer]
	server.Store(startServer(t, Config{Handler: handlerFunc(func(context.Context, *protocol.Request) []byte {
		return fmt.Append(nil, "is bulk: ", server.Load().sumMetric("lamina_api_in_flight_bytes") > 0)
	})}))
	server.Load().sendCall("{}").requireContent(t, 200, "is bulk: false")
	server.Load().sendCall("{}", "Lamina-Priority", "Low").requireContent(t, 200, "is bulk: true")
	server.Load().sendCall("{}", "Lamina-Priority", "high").requireContent(t, 400, "Lamina-Priority")
}

func TestDeflateRequest(t *testing.T) {
	var compressed bytes.Buffer
	writer := zlib.NewWriter(&compressed)
	fmt.Fprint(writer, `{"a":1}`)
	requireSuccess(t, writer.Close())
	server := startServer(t, Config{Handler: echoHandler})
	server.sendCall(compressed.String(), "Content-Encoding", "deflate").requireContent(t, 200, `{"a":1}`)
	server.sendCall("{}", "Content-Encoding", "deflate").requireContent(t, 400, "zlib")
}

func TestOnDemandMaximumsThrottleOnlyTheirKindOfCall(t *testing.T) {
	server, config := startNode(t, kvtest.NewModel())
	config.RetryMaxAttempts = 1
	client := dynamodb.NewFromConfig(config)
	createAccountsTable(t, client)
	read := func() error {
		_, err := client.Scan(t.Context(), &dynamodb.ScanInput{TableName: accountsTable})
		return err
	}
	write := func() error {
		_, err := incrementBalance(t, client)
		return err
	}
	for _, test := range []struct {
		maxReadUnits, maxWriteUnits int64
		limited, unlimited          func() error
		expected                    string
	}{{1, -1, read, write, "maximum of 1 read request units"}, {-1, 1, write, read, "maximum of 1 write request units"}} {
		_, err := client.UpdateTable(t.Context(), &dynamodb.UpdateTableInput{
			TableName: accountsTable, OnDemandThroughput: &types.OnDemandThroughput{MaxReadRequestUnits: &test.maxReadUnits, MaxWriteRequestUnits: &test.maxWriteUnits},
		})
		requireSuccess(t, err)
		waitUntil(t, "a call is refused", func() bool {
			err = test.limited()
			return err != nil
		})
		requireErrorCode(t, err, "ThrottlingException")
		if !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
		for range 5 {
			requireSuccess(t, test.unlimited())
		}
	}
	if count := server.sumMetric("lamina_api_table_calls_total", "accounts", "throttled"); count != 2 {
		t.Errorf("the table has %v throttled calls, expected 2", count)
	}
}

func TestUploadsOfUnauthenticatedConnectionsShareAQuarterOfTheMemory(t *testing.T) {
	server := startServer(t, Config{Handler: echoHandler})
	holder := new(admission.Ticket)
	holder.Open(server.gate, admission.Caller{}, nil)
	holder.SetUntrustedUpload(true)
	requireSuccess(t, admission.Reserve(holder, admission.RequestByteCost*admission.DefaultMaxBulkBytes/4))
	defer holder.Release()
	server.httpClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	body := strings.Repeat(" ", 600_000)
	server.sendCall(body).requireContent(t, 400, "ThrottlingException")
	server.sendCall("{}").requireContent(t, 200, "{}")
	server.sendCall(body).requireContent(t, 200, body)
}

// capacityHandler answers with a large page, and records the largest buffer that a call was given.
type capacityHandler struct{ maxCapacity atomic.Int64 }

func (h *capacityHandler) Handle(_ context.Context, _ *protocol.Request, buffer []byte) protocol.Response {
	h.maxCapacity.Store(max(h.maxCapacity.Load(), int64(cap(buffer))))
	return protocol.Response{Status: http.StatusOK, Body: append(buffer, make([]byte, 1<<20)...)}
}

func TestPageHoldsNoLargeBufferBeforeItsAdmission(t *testing.T) {
	handler := new(capacityHandler)
	server := startServer(t, Config{Handler: handler})
	for range 10 {
		for _, target := range []string{"DynamoDB_20120810.Scan", "DynamoDBStreams_20120810.GetRecords"} {
			server.sendCall("{}", "X-Amz-Target", target).requireContent(t, 200, "")
		}
	}
	if capacity := handler.maxCapacity.Load(); capacity > admission.SmallCallCost {
		t.Errorf("a call started with a buffer of %d bytes, expected at most %d", capacity, admission.SmallCallCost)
	}
}
