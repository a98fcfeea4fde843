// Import-speed loads the same payments into new tables, through BatchWriteItem, ImportTable
// and RestoreTableFromBackup, and prints each rate. The nodes must accept any access key,
// and have the directory as their bucket "speed":
//
//	lamina cluster --data-dir data --api-arg=--bucket=speed=$PWD/files
//	go run ./test/import-speed -directory files
//
// The items depend only on the flags. So on separate machines, the step "files" can run on
// each API node, and the step "batch" on several clients at once, each with its own -shard.
//
// Request bodies are encoded beforehand and not signed, which is BatchWriteItem's best case.
package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	endpoints   = flag.String("endpoints", "http://127.0.0.1:8000,http://127.0.0.1:8001,http://127.0.0.1:8002", "URLs of the API nodes")
	directory   = flag.String("directory", "files", `directory of the bucket "speed"`)
	itemCount   = flag.Int("items", 2_000_000, "number of items")
	fileCount   = flag.Int("files", 16, "number of gzip files")
	clientCount = flag.Int("clients", 128, "concurrent BatchWriteItem calls")
	steps       = flag.String("steps", "files,batch,import,restore,delete", "what to do, in this order; restore copies the imported table")
	seed        = flag.Uint64("seed", 1, "seed of the items, and part of the tables' names")
	shard       = flag.Int("shard", 0, "index of this process among those that share the step batch")
	shardCount  = flag.Int("shards", 1, "number of those processes")
	hasIndex    = flag.Bool("index", true, "give the tables a global index that projects every attribute")

	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}, Timeout: time.Minute}
)

const (
	maxBatchWrites = 25
	pollInterval   = 200 * time.Millisecond
)

func main() {
	flag.Parse()
	for step := range strings.SplitSeq(*steps, ",") {
		if err := runStep(step); err != nil {
			log.Fatalf("%s: %v", step, err)
		}
	}
}

func getTableName(step string) string { return fmt.Sprint("speed-", step, "-", *seed) }

func runStep(step string) error {
	loads := map[string]func(tableName string) (time.Duration, error){"batch": writeBatches, "import": importFiles, "restore": restoreImportedTable}
	switch {
	case step == "files":
		return writeFiles(filepath.Join(*directory, getTableName("import")))
	case step == "delete":
		err := os.RemoveAll(filepath.Join(*directory, getTableName("import")))
		for load := range loads {
			err = errors.Join(err, ignoreCode(sendCall("DeleteTable", fmt.Sprintf(`{"TableName":%q}`, getTableName(load)), new(any)), "ResourceNotFoundException"))
		}
		return err
	case loads[step] == nil:
		return errors.New("-steps has an unknown step")
	}
	elapsed, err := loads[step](getTableName(step))
	if err != nil {
		return err
	}
	fmt.Printf("%s: %.1f s, %.0f items/s\n", step, elapsed.Seconds(), float64(*itemCount)/elapsed.Seconds())
	if *shardCount > 1 { // The others may not have finished.
		return nil
	}
	return checkItemCount(getTableName(step))
}

func ignoreCode(err error, code string) error {
	if err != nil && strings.Contains(err.Error(), code) {
		return nil
	}
	return err
}

// generateItems returns the JSON of one file's payments, which have a size of about 200 bytes.
func generateItems(file int) (items []string) {
	random := rand.New(rand.NewPCG(*seed, uint64(file)))
	for i := file; i < *itemCount; i += *fileCount {
		items = append(items, fmt.Sprintf(`{"Item":{"id":{"S":"%016x-%d"},"payer":{"S":"payer-%d"},"merchant":{"S":"merchant-%d"},"amount":{"N":"%d.%02d"},`+
			`"currency":{"S":"EUR"},"stage":{"S":"SETTLED"},"created_at":{"N":"%d"},"reference":{"S":"%016x%016x"},"note":{"S":"order of %d articles, paid by card"}}}`,
			random.Uint64(), i, random.IntN(1_000_000), random.IntN(10_000), random.IntN(500), random.IntN(100), 1_799_000_000_000+i, random.Uint64(), random.Uint64(), random.IntN(20)))
	}
	return items
}

func formatTable(tableName string) string {
	definitions, indexes := `{"AttributeName":"id","AttributeType":"S"}`, ""
	if *hasIndex {
		definitions += `,{"AttributeName":"payer","AttributeType":"S"}`
		indexes = `,"GlobalSecondaryIndexes":[{"IndexName":"by_payer","KeySchema":[{"AttributeName":"payer","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}]`
	}
	// The warm throughput spreads the table over the store before its first write.
	return fmt.Sprintf(`{"TableName":%q,"BillingMode":"PAY_PER_REQUEST","WarmThroughput":{"WriteUnitsPerSecond":32000},
		"KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],"AttributeDefinitions":[%s]%s}`, tableName, definitions, indexes)
}

var errRetryable = errors.New("throttled or unavailable")

// sendCall repeats a call on a random node until it gets a final answer.
func sendCall(operation, body string, output any) error {
	urls, invocationID := strings.Split(*endpoints, ","), fmt.Sprint(rand.Uint64())
	for {
		err := sendAttempt(urls[rand.IntN(len(urls))], operation, invocationID, body, output)
		if !errors.Is(err, errRetryable) {
			return err
		}
		time.Sleep(rand.N(50 * time.Millisecond))
	}
}

