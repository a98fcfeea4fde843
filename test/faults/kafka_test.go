//go:build kafka

package faults

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/feature/dynamodb/attributevalue"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const accountsTable, paymentsTable string = "lamina-bench-accounts", "lamina-bench-payments"

// ledger is a copy of the benchmark's tables. It fails the test at the first transaction that is
// repeated or out of order, that does not continue its items' last images, or that does not conserve money.
type ledger struct {
	t    *testing.T
	name string

	mutex sync.Mutex
	// values has the balance of each account that has changed, and the status of each payment.
	values           map[string]string
	cursor           string
	transactionCount int
	hasFailed        bool
}

type ledgerImage struct {
	AccountID struct{ S string } `json:"account_id"`
	PaymentID struct{ S string } `json:"payment_id"`
	Status    struct{ S string }
	Balance   struct{ N string }
}

func (l *ledger) applyTransaction(text []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkAndApply(text); err != nil && !l.hasFailed {
		l.hasFailed = true
		l.t.Errorf("%s: %v: %s", l.name, err, text)
	}
}

func (l *ledger) checkAndApply(text []byte) error {
	var transaction struct {
		Cursor  string
		Records []struct {
			DynamoDB struct{ OldImage, NewImage ledgerImage }
		}
	}
	if err := json.Unmarshal(text, &transaction); err != nil {
		return err
	}
	if transaction.Cursor <= l.cursor {
		return fmt.Errorf("the transaction does not follow %s", l.cursor)
	}
	l.cursor, l.transactionCount = transaction.Cursor, l.transactionCount+1
	changeSum := 0
	for _, record := range transaction.Records {
		before, after := record.DynamoDB.OldImage, record.DynamoDB.NewImage
		id := after.AccountID.S + after.PaymentID.S
		value, isKnown := l.values[id]
		if (isKnown || after.PaymentID.S != "") && value != before.Balance.N+before.Status.S {
			return fmt.Errorf("%s had the value %q", id, value)
		}
		l.values[id] = after.Balance.N + after.Status.S
		oldBalance, _ := strconv.Atoi(before.Balance.N) // A payment has none.
		newBalance, _ := strconv.Atoi(after.Balance.N)
		changeSum += newBalance - oldBalance
	}
	if changeSum != 0 {
		return fmt.Errorf("the balances change by %d", changeSum)
	}
	return nil
}

// waitForProgress waits for more transactions than the sink can have had in flight.
func (l *ledger) waitForProgress(feed *process) {
	l.mutex.Lock()
	expected := l.transactionCount + 100
	l.mutex.Unlock()
	laminatest.WaitUntil(l.t, "transactions in "+l.name, func() error {
		feed.requireRunning()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.transactionCount < expected && !l.hasFailed {
			return fmt.Errorf("%d have arrived, expected %d", l.transactionCount, expected)
		}
		return nil
	})
}

// compareWithTables returns an error unless l has every payment's status, and its accounts' balances.
func (l *ledger) compareWithTables(client *dynamodb.Client) error {
	l.mutex.Lock()
	remaining := maps.Clone(l.values)
	l.mutex.Unlock()
	for _, table := range []string{accountsTable, paymentsTable} {
		input := &dynamodb.ScanInput{TableName: &table, ConsistentRead: aws.Bool(true)}
		for pages := dynamodb.NewScanPaginator(client, input); pages.HasMorePages(); {
			page, err := pages.NextPage(l.t.Context())
			if err != nil {
				return err
			}
			var items []struct {
				AccountID       string `dynamodbav:"account_id"`
				PaymentID       string `dynamodbav:"payment_id"`
				Balance, Status string
			}
			laminatest.RequireNoError(l.t, attributevalue.UnmarshalListOfMaps(page.Items, &items))
			for _, item := range items {
				id, expected := item.AccountID+item.PaymentID, item.Balance+item.Status
				if actual, isKnown := remaining[id]; (isKnown || table == paymentsTable) && actual != expected {
					return fmt.Errorf("%s has the value %q, expected %q", id, actual, expected)
				}
				delete(remaining, id)
			}
		}
	}
	if len(remaining) > 0 {
		return fmt.Errorf("the tables lack %d items", len(remaining))
	}
	return nil
}

func (b *kafkaBroker) consumeInto(target *ledger, topic string) {
	consumer := b.newClient(kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.MetadataMinAge(250*time.Millisecond))
	var task sync.WaitGroup
	b.t.Cleanup(task.Wait)
	task.Go(func() {
		for ctx := b.t.Context(); ctx.Err() == nil; {
			for message := range consumer.PollFetches(ctx).RecordsAll() {
				target.applyTransaction(message.Value)
			}
		}
	})
}

