package protocol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/jobs"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/verify"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// slowLocation is a bucket whose reads can be delayed or refused.
type slowLocation struct {
	blob.Location
	readDelay time.Duration
	isDown    atomic.Bool
}

type delayedReader struct {
	io.ReadCloser
	delay time.Duration
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	return r.ReadCloser.Read(buffer)
}

func (l *slowLocation) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if l.isDown.Load() {
		return nil, errors.New("connection refused")
	}
	reader, err := l.Location.Open(ctx, name, offset, length)
	return delayedReader{reader, l.readDelay}, err
}

// importFixture is a fixture with the bucket "files". Imports progress only while a node runs.
type importFixture struct {
	*fixture
	store  kv.Store
	bucket *slowLocation
}

func newImportFixture(t *testing.T, store kv.Store) *importFixture {
	f := &importFixture{newFixture(t, store), store, &slowLocation{Location: blob.NewDirectory(vfs.NewMem(), "/files")}}
	f.handler = NewHandler(f.newService(store))
	return f
}

func (f *importFixture) newService(store kv.Store) *table.Service {
	return table.NewService(table.Config{Store: store, Buckets: blob.Buckets{"files": f.bucket}})
}

// startNode runs the background work of a new node until stop is called or the test ends.
func (f *importFixture) startNode(store kv.Store) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		f.newService(store).Run(ctx)
	}()
	stop = func() {
		cancel()
		<-stopped
	}
	f.t.Cleanup(stop)
	return stop
}

func (f *importFixture) writeFile(name, content string) {
	if err := f.bucket.Write(f.t.Context(), name, []byte(content)); err != nil {
		f.t.Fatal(err)
	}
}

func formatImport(tableName, prefix string) string {
	return `{"S3BucketSource":{"S3Bucket":"files","S3KeyPrefix":"` + prefix + `"},"InputFormat":"CSV","TableCreationParameters":{"TableName":"` + tableName + `",
		"BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
		"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"amount","AttributeType":"N"}],
		"GlobalSecondaryIndexes":[{"IndexName":"by-amount","KeySchema":[{"AttributeName":"amount","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}]}}`
}

// startImport returns the body of DescribeImport.
func (f *importFixture) startImport(body string) string {
	return fmt.Sprintf(`{"ImportArn":%q}`, f.requireSuccess("ImportTable", body, "ImportTableDescription", "ImportArn"))
}

// waitForImport returns the first description that isReached accepts, or else the final one.
func (f *importFixture) waitForImport(describeBody string, isReached func(description map[string]any) bool) map[string]any {
	for deadline := time.Now().Add(10 * time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		description := f.requireSuccess("DescribeImport", describeBody, "ImportTableDescription").(map[string]any)
		if description["ImportStatus"] != "IN_PROGRESS" || (isReached != nil && isReached(description)) {
			return description
		}
	}
	f.t.Fatal("the import did not progress")
	return nil
}

// requireCompleted also checks the table "ledger" against its index and chunks.
func (f *importFixture) requireCompleted(describeBody string, recordCount, itemCount int) {
	f.t.Helper()
	description := f.waitForImport(describeBody, nil)
	if description["ImportStatus"] != "COMPLETED" || description["ProcessedItemCount"] != float64(recordCount) ||
		description["ImportedItemCount"] != float64(itemCount) || description["FailureMessage"] != nil {
		f.t.Fatalf("the import is %v, expected %d items from %d records", description, itemCount, recordCount)
	}
	walker := walk.Walker{Store: f.store, Catalog: catalog.NewCache(f.store)}
	tables, err := f.handler.service.FindTables(f.t.Context(), []string{"ledger"}, true)
	if err != nil {
		f.t.Fatal(err)
	}
	report, err := verify.CheckTable(f.t.Context(), walker, tables[0], record.DefaultChunkSize)
	if err != nil || report.ProblemCount > 0 || report.ItemCount != itemCount || report.EntryCount != itemCount {
		f.t.Errorf("the table's check gave %+v, error %v", report, err)
	}
}

func (f *importFixture) requireFailed(describeBody, code, message string) {
	f.t.Helper()
	description := f.waitForImport(describeBody, nil)
	if description["ImportStatus"] != "FAILED" || description["FailureCode"] != code || !strings.Contains(description["FailureMessage"].(string), message) {
		f.t.Fatalf("the import is %v, expected the failure %s with %q", description, code, message)
	}
	f.checkError("DescribeTable", `{"TableName":"ledger"}`, "ResourceNotFoundException", "")
}

const ledgerHeader = "id,amount,note\n"

