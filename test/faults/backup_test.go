package faults

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob/blobtest"
	"github.com/beacon-ledger/lamina/test/history"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const benchmarkDuration = 40 * time.Second

var paymentIDPattern = regexp.MustCompile(`"payment_id":\{"S":"([^"]+)"`)

// observedPayment is a Pay call of the benchmark. Its times bound its commit.
type observedPayment struct {
	body                   []byte
	sentAt, acknowledgedAt time.Time
}

// paymentLog records the Pay calls that pass through its proxies.
type paymentLog struct {
	mu   sync.Mutex
	byID map[string]*observedPayment
}

func (l *paymentLog) startProxy(t *testing.T, n *node) (address string) {
	transport := &http.Transport{MaxIdleConnsPerHost: 1024}
	t.Cleanup(transport.CloseIdleConnections)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: n.clientAddress})
		proxy.Transport, proxy.ModifyResponse = transport, l.observeRequest(request) //nolint:bodyclose // the proxy closes it
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// observeRequest returns the function that observes the response, or nil for other calls than Pay.
func (l *paymentLog) observeRequest(request *http.Request) func(*http.Response) error {
	if !strings.HasSuffix(request.Header.Get("X-Amz-Target"), ".TransactWriteItems") {
		return nil
	}
	body, err := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	match := paymentIDPattern.FindSubmatch(body)
	if err != nil || match == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	payment := l.byID[string(match[1])]
	if payment == nil {
		payment = &observedPayment{body: body, sentAt: time.Now()}
		l.byID[string(match[1])] = payment
	}
	return func(response *http.Response) error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if response.StatusCode == http.StatusOK && payment.acknowledgedAt.IsZero() {
			payment.acknowledgedAt = time.Now()
		}
		return nil
	}
}

// ledgerRow has the attributes of an account or a payment that the checks need.
type ledgerRow struct {
	AccountID  string `dynamodbav:"account_id"`
	Balance    int64  `dynamodbav:"balance"`
	PaymentID  string `dynamodbav:"payment_id"`
	PayerID    string `dynamodbav:"payer_id"`
	MerchantID string `dynamodbav:"merchant_id"`
	Amount     int64  `dynamodbav:"amount"`
}

func (c *cluster) newClient() *dynamodb.Client {
	return dynamodb.New(dynamodb.Options{
		BaseEndpoint: new("http://" + c.apiNodes[0].clientAddress), Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
	})
}

// readLedger returns the payments in a pair of tables, and each account's balance without their effects.
func (c *cluster) readLedger(tablePrefix string) (hasPayment map[string]bool, openingBalances map[string]int64) {
	hasPayment, openingBalances = map[string]bool{}, map[string]int64{}
	for _, suffix := range []string{"-accounts", "-payments"} {
		for pages := dynamodb.NewScanPaginator(c.newClient(), &dynamodb.ScanInput{TableName: new(tablePrefix + suffix)}); pages.HasMorePages(); {
			page, err := pages.NextPage(c.t.Context())
			laminatest.RequireNoError(c.t, err)
			var rows []ledgerRow
			laminatest.RequireNoError(c.t, attributevalue.UnmarshalListOfMaps(page.Items, &rows))
			for _, row := range rows {
				if row.PaymentID == "" {
					openingBalances[row.AccountID] += row.Balance
					continue
				}
				hasPayment[row.PaymentID] = true
				openingBalances[row.PayerID] += row.Amount
				openingBalances[row.MerchantID] -= row.Amount
			}
		}
	}
	return hasPayment, openingBalances
}

// requireLedgerAt checks a pair of tables against the calls that clients made before and after a second.
func (c *cluster) requireLedgerAt(tablePrefix string, second time.Time, payments *paymentLog, expectedBalances map[string]int64) {
	hasPayment, openingBalances := c.readLedger(tablePrefix)
	if !maps.Equal(openingBalances, expectedBalances) {
		c.t.Errorf("%s: the balances of %d accounts do not follow from the %d payments", tablePrefix, len(openingBalances), len(hasPayment))
	}
	var earlierCount, laterCount int
	for id, payment := range payments.byID {
		isEarlier, isLater := !payment.acknowledgedAt.IsZero() && payment.acknowledgedAt.Before(second), payment.sentAt.After(second)
		if (isEarlier && !hasPayment[id]) || (isLater && hasPayment[id]) {
			c.t.Fatalf("%s at %v has payment %s: %v; it was sent at %v and acknowledged at %v", tablePrefix, second, id, hasPayment[id], payment.sentAt, payment.acknowledgedAt)
		}
		if isEarlier {
			earlierCount++
		} else if isLater {
			laterCount++
		}
	}
	c.logEvent("%s has %d payments; %d were acknowledged before %v, and %d were sent later", tablePrefix, len(hasPayment), earlierCount, second, laterCount)
	if earlierCount == 0 || laterCount == 0 {
		c.t.Error("the restored second is not within the load")
	}
}

