package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/beacon-ledger/lamina/internal/api"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table"
)

const benchSecretKey = "secret-key-of-the-benchmark"

// emptyingHandler answers one operation with an empty object.
type emptyingHandler struct {
	api.Handler
	operation string
}

func (h emptyingHandler) Handle(ctx context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	if request.Operation == h.operation {
		return protocol.Response{Status: http.StatusOK, Body: append(buffer[:0], "{}"...)}
	}
	return h.Handler.Handle(ctx, request, buffer)
}

// startBenchTarget returns the address of an API node that verifies signatures.
func startBenchTarget(t *testing.T, emptiedOperation string) string {
	t.Helper()
	credentialsFile := filepath.Join(t.TempDir(), "credentials.toml")
	credentials := "[[key]]\naccess_key_id = 'bench'\nsecret_access_key = '" + benchSecretKey + "'\nread = ['*']\nwrite = ['*']\nadmin = ['*']\n"
	if err := os.WriteFile(credentialsFile, []byte(credentials), 0o600); err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	service := table.NewService(table.Config{Store: teststore.Open(t)})
	loop := eventloop.NewPortable()
	t.Cleanup(loop.Close)
	server, err := api.NewServer(listener, api.Config{Loops: []*eventloop.Loop{loop}, Handler: emptyingHandler{protocol.NewHandler(service), emptiedOperation}, CredentialsFile: credentialsFile})
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { service.Run(t.Context()) })
	tasks.Go(func() {
		if err := server.Serve(t.Context()); err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

// executeBench returns the JSON object on the last line of the output, and the command's error.
func executeBench(t *testing.T, arguments ...string) (map[string]any, error) {
	t.Helper()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var output bytes.Buffer
	command := newRootCommand()
	command.SetOut(&output)
	command.SetErr(io.Discard)
	command.SetArgs(append([]string{"bench", "--json", "--secret-key", benchSecretKey}, arguments...))
	commandErr := command.ExecuteContext(t.Context())
	if strings.Contains(output.String(), benchSecretKey) {
		t.Error("the output contains the secret key")
	}
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	var report map[string]any
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &report); err != nil {
		t.Fatalf("the last line is not JSON: %v; the command returned %v", err, commandErr)
	}
	return report, commandErr
}

func TestBenchFailsOnlyAfterViolation(t *testing.T) {
	for emptiedOperation, expectViolation := range map[string]bool{"": false, "Scan": true} {
		timelineFile := filepath.Join(t.TempDir(), "timeline.csv")
		report, err := executeBench(t, "--endpoints", startBenchTarget(t, emptiedOperation), "--workload=peak", "--accounts=300",
			"--rate=300", "--duration=500ms", "--warmup=0", "--timeline", timelineFile)
		for _, name := range []string{"payments_per_second", "calls_per_second", "write_p99_ms", "read_p99_ms", "violations"} {
			if _, isNumber := report[name].(float64); !isNumber {
				t.Errorf("%s is %v, expected a number", name, report[name])
			}
		}
		if (err != nil) != expectViolation || (report["violations"] != 0.0) != expectViolation {
			t.Errorf("emptied operation %q: violations are %v and the error is %v", emptiedOperation, report["violations_by_check"], err)
		}
		if timeline, err := os.ReadFile(timelineFile); bytes.Count(timeline, []byte("\n")) != 6 {
			t.Errorf("timeline is %q with error %v, expected a header and 5 rows", timeline, err)
		}
	}
}

func TestBenchBreadthCompletesEveryCase(t *testing.T) {
	report, err := executeBench(t, "--endpoints", startBenchTarget(t, ""), "--workload=breadth", "--items=4000", "--duration=1ms", "--concurrency=2")
	cases, _ := report["cases"].([]any)
	if err != nil || len(cases) == 0 {
		t.Fatalf("the report has %d cases and the error is %v", len(cases), err)
	}
	for _, row := range cases {
		if row.(map[string]any)["calls_per_second"] == 0.0 {
			t.Errorf("case %v completed no call", row)
		}
	}
}