// formatLedger returns a CSV file with the ids prefix+"0", prefix+"1" and so on.
func formatLedger(prefix string, rowCount int) string {
	return ledgerHeader + joinFormatted(prefix+"%d,%d,"+strings.Repeat("n", 1000), "\n", rowCount) + "\n"
}

var largeRow = "large,1," + strings.Repeat("n", 300_000) + "\n"

func TestImportFillsTableAndIndex(t *testing.T) {
	f := newImportFixture(t, teststore.Open(t))
	f.writeFile("in/1.csv", formatLedger("a", 500)+largeRow)
	f.writeFile("in/2.csv", formatLedger("b", 3))
	f.writeFile("in/3.csv", ledgerHeader)
	body := `{"ClientToken":"first",` + formatImport("ledger", "in/")[1:]
	describeBody := f.startImport(body)
	if status := f.requireSuccess("DescribeTable", `{"TableName":"ledger"}`, "Table", "TableStatus"); status != "CREATING" || f.startImport(body) != describeBody {
		t.Errorf("the table is %v, or the repeated call started another import", status)
	}
	f.checkError("Scan", `{"TableName":"ledger"}`, "ResourceNotFoundException", "")
	f.checkError("ImportTable", formatImport("ledger", "in/"), "ResourceInUseException", "already exists")

	f.startNode(f.store)
	f.requireCompleted(describeBody, 504, 504)
	f.checkRows(`SELECT id FROM ledger."by-amount" WHERE amount = 2`, `{"id":{"S":"a2"}},{"id":{"S":"b2"}}`)
}

func TestImportAcceptsOnlyEqualDuplicates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewModel())
		f.startNode(f.store)
		f.writeFile("other.csv", ledgerHeader+"a,1,x\nb,2,x\n\na,3,x\n")
		f.requireFailed(f.startImport(formatImport("ledger", "other")), "ItemValidationError", "other.csv, line 2: another record has the same key")
		f.writeFile("large.csv", ledgerHeader+largeRow+strings.Replace(largeRow, "n\n", "m\n", 1))
		f.requireFailed(f.startImport(formatImport("ledger", "large")), "ItemValidationError", "another record has the same key")

		f.writeFile("equal/1.csv", formatLedger("a", 300)+largeRow)
		f.writeFile("equal/2.csv", formatLedger("a", 400)+largeRow)
		f.requireCompleted(f.startImport(formatImport("ledger", "equal/")), 702, 401)
	})
}

func TestFailedOrCancelledImportLeavesNoTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		f := newImportFixture(t, model)
		f.startNode(model)
		f.bucket.readDelay = 300 * time.Millisecond
		f.writeFile("bad.csv", formatLedger("a", 900)+"b,many,x\n")
		f.requireFailed(f.startImport(formatImport("ledger", "bad")), "ItemValidationError", "bad.csv, line 902")
		f.requireFailed(f.startImport(formatImport("ledger", "absent")), "InvalidSourceError", "has no file")

		f.writeFile("good.csv", formatLedger("a", 900))
		describeBody := f.startImport(formatImport("ledger", "good"))
		f.waitForImport(describeBody, func(description map[string]any) bool { return description["ProcessedItemCount"] != 0.0 })
		f.requireSuccess("DeleteTable", `{"TableName":"ledger"}`)
		if status := f.waitForImport(describeBody, nil)["ImportStatus"]; status != "CANCELLED" {
			t.Errorf("after DeleteTable the import is %v", status)
		}
		for _, classPrefix := range [][]byte{keys.ItemPrefix(1)[:1], keys.IndexPrefix(1)[:1], keys.ImportJobPrefix("")} {
			if rows := model.ListRows(kv.PrefixRange(classPrefix)); len(rows) > 0 {
				t.Errorf("%d rows remain under %x", len(rows), classPrefix)
			}
		}
	})
}