// startReceiver starts a webhook that deduplicates only by Idempotency-Key, and fails every tenth response.
func startReceiver(t *testing.T, target *ledger) (url string) {
	var mutex sync.Mutex
	isApplied, requestCount := map[string]bool{}, 0
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var body struct{ Transactions []json.RawMessage }
		if err := json.NewDecoder(request.Body).Decode(&body); err != nil { // The feed was killed.
			response.WriteHeader(http.StatusBadRequest)
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if key := request.Header.Get("Idempotency-Key"); !isApplied[key] {
			isApplied[key] = true
			for _, transaction := range body.Transactions {
				target.applyTransaction(transaction)
			}
		}
		requestCount++
		if requestCount%10 == 0 {
			response.WriteHeader(http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestKafkaAndWebhookGetEachPaymentOnceUnderFaults(t *testing.T) {
	const topic = "payments"
	c := startCluster(t, clusterOptions{hasNoWorkload: true})
	broker := c.startKafkaBroker(topic)
	var endpoints []string
	for _, n := range c.apiNodes {
		endpoints = append(endpoints, n.clientAddress)
	}
	load := c.newProcess("bench", c.getExecutable(), "bench", "--endpoints", strings.Join(endpoints, ","),
		"--workload=peak", "--accounts=2000", "--rate=1500", "--warmup=1s", "--duration=10m")
	load.start()
	laminatest.WaitForLog(t, load.logPath, "(Running)")

	ledgers := []*ledger{
		{t: t, name: "Kafka", values: map[string]string{}}, {t: t, name: "the webhook", values: map[string]string{}},
	}
	broker.consumeInto(ledgers[0], topic)
	sinkArguments := [][]string{
		{"--to", fmt.Sprintf("kafka+tls://%s@%s/%s", kafkaUser, broker.address, topic), "--to-tls-ca", broker.certificatePath},
		{"--to", startReceiver(t, ledgers[1]), "--webhook-name=test"},
	}
	instanceCount := 0
	startFeeds := func() (feeds []*process) {
		for _, arguments := range sinkArguments {
			instanceCount++
			feed := c.newProcess(fmt.Sprint("feed-", instanceCount), append([]string{
				c.getExecutable(), "feed", "--endpoint=http://" + strings.Join(endpoints, ",http://"),
				"--tables", accountsTable + "," + paymentsTable, "--from=oldest", "--wait=5m",
			}, arguments...)...)
			feed.environment = []string{"LAMINA_TO_SECRET=" + kafkaPassword}
			feed.start()
			feeds = append(feeds, feed)
		}
		return feeds
	}
	feeds := startFeeds()
	waitForProgress := func() {
		for index, feed := range feeds {
			ledgers[index].waitForProgress(feed)
		}
	}
	restartFeeds := func(count int) {
		for range count {
			time.Sleep(time.Duration(c.random.IntN(800)) * time.Millisecond)
			for _, feed := range feeds {
				feed.kill()
			}
			feeds = startFeeds()
		}
		waitForProgress()
	}
	waitForProgress()

	for _, victim := range []*node{c.findLeader(), c.chooseAPINode()} {
		c.killNodes(victim)
		restartFeeds(5)
		c.startNodes(victim)
	}
	c.waitUntilHealthy()
	paused := []*node{c.chooseFollower(), c.chooseAPINode()}
	c.pauseNodes(paused...)
	restartFeeds(2)
	c.resumeNodes(paused...)

	c.logEvent("kill the broker")
	broker.kill()
	broker.start()
	waitForProgress()
	restartFeeds(3)

	for _, signal := range []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP} {
		c.logEvent("start second instances beside those that got %q", signal)
		earlier := feeds
		for _, feed := range earlier {
			laminatest.RequireNoError(t, feed.command.Process.Signal(signal))
		}
		feeds = startFeeds()
		waitForProgress()
		for _, feed := range earlier {
			_ = feed.command.Process.Signal(syscall.SIGCONT) // It may have exited.
			laminatest.WaitForLog(t, feed.logPath, "("+follower.ErrFenced.Error()+")")
		}
		waitForProgress()
	}

	load.kill()
	client := dynamodb.New(dynamodb.Options{
		BaseEndpoint: aws.String("http://" + endpoints[0]), Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider("test", "test", ""),
	})
	for _, copied := range ledgers {
		laminatest.WaitUntil(t, "every change in "+copied.name, func() error { return copied.compareWithTables(client) })
		c.logEvent("%s has all %d items", copied.name, len(copied.values))
	}
}
