package backup

import (
	"encoding/xml"
	"flag"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

var (
	logFileCount     = flag.Int("log-files", 100_000, "number of log files that BenchmarkRestore writes")
	rowsPerFile      = flag.Int("rows-per-file", 50, "number of rows in each of them")
	snapshotRowCount = flag.Int("snapshot-rows", 2_500_000, "number of rows in the snapshot before them")
	skipsMerges      = flag.Bool("unmerged", false, "restore them without the merges of a running cluster")
)

// slowBucket serves a directory through the two S3 calls of a restore, each after requestLatency.
type slowBucket struct {
	directory    string
	files        []blob.File
	requestCount atomic.Int64
}

func (s *slowBucket) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	s.requestCount.Add(1)
	time.Sleep(requestLatency)
	query := request.URL.Query()
	if !query.Has("list-type") {
		http.ServeFile(response, request, filepath.Join(s.directory, strings.TrimPrefix(request.URL.Path, "/bucket")))
		return
	}
	type object struct {
		Key  string
		Size int64
	}
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		IsTruncated           bool
		NextContinuationToken string
		Contents              []object
	}
	first := max(query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token"))+"\x00")
	index, _ := slices.BinarySearchFunc(s.files, first, func(file blob.File, name string) int { return strings.Compare(file.Name, name) })
	for _, file := range s.files[index:] {
		page.IsTruncated = len(page.Contents) == listPageSize
		if page.IsTruncated || !strings.HasPrefix(file.Name, query.Get("prefix")) {
			break
		}
		page.Contents, page.NextContinuationToken = append(page.Contents, object{file.Name, file.Size}), file.Name
	}
	_ = xml.NewEncoder(response).Encode(page) // The client reports an incomplete page.
}

// BenchmarkRestore times `lamina restore` from a directory and from a slowBucket with the same files, alternately.
func BenchmarkRestore(b *testing.B) {
	directory, executable := b.TempDir(), filepath.Join(b.TempDir(), "lamina")
	runCommand := func(name string, arguments ...string) time.Duration {
		command, startTime := exec.CommandContext(b.Context(), name, arguments...), time.Now()
		command.Env = laminatest.BuildClientEnvironment("")
		if output, err := command.CombinedOutput(); err != nil {
			b.Fatalf("%v returned %v: %s", command, err, output)
		}
		return time.Since(startTime)
	}
	runCommand("go", "build", "-o", executable, "../../cmd/lamina")
	location, bucket := blob.NewDirectory(vfs.Default, directory), &slowBucket{directory: directory}
	chain, err := writeLongLog(b.Context(), location, *snapshotRowCount, *logFileCount, *rowsPerFile)
	if err == nil && !*skipsMerges {
		err = mergeLongLog(b.Context(), location, chain, 600*logFilesPerSecond)
	}
	if err == nil {
		bucket.files, err = location.List(b.Context(), "")
	}
	if err != nil {
		b.Fatal(err)
	}
	server := httptest.NewServer(bucket)
	defer server.Close()

	var totals [2]time.Duration
	for b.Loop() {
		var durations [2]time.Duration
		for i, url := range []string{directory, "s3://bucket?endpoint=" + server.URL} {
			durations[i] = runCommand(executable, "restore", "--backup-url", url, "--data-dir", b.TempDir())
			totals[i] += durations[i]
		}
		b.Logf("%v from the directory, and %v from the bucket", durations[0], durations[1])
	}
	b.ReportMetric(totals[1].Seconds()/totals[0].Seconds(), "bucket/directory")
	b.ReportMetric(float64(bucket.requestCount.Load())/float64(b.N), "requests/op")
}