func (f *importFixture) listJobStates() (states []string) {
	err := kv.RunTransaction(f.t.Context(), f.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		encoded, err := jobs.List[json.RawMessage](f.t.Context(), transaction, keys.ImportJobPrefix(""))
		for _, state := range encoded {
			states = append(states, string(state))
		}
		return err
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return states
}

// Each node crashes as soon as it has saved progress, and a fifth of all commits fail. For every
// second node that means progress in each job, since five crashes in one step rightly fail an import.
func TestImportResumesAfterCrashes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := kvtest.NewModel()
		f := newImportFixture(t, model)
		f.bucket.readDelay = 200 * time.Millisecond
		f.writeFile("in/1.csv", formatLedger("a", 2000)+largeRow)
		f.writeFile("in/2.csv", formatLedger("b", 1000))
		describeBody := f.startImport(formatImport("ledger", "in/"))
		var commitCount atomic.Uint64
		faults := []kvtest.Fault{kvtest.UnknownCommitted, kvtest.UnknownNotCommitted, kvtest.UnknownDelayed, kvtest.Overloaded, kvtest.Unavailable}
		var crashedStores []*kvtest.FaultStore
		for description := map[string]any{"ProcessedItemCount": 0.0}; description["ImportStatus"] != "COMPLETED" && len(crashedStores) < 100; {
			store := kvtest.NewFaultStore(model)
			store.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
				if draw := rand.New(rand.NewPCG(2027, commitCount.Add(1))).IntN(5 * len(faults)); draw < len(faults) {
					return faults[draw]
				}
				return kvtest.NoFault
			})
			var awaitedStates []string
			if len(crashedStores)%2 == 1 {
				awaitedStates = f.listJobStates()
			}
			stop, savedCount := f.startNode(store), description["ProcessedItemCount"]
			description = f.waitForImport(describeBody, func(current map[string]any) bool {
				isAwaited := func(state string) bool { return slices.Contains(awaitedStates, state) }
				return current["ProcessedItemCount"] != savedCount && !slices.ContainsFunc(f.listJobStates(), isAwaited)
			})
			store.SetError(kv.ErrUnavailable) // So it cannot release its leases.
			stop()
			store.CommitDelayed(t.Context())
			crashedStores = append(crashedStores, store)
		}
		if len(crashedStores) < 3 {
			t.Errorf("the import took only %d nodes", len(crashedStores))
		}
		f.requireCompleted(describeBody, 3001, 3001)
	})
}

func TestImportOutlastsOnlyAShortOutageOfItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewModel())
		f.startNode(f.store)
		f.writeFile("in.csv", formatLedger("a", 3))
		f.bucket.isDown.Store(true)
		f.requireFailed(f.startImport(formatImport("ledger", "in")), "SourceUnavailable", "connection refused")

		describeBody := f.startImport(formatImport("ledger", "in"))
		time.Sleep(time.Minute)
		if message := f.requireSuccess("DescribeImport", describeBody, "ImportTableDescription", "FailureMessage"); message != "connection refused" {
			t.Errorf("during the outage FailureMessage is %v", message)
		}
		f.bucket.isDown.Store(false)
		f.requireCompleted(describeBody, 3, 3)
	})
}

func TestImportReachesOnlyWhatTheCallerMay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewModel())
		f.startNode(f.store)
		f.checkError("ImportTable", strings.Replace(formatImport("ledger", ""), `"files"`, `"/etc"`, 1), validation, "is not configured")
		f.checkError("ImportTable", formatImport("ledger", "../"), validation, "Invalid S3KeyPrefix")
		f.checkError("ImportTable", strings.Replace(formatImport("ledger", ""), "CSV", "ION", 1), validation, "ION is not supported")
		for right, rights := range map[string]*auth.Rights{"admin": {Write: []string{"*"}}, "write": {Admin: []string{"*"}, Read: []string{"*"}}} {
			f.caller.Rights = rights
			f.checkError("ImportTable", formatImport("ledger", ""), "AccessDeniedException", "lacks the "+right+" right")
		}

		f.writeFile("export/data/1", formatLedger("a", 1))
		f.writeFile("export/manifest-files.json", `{"dataFileS3Key":"data/1","itemCount":1}`)
		f.writeFile("export/manifest-summary.json", `{"tableArn":"`+accountsARN+`","itemCount":1}`)
		f.caller.Rights = &auth.Rights{Admin: []string{"ledger"}, Write: []string{"ledger"}}
		failed := f.startImport(formatImport("ledger", "export/data/1"))
		f.requireFailed(failed, "AccessDenied", "export of table accounts")
		f.caller.Rights.Read = []string{"acc*"}
		time.Sleep(time.Millisecond) // imports of one millisecond are listed in random order
		completed := f.startImport(formatImport("ledger", "export/"))
		f.requireCompleted(completed, 1, 1)

		first := f.requireSuccess("ListImports", `{"PageSize":1}`).(map[string]any)
		second := f.requireSuccess("ListImports", fmt.Sprintf(`{"NextToken":%q}`, first["NextToken"]), "ImportSummaryList", 0, "ImportArn")
		if !strings.Contains(completed, first["NextToken"].(string)) || !strings.Contains(failed, second.(string)) {
			t.Errorf("ListImports gave %v, then %v", first, second)
		}
		f.checkResult("ListImports", `{"TableArn":"`+accountsARN+`"}`, `{"ImportSummaryList":[]}`)
		f.caller.Rights = &auth.Rights{Read: []string{"accounts"}}
		f.checkResult("ListImports", `{}`, `{"ImportSummaryList":[]}`)
		f.checkError("DescribeImport", completed, "AccessDeniedException", "ledger")
		f.checkError("DescribeImport", strings.Replace(completed, "ledger", "accounts", 1), "ImportNotFoundException", "")
	})
}

