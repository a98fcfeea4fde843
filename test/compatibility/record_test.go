package compatibility

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

var recordedRelease = flag.String("record", "", "write this build's data sets to testdata/`RELEASE`")

// storeAge makes any change of a token bucket's span move the keys of the recorded tokens.
const storeAge = 24 * time.Hour

func TestMain(m *testing.M) { laminatest.RunTestsInShards(m) }

func skipUnlessRecording(t *testing.T) {
	if *recordedRelease == "" {
		t.Skip("runs only with -record, once for each release")
	}
}

// createRecording refuses to replace a file, because a release's data never changes.
func createRecording(t *testing.T, name string, content []byte) {
	directory := filepath.Join("testdata", *recordedRelease)
	laminatest.RequireNoError(t, os.MkdirAll(directory, 0o755))
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	laminatest.RequireNoError(t, err)
	_, err = file.Write(content)
	laminatest.RequireNoError(t, err)
	laminatest.RequireNoError(t, file.Close())
}

// saveTranscript writes one call on each line.
func saveTranscript(t *testing.T, name string, recorded transcript) {
	encoded, err := json.Marshal(recorded)
	laminatest.RequireNoError(t, err)
	createRecording(t, name, append(bytes.ReplaceAll(encoded, []byte(`{"operation"`), []byte("\n"+`{"operation"`)), '\n'))
}

// agedStore adds storeAge to the store time.
type agedStore struct{ *store.Connection }

func (s agedStore) GetReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	at, err := s.Connection.GetReadVersion(ctx)
	at.StoreTime += storeAge
	return at, err
}

func (s agedStore) GetRecentReadVersion(ctx context.Context) (kv.ReadVersion, error) {
	at, err := s.Connection.GetRecentReadVersion(ctx)
	at.StoreTime += storeAge
	return at, err
}

// startBackgroundWork runs service until stop is called or the test ends.
func startBackgroundWork(t *testing.T, service *table.Service) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { service.Run(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func TestRecordRows(t *testing.T) {
	skipUnlessRecording(t)
	synctest.Test(t, func(t *testing.T) {
		backend := agedStore{storetest.Start(t, storetest.Options{NodeCount: 3, SyncLatency: time.Millisecond}).Connect("api", "")}
		// Short settings leave trim markers and closed shards.
		service := table.NewService(table.Config{Store: backend, StreamRetention: 20 * time.Second, ShardMaxAge: 12 * time.Second})
		s := &scenario{client: newHandlerClient(t, service)}
		stop := startBackgroundWork(t, service)
		s.createTables()
		s.writeHotIndexValue(4 * time.Second)
		time.Sleep(22 * time.Second)
		s.addEarlyRecords()
		stop()

		service = table.NewService(table.Config{Store: backend, PeerAddress: "api:7100"})
		s.client = newHandlerClient(t, service)
		startBackgroundWork(t, service)
		time.Sleep(time.Minute) // The statistics are measured.
		s.writeLastPart()
		s.startBackfill()

		// The snapshot has finished, leased and waiting jobs.
		var at kv.ReadVersion
		var rows string
		for jobCount := 0; jobCount == 0 || jobCount > 14; time.Sleep(time.Millisecond) {
			var err error
			at, err = backend.GetReadVersion(t.Context())
			laminatest.RequireNoError(t, err)
			rows = formatRows(readAllRows(t, backend, at.Version))
			jobCount = strings.Count(rows, fmt.Sprintf("\n02%x", 'j'))
		}
		saveRows(t, "rows.txt.gz", rows)
		s.Version, s.StoreTime, s.WallTime = uint64(at.Version), at.StoreTime, time.Now().UTC()
		saveTranscript(t, "rows.json", s.transcript)
	})
}

func formatRows(rows []kv.Row) string {
	var text strings.Builder
	for _, row := range rows {
		fmt.Fprintf(&text, "%x %x\n", row.Key, row.Value)
	}
	return text.String()
}

func saveRows(t *testing.T, name, rows string) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(rows))
	laminatest.RequireNoError(t, err)
	laminatest.RequireNoError(t, writer.Close())
	createRecording(t, name, compressed.Bytes())
}

// addEarlyRecords writes to shards that then roll over, and lets an item expire.
func (s *scenario) addEarlyRecords() {
	s.recordSuccess("UpdateItem", `{%s}`, formatAdd("merchant", 1))
	s.writeSession("expired", 2*time.Second)
	time.Sleep(13 * time.Second)
}

