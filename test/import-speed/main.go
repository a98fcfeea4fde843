// Import-speed loads the same payments into two new tables, through BatchWriteItem and
// through ImportTable, and prints both rates. The nodes must accept any access key, and
// have the directory as their bucket "speed":
//
//	lamina cluster --data-dir data --api-arg=--bucket=speed=$PWD/files
//	go run ./test/import-speed -directory files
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
	hasIndex    = flag.Bool("index", true, "give the tables a global index that projects every attribute")

	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}, Timeout: time.Minute}
)

const maxBatchWrites = 25

func main() {
	flag.Parse()
	if err := compareRates(); err != nil {
		log.Fatal(err)
	}
}

func compareRates() error {
	items, suffix := generateItems(), fmt.Sprint(time.Now().UnixMilli())
	var rates []float64
	for _, method := range []struct {
		name      string
		loadTable func(tableName string, items []string) (time.Duration, error)
	}{{"BatchWriteItem", writeBatches}, {"ImportTable", importFiles}} {
		tableName := method.name + suffix
		elapsed, err := method.loadTable(tableName, items)
		if err == nil {
			err = checkAndDelete(tableName)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", method.name, err)
		}
		rates = append(rates, float64(len(items))/elapsed.Seconds())
		fmt.Printf("%s: %.1f s, %.0f items/s\n", method.name, elapsed.Seconds(), rates[len(rates)-1])
	}
	fmt.Printf("ratio %.2f\n", rates[1]/rates[0])
	return nil
}

// generateItems returns the JSON of payments with a size of about 200 bytes.
func generateItems() []string {
	items := make([]string, *itemCount)
	for i := range items {
		items[i] = fmt.Sprintf(`{"Item":{"id":{"S":"%016x-%d"},"payer":{"S":"payer-%d"},"merchant":{"S":"merchant-%d"},"amount":{"N":"%d.%02d"},`+
			`"currency":{"S":"EUR"},"stage":{"S":"SETTLED"},"created_at":{"N":"%d"},"reference":{"S":"%016x%016x"},"note":{"S":"order of %d articles, paid by card"}}}`,
			rand.Uint64(), i, rand.IntN(1_000_000), rand.IntN(10_000), rand.IntN(500), rand.IntN(100), 1_799_000_000_000+i, rand.Uint64(), rand.Uint64(), rand.IntN(20))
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

func writeBatches(tableName string, items []string) (time.Duration, error) {
	var bodies []string
	for batch := range slices.Chunk(items, maxBatchWrites) {
		bodies = append(bodies, `{"RequestItems":{"`+tableName+`":[{"PutRequest":`+strings.Join(batch, `},{"PutRequest":`)+`}]}}`)
	}
	if err := sendCall("CreateTable", formatTable(tableName), new(any)); err != nil {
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

func writeFiles(path string, items []string) error {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	var writers errgroup.Group
	for i := range *fileCount {
		writers.Go(func() error {
			var content bytes.Buffer
			compressor := gzip.NewWriter(&content)
			_, err := io.WriteString(compressor, strings.Join(items[i*len(items) / *fileCount:(i+1)*len(items) / *fileCount], "\n"))
			return errors.Join(err, compressor.Close(), os.WriteFile(filepath.Join(path, fmt.Sprintf("%d.json.gz", i)), content.Bytes(), 0o644))
		})
	}
	return writers.Wait()
}

func importFiles(tableName string, items []string) (time.Duration, error) {
	path := filepath.Join(*directory, tableName)
	defer os.RemoveAll(path)
	if err := writeFiles(path, items); err != nil {
		return 0, err
	}
	var response struct {
		ImportTableDescription struct{ ImportArn, ImportStatus, FailureMessage string }
	}
	description, start := &response.ImportTableDescription, time.Now()
	err := sendCall("ImportTable", fmt.Sprintf(`{"S3BucketSource":{"S3Bucket":"speed","S3KeyPrefix":"%s/"},"InputFormat":"DYNAMODB_JSON",
		"InputCompressionType":"GZIP","TableCreationParameters":%s}`, tableName, formatTable(tableName)), &response)
	for err == nil && description.ImportStatus == "IN_PROGRESS" {
		time.Sleep(20 * time.Millisecond)
		err = sendCall("DescribeImport", fmt.Sprintf(`{"ImportArn":%q}`, description.ImportArn), &response)
	}
	if err == nil && description.ImportStatus != "COMPLETED" {
		err = fmt.Errorf("%s: %s", description.ImportStatus, description.FailureMessage)
	}
	return time.Since(start), err
}

// checkAndDelete counts the table's items with a parallel Scan.
func checkAndDelete(tableName string) error {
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
	return sendCall("DeleteTable", fmt.Sprintf(`{"TableName":%q}`, tableName), new(any))
}