func TestImportOfFilesThatNoTableRightCoversNeedsReadOnEveryTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewModel())
		f.startNode(f.store)
		f.writeFile("plain/1", formatLedger("a", 1))
		f.writeFile("foreign/data/1", formatLedger("a", 1))
		f.writeFile("foreign/manifest-files.json", `{"dataFileS3Key":"data/1","itemCount":1}`)
		f.writeFile("foreign/manifest-summary.json", `{"tableArn":"arn:aws:dynamodb:eu-west-1:123456789012:table/foreign","itemCount":1}`)
		for _, name := range []string{"plain", "foreign"} {
			f.caller.Rights = &auth.Rights{Admin: []string{"*"}, Write: []string{"ledger"}, Read: []string{"?", name}}
			f.requireFailed(f.startImport(formatImport("ledger", name+"/")), "AccessDenied", "read right on every table")
			f.caller.Rights.Read = []string{"*"}
			f.requireCompleted(f.startImport(formatImport("ledger", name+"/")), 1, 1)
			f.requireSuccess("DeleteTable", `{"TableName":"ledger"}`)
		}
	})
}

func TestDeleteTableStopsAnImportThatFindsNoRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewModel())
		f.startNode(f.store)
		f.bucket.readDelay = time.Second
		f.writeFile("blank", strings.Repeat("\n", 4<<20))
		describeBody := f.startImport(strings.Replace(formatImport("ledger", ""), "CSV", "DYNAMODB_JSON", 1))
		time.Sleep(5 * time.Second)
		f.requireSuccess("DeleteTable", `{"TableName":"ledger"}`)
		time.Sleep(5 * time.Second)
		if status := f.requireSuccess("DescribeImport", describeBody, "ImportTableDescription", "ImportStatus"); status != "CANCELLED" {
			t.Errorf("5 s after DeleteTable the import is %v", status)
		}
	})
}

func TestImportTakesALocalIndexAmongTheGlobalOnes(t *testing.T) {
	f := newImportFixture(t, kvtest.NewModel())
	const hashKey = `{"AttributeName":"id","KeyType":"HASH"}`
	f.startImport(strings.NewReplacer(
		hashKey, hashKey+`,{"AttributeName":"note","KeyType":"RANGE"}`,
		`"AttributeDefinitions":[`, `"AttributeDefinitions":[{"AttributeName":"note","AttributeType":"S"},`,
		`{"AttributeName":"amount","KeyType":"HASH"}`, hashKey+`,{"AttributeName":"amount","KeyType":"RANGE"}`,
		"by-amount", "local:by-amount").Replace(formatImport("ledger", "")))
	description := f.requireSuccess("DescribeTable", `{"TableName":"ledger"}`, "Table").(map[string]any)
	if !strings.Contains(fmt.Sprint(description["LocalSecondaryIndexes"]), "IndexName:by-amount") || description["GlobalSecondaryIndexes"] != nil {
		t.Errorf("the table is %v, expected only the local index by-amount", description)
	}
}

// So are an import of release 0.2.0, and one in a restored cluster.
func TestImportWithoutItsSortedRunsIsStartedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newImportFixture(t, kvtest.NewCapableModel())
		f.bucket.readDelay = 200 * time.Millisecond
		f.writeFile("in.csv", formatLedger("a", 1000)+largeRow)
		describeBody, stop := f.startImport(formatImport("ledger", "")), f.startNode(f.store)
		f.waitForImport(describeBody, func(description map[string]any) bool { return description["ProcessedItemCount"] != 0.0 })
		stop()
		err := kv.RunTransaction(t.Context(), f.store, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			ledger, err := catalog.Read(t.Context(), transaction, "ledger")
			if err == nil {
				bulk.ClearSort(transaction, ledger.ID)
				transaction.Write(kv.Set(keys.Chunk(keys.ItemChunkPrefix(ledger.ID, nil), 1), []byte("a chunk with a random id")))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		f.startNode(f.store)
		f.requireCompleted(describeBody, 1001, 1001)
	})
}