// runBenchmarkUnderFaults requires that the benchmark's own checks pass.
func (c *cluster) runBenchmarkUnderFaults(payments *paymentLog) {
	var endpoints []string
	for _, n := range c.apiNodes {
		endpoints = append(endpoints, payments.startProxy(c.t, n))
	}
	var output bytes.Buffer
	benchmark := laminatest.NewCommand(c.t, c.getExecutable(), "bench", "--endpoints", strings.Join(endpoints, ","), "--workload", "peak",
		"--accounts", "30000", "--rate", "4000", "--warmup", "2s", "--duration", benchmarkDuration.String(), "--seed", fmt.Sprint(seed))
	benchmark.Stdout, benchmark.Stderr = &output, &output
	laminatest.RequireNoError(c.t, benchmark.Start())
	for _, suffix := range []string{"-accounts", "-payments"} {
		laminatest.WaitUntil(c.t, "point-in-time recovery", func() error {
			return c.callAPI("UpdateContinuousBackups", `{"TableName":"lamina-bench`+suffix+`","PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":true}}`)
		})
	}
	laminatest.WaitUntil(c.t, "payments", func() error {
		payments.mu.Lock()
		defer payments.mu.Unlock()
		if len(payments.byID) < 100 {
			return fmt.Errorf("%d payments were sent", len(payments.byID))
		}
		return nil
	})
	for startTime := time.Now(); time.Since(startTime) < benchmarkDuration-5*time.Second; {
		nodes, faults := c.listNodes(), c.listNodeFaults()
		c.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		fault, targets := faults[c.random.IntN(len(faults))], nodes[:1+c.random.IntN(2)]
		fault.inject(targets...)
		time.Sleep(100 * time.Millisecond << c.random.IntN(6))
		fault.repair(targets...)
		time.Sleep(200 * time.Millisecond << c.random.IntN(4))
	}
	if err := benchmark.Wait(); err != nil {
		c.t.Fatalf("lamina bench: %v\n%s", err, &output)
	}
	c.waitUntilHealthy()
}

func (c *cluster) callAPI(operation, body string) error {
	transport := history.NewHTTPTransport([]string{c.apiNodes[0].clientAddress}, "test", "test", nil)
	defer transport.Close()
	response, err := transport.Send(c.t.Context(), 0, history.Request{Operation: operation, Body: []byte(body)})
	if err == nil && response.Status != http.StatusOK {
		err = fmt.Errorf("%s returned %s", operation, response.Body)
	}
	return err
}

// TestRestoreAfterBenchmarkUnderFaults uses an S3 server if there is one on the PATH, and a directory otherwise.
func TestRestoreAfterBenchmarkUnderFaults(t *testing.T) {
	requireFullSet(t)
	locationURL := t.TempDir()
	if _, err := exec.LookPath("weed"); err == nil {
		locationURL = blobtest.StartS3(t)
	}
	if output, err := exec.Command(laminatest.BuildLamina(t), "backup", "init", "--backup-url", locationURL).CombinedOutput(); err != nil {
		t.Fatalf("lamina backup init: %v: %s", err, output)
	}
	source := startCluster(t, clusterOptions{
		usesProxies: true, hasNoWorkload: true, shardMaxAge: time.Hour,
		storeArguments: []string{shortRebuildDelay, "--max-range-size=4MiB"}, apiArguments: []string{"--backup-url", locationURL},
	})
	// No second before the first snapshot is restorable, and a new S3 server stalls its uploads for up to 15 s.
	laminatest.WaitUntil(t, "the first snapshot", func() error {
		status, err := capture.GetStatus(t.Context(), source.connection)
		if err == nil && len(status.Chains) == 0 {
			err = fmt.Errorf("the status of the backup is %+v", status)
		}
		return err
	})
	payments := &paymentLog{byID: map[string]*observedPayment{}}
	source.runBenchmarkUnderFaults(payments)
	if status, err := capture.GetStatus(t.Context(), source.connection); err != nil || len(status.Chains) != 1 {
		t.Fatalf("the status of the backup is %+v, error %v; expected no gap", status, err)
	}
	_, openingBalances := source.readLedger("lamina-bench")
	payments.mu.Lock()
	defer payments.mu.Unlock()
	sent := slices.SortedFunc(maps.Values(payments.byID), func(a, b *observedPayment) int { return a.sentAt.Compare(b.sentAt) })
	second := sent[len(sent)/4+source.random.IntN(len(sent)/2)].sentAt.Truncate(time.Second)

	for _, suffix := range []string{"-accounts", "-payments"} {
		request := fmt.Sprintf(`{"SourceTableName":"lamina-bench%s","TargetTableName":"restored%[1]s","RestoreDateTime":%d}`, suffix, second.Unix())
		laminatest.RequireNoError(t, source.callAPI("RestoreTableToPointInTime", request))
	}
	source.killNodes(source.apiNodes[0])
	source.startNodes(source.apiNodes[0])
	for _, suffix := range []string{"-accounts", "-payments"} {
		laminatest.WaitUntil(t, "the restored table", func() error { return source.callAPI("Scan", `{"TableName":"restored`+suffix+`","Limit":1}`) })
	}
	source.requireLedgerAt("restored", second, payments, openingBalances)
	source.runAdminCommand("verify")
	source.killNodes(source.listNodes()...)

	selection := []string{"--backup-url", locationURL, "--time", second.Format(time.RFC3339)}
	source.runCommand(append([]string{"backup", "verify"}, selection...)...)
	target := startCluster(t, clusterOptions{storeRoles: slices.Repeat([]string{allRoles}, 3), hasNoWorkload: true, createArguments: append([]string{"restore"}, selection...)})
	target.requireLedgerAt("lamina-bench", second, payments, openingBalances)
	target.runAdminCommand("verify")

	// Without its token, a repeated payment would fail the condition of its Put.
	var retries errgroup.Group
	retries.SetLimit(16)
	for i, payment := range sent {
		if i%10 == 0 && !payment.acknowledgedAt.IsZero() && payment.acknowledgedAt.Before(second) {
			retries.Go(func() error { return target.callAPI("TransactWriteItems", string(payment.body)) })
		}
	}
	laminatest.RequireNoError(t, retries.Wait())
	target.requireLedgerAt("lamina-bench", second, payments, openingBalances)
}