func sendAttempt(url, operation, invocationID, body string, output any) error {
	request, err := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "AWS4-HMAC-SHA256 Credential=any/20270108/us-east-1/dynamodb/aws4_request, SignedHeaders=host, Signature=0")
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810."+operation)
	request.Header.Set("X-Amz-Date", time.Now().UTC().Format("20060102T150405Z"))
	request.Header.Set("Amz-Sdk-Invocation-Id", invocationID)
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch content, err := io.ReadAll(response.Body); {
	case err != nil:
		return err
	case response.Header.Get("X-Amz-Retry-After") != "":
		return errRetryable
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s", operation, content)
	default:
		return json.Unmarshal(content, output)
	}
}

func writeBatches(tableName string) (time.Duration, error) {
	var bodies []string
	for file := *shard; file < *fileCount; file += *shardCount {
		for batch := range slices.Chunk(generateItems(file), maxBatchWrites) {
			bodies = append(bodies, `{"RequestItems":{"`+tableName+`":[{"PutRequest":`+strings.Join(batch, `},{"PutRequest":`)+`}]}}`)
		}
	}
	if err := ignoreCode(sendCall("CreateTable", formatTable(tableName), new(any)), "ResourceInUseException"); err != nil {
		return 0, err
	}
	start := time.Now()
	var clients errgroup.Group
	clients.SetLimit(*clientCount)
	for _, body := range bodies {
		clients.Go(func() error { return sendCall("BatchWriteItem", body, new(struct{})) })
	}
	err := clients.Wait()
	return time.Since(start), err
}

func writeFiles(path string) error {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range *fileCount {
		writers.Go(func() error {
			var content bytes.Buffer
			compressor := gzip.NewWriter(&content)
			_, err := io.WriteString(compressor, strings.Join(generateItems(i), "\n"))
			return errors.Join(err, compressor.Close(), os.WriteFile(filepath.Join(path, fmt.Sprintf("%d.json.gz", i)), content.Bytes(), 0o644))
		})
	}
	return writers.Wait()
}

func importFiles(tableName string) (time.Duration, error) {
	var response struct {
		ImportTableDescription struct{ ImportArn, ImportStatus, FailureMessage string }
	}
	description, start := &response.ImportTableDescription, time.Now()
	err := sendCall("ImportTable", fmt.Sprintf(`{"S3BucketSource":{"S3Bucket":"speed","S3KeyPrefix":"%s/"},"InputFormat":"DYNAMODB_JSON",
		"InputCompressionType":"GZIP","TableCreationParameters":%s}`, tableName, formatTable(tableName)), &response)
	for err == nil && description.ImportStatus == "IN_PROGRESS" {
		time.Sleep(pollInterval)
		err = sendCall("DescribeImport", fmt.Sprintf(`{"ImportArn":%q}`, description.ImportArn), &response)
	}
	if err == nil && description.ImportStatus != "COMPLETED" {
		err = fmt.Errorf("%s: %s", description.ImportStatus, description.FailureMessage)
	}
	return time.Since(start), err
}

// restoreImportedTable times only the restore, not the backup that it makes first.
func restoreImportedTable(tableName string) (time.Duration, error) {
	var backup struct {
		BackupDescription struct {
			BackupDetails struct{ BackupArn, BackupStatus string }
		}
	}
	details := &backup.BackupDescription.BackupDetails
	err := sendCall("CreateBackup", fmt.Sprintf(`{"TableName":%q,"BackupName":"speed"}`, getTableName("import")), &backup.BackupDescription)
	backupBody := fmt.Sprintf(`{"BackupArn":%q}`, details.BackupArn)
	for err == nil && details.BackupStatus == "CREATING" {
		time.Sleep(pollInterval)
		err = sendCall("DescribeBackup", backupBody, &backup)
	}
	if err != nil {
		return 0, err
	}
	var response struct{ Table struct{ TableStatus string } }
	start := time.Now()
	err = sendCall("RestoreTableFromBackup", fmt.Sprintf(`{"BackupArn":%q,"TargetTableName":%q}`, details.BackupArn, tableName), new(any))
	for err == nil && response.Table.TableStatus != "ACTIVE" {
		time.Sleep(pollInterval)
		err = sendCall("DescribeTable", fmt.Sprintf(`{"TableName":%q}`, tableName), &response)
	}
	elapsed := time.Since(start)
	return elapsed, errors.Join(err, sendCall("DeleteBackup", backupBody, new(any)))
}

// checkItemCount counts the table's items with a parallel Scan.
func checkItemCount(tableName string) error {
	const segmentCount = 16
	var count atomic.Int64
	var scans errgroup.Group
	for segment := range segmentCount {
		scans.Go(func() error {
			for cursor := json.RawMessage("null"); cursor != nil; {
				var page struct {
					Count            int64
					LastEvaluatedKey json.RawMessage
				}
				body := fmt.Sprintf(`{"TableName":%q,"Select":"COUNT","Segment":%d,"TotalSegments":%d,"ExclusiveStartKey":%s}`, tableName, segment, segmentCount, cursor)
				if err := sendCall("Scan", body, &page); err != nil {
					return err
				}
				count.Add(page.Count)
				cursor = page.LastEvaluatedKey
			}
			return nil
		})
	}
	if err := scans.Wait(); err != nil {
		return err
	}
	if count.Load() != int64(*itemCount) {
		return fmt.Errorf("the table has %d items, expected %d", count.Load(), *itemCount)
	}
	return nil
}
