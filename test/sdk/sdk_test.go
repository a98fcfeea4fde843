//go:build sdk

// Package sdk tests unmodified AWS clients against `lamina dev`. It installs them
// with npm, pip and Maven. Run it with `go test -tags sdk -count 1 ./test/sdk`.
package sdk

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestMain(m *testing.M) { laminatest.RunTests(m) }

// runCommand returns the standard output. A nil environment is this process's.
func runCommand(t *testing.T, directory string, environment []string, executable string, arguments ...string) []byte {
	t.Helper()
	command := laminatest.NewCommand(t, executable, arguments...)
	command.Dir, command.Env, command.Stderr = directory, environment, t.Output()
	output, err := command.Output()
	t.Logf("output of %s:\n%s", executable, output)
	laminatest.RequireNoError(t, err)
	return output
}

// runWithLostReplies runs a client against a new server. The first reply to each
// write is lost, so every result that the client checks is the replay of a retry.
func runWithLostReplies(t *testing.T, directory, executable string, arguments ...string) {
	writeOperations := []string{"CreateTable", "DeleteTable", "PutItem", "UpdateItem", "BatchWriteItem", "TransactWriteItems", "ExecuteTransaction"}
	var invocationIDs sync.Map
	proxy := laminatest.StartLossyProxy(t, laminatest.StartDev(t), func(operation string, header http.Header) bool {
		if header.Get("Idempotency-Key") != "" && !strings.Contains(header.Get("Authorization"), ";idempotency-key;") {
			t.Errorf("%s has an unsigned Idempotency-Key, which a node with credentials refuses", operation)
		}
		_, isRetry := invocationIDs.LoadOrStore(header.Get("Amz-Sdk-Invocation-Id"), true)
		return !isRetry && slices.Contains(writeOperations, operation)
	})
	runCommand(t, directory, laminatest.BuildClientEnvironment(proxy.URL), executable, arguments...)
	if proxy.DroppedCount.Load() == 0 {
		t.Fatal("the client sent no write")
	}
}

func TestJavaScript(t *testing.T) {
	t.Parallel()
	runCommand(t, "javascript", nil, "npm", "ci", "--no-audit", "--no-fund", "--ignore-scripts")
	runWithLostReplies(t, "javascript", "node", "--test", "sdk.test.js")
}

func TestPython(t *testing.T) {
	t.Parallel()
	binaryDirectory, err := filepath.Abs("python/.venv/bin")
	laminatest.RequireNoError(t, err)
	python := filepath.Join(binaryDirectory, "python")
	runCommand(t, "python", nil, "python3", "-m", "venv", ".venv")
	runCommand(t, "python", nil, python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--requirement", "requirements.txt")
	t.Run("SDK", func(t *testing.T) { runWithLostReplies(t, "python", python, "-m", "unittest", "--verbose") })
	t.Run("CLI", func(t *testing.T) { checkReadmeScript(t, binaryDirectory) })
	t.Run("CLIToken", func(t *testing.T) { checkCLIToken(t, binaryDirectory) })
}

func TestJava(t *testing.T) {
	t.Parallel()
	t.Run("SDK", func(t *testing.T) {
		runWithLostReplies(t, "java", "mvn", "--batch-mode", "--quiet", "test", "-Dtest=SdkTest")
	})
	t.Run("KinesisAdapter", func(t *testing.T) {
		environment := laminatest.BuildClientEnvironment(laminatest.StartDev(t, "--shard-max-age", "30s"))
		runCommand(t, "java", environment, "mvn", "--batch-mode", "--quiet", "test", "-Dtest=KinesisAdapterTest")
	})
}

// checkReadmeScript runs the README's first bash block, changing only the port.
func checkReadmeScript(t *testing.T, binaryDirectory string) {
	const readmeEndpoint = "http://127.0.0.1:8000"
	readme, err := os.ReadFile("../../README.md")
	laminatest.RequireNoError(t, err)
	block := regexp.MustCompile("(?s)```bash\n(.*?)```").FindStringSubmatch(strings.ReplaceAll(string(readme), "\r\n", "\n"))
	if block == nil || !strings.Contains(block[1], "AWS_ENDPOINT_URL="+readmeEndpoint) {
		t.Fatalf("the first bash block of README.md must set AWS_ENDPOINT_URL=%s", readmeEndpoint)
	}
	endpoint := laminatest.StartDev(t)
	environment := append(laminatest.BuildClientEnvironment(endpoint), "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	output := runCommand(t, t.TempDir(), environment, "bash", "-euo", "pipefail", "-c", strings.ReplaceAll(block[1], readmeEndpoint, endpoint))

	type item map[string]struct{ S, N string }
	var results []string
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var response struct {
			Item    item
			Items   []item
			Records []struct{ DynamoDB struct{ NewImage item } }
		}
		laminatest.RequireNoError(t, decoder.Decode(&response))
		if response.Item != nil {
			results = append(results, "balance "+response.Item["balance"].N)
		}
		for _, entry := range response.Items {
			results = append(results, "index entry "+entry["payment_id"].S)
		}
		for _, record := range response.Records {
			results = append(results, "record "+record.DynamoDB.NewImage["payment_id"].S)
		}
	}
	laminatest.RequireEqual(t, "output", results, []string{"balance 75", "index entry order-1", "index entry order-1", "record order-1"})
}