func readAllRows(t *testing.T, backend kv.Store, version kv.Version) (rows []kv.Row) {
	for begin := []byte{0}; ; {
		results, err := backend.GetRanges(t.Context(), version, []kv.RangeRead{{Range: kv.Range{Begin: begin, End: kv.MaxKey}}})
		laminatest.RequireNoError(t, err)
		rows = append(rows, results[0].Rows...)
		if !results[0].More {
			return rows
		}
		begin = append(bytes.Clone(rows[len(rows)-1].Key), 0)
	}
}

// The recorded cluster's nodes. Their directories hold these addresses.
var storeAddresses = []string{"127.0.0.11:7000", "127.0.0.12:7000", "127.0.0.13:7000"}

func getStoreName(index int) string { return fmt.Sprint("store-", index) }

// Both clusters use storeAddresses, so one test records them in turn.
func TestRecordClusters(t *testing.T) {
	skipUnlessRecording(t)
	recordKilledCluster(t, "cluster", noRegions, func(s *scenario) {
		s.createTables()
		s.writeHotIndexValue(4 * time.Second)
		s.addEarlyRecords() // Storage flushes meanwhile.
		s.writeLastPart()
		s.startBackfill()
	})
	recordKilledCluster(t, "ledger", ledgerRegions, (*scenario).writeLedger)
}

// nodeRegions has the region of each node in storeAddresses.
type nodeRegions [3]string

var noRegions nodeRegions

func recordKilledCluster(t *testing.T, dataSet string, regions nodeRegions, writeData func(s *scenario)) {
	const endpoint = "127.0.0.10:8000"
	executable, directory := laminatest.BuildLamina(t), t.TempDir()
	certificates := "--certs-dir=" + filepath.Join(t.TempDir(), "certs")
	join := "--join=" + strings.Join(storeAddresses, ",")
	var processes []*exec.Cmd
	startNode := func(arguments ...string) {
		processes = append(processes, laminatest.NewCommand(t, executable, append(arguments, certificates, join)...))
		laminatest.StartCommand(t, processes[len(processes)-1])
	}
	laminatest.RequireNoError(t, laminatest.NewCommand(t, executable, "certs", "create", certificates).Run())
	for index, address := range storeAddresses {
		name := getStoreName(index)
		startNode("store", "--name="+name, "--region="+regions[index], "--zone="+storetest.GetZone(index), "--listen="+address, "--cache-size=64MiB", "--data-dir="+filepath.Join(directory, name))
	}
	laminatest.RequireNoError(t, laminatest.NewCommand(t, executable, "init", certificates, join).Run())
	startNode("api", "--region="+regions[0], "--listen="+endpoint, "--peer-listen=127.0.0.10:7100")
	time.Sleep(5 * time.Second)

	s := &scenario{client: newHTTPClient(t, endpoint)}
	writeData(s)
	for _, process := range processes {
		laminatest.RequireNoError(t, process.Process.Kill())
	}
	s.WallTime = time.Now().UTC()
	time.Sleep(time.Second)

	saveDirectory(t, dataSet+".tar.gz", directory)
	saveTranscript(t, dataSet+".json", s.transcript)
}

func saveDirectory(t *testing.T, name, directory string) {
	archive, err := exec.Command("tar", "--create", "--gzip", "--owner=0", "--group=0", "--numeric-owner", "--directory", directory, ".").Output()
	laminatest.RequireNoError(t, err)
	createRecording(t, name, archive)
}

// newHTTPClient returns a client of a node that has no credentials file, and so checks no signature.
func newHTTPClient(t *testing.T, address string) client {
	return client{t, func(request call, body []byte) (int, []byte) {
		message, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, bytes.NewReader(body))
		laminatest.RequireNoError(t, err)
		now := time.Now().UTC()
		message.Header.Set("X-Amz-Date", now.Format("20060102T150405Z"))
		message.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s/%s/dynamodb/aws4_request, SignedHeaders=host, Signature=%064d",
			accessKeyID, now.Format("20060102"), region, 0))
		message.Header.Set("X-Amz-Target", "DynamoDB_20120810."+request.Operation)
		message.Header.Set("Idempotency-Key", request.IdempotencyKey)
		message.Header.Set("Amz-Sdk-Invocation-Id", request.InvocationID)
		response, err := http.DefaultClient.Do(message)
		laminatest.RequireNoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		laminatest.RequireNoError(t, err)
		return response.StatusCode, content
	}}
}
