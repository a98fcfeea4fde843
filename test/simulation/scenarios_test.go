package simulation

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/token"
	"github.com/beacon-ledger/lamina/test/history"
)

// runScenario runs scenario on one API node with the table "accounts".
func runScenario(t *testing.T, options storetest.Options, config table.Config, scenario func(*testing.T, *system)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, options, 1, config)
		s.requireSuccess("CreateTable", `{"TableName": "accounts", "BillingMode": "PAY_PER_REQUEST",
			"KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
			"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}],
			"StreamSpecification": {"StreamEnabled": true, "StreamViewType": "NEW_IMAGE"}}`)
		scenario(t, s)
	})
}

func (s *system) getTokenBucket() int {
	at, err := s.Admin.GetReadVersion(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	return int(at.StoreTime / token.BucketSpan)
}

func TestRetryReplaysAcrossABucketBoundaryFailoversAndClockJumps(t *testing.T) {
	const retryAge, accountInterval = token.Window - time.Second, 10 * time.Second
	options := storetest.Options{NodeCount: 3, FirstVersion: wire.VersionsIn(token.BucketSpan - retryAge + 2*accountInterval)}
	runScenario(t, options, table.Config{}, func(t *testing.T, s *system) {
		// The debit is declined, and would succeed if it ran again after the credit.
		sendCalls := func(account int) {
			update := `{"ClientRequestToken": "%s-%d", "TransactItems": [{"Update": {"TableName": "accounts", "Key": {"id": {"S": "%[2]d"}},
				"ExpressionAttributeValues": {":amount": {"N": "7"}}, %s}}]}`
			debit, err := s.executeCall("TransactWriteItems", fmt.Sprintf(update, "debit", account,
				`"UpdateExpression": "SET balance = balance - :amount", "ConditionExpression": "balance >= :amount"`))
			s.requireSuccess("TransactWriteItems", fmt.Sprintf(update, "credit", account, `"UpdateExpression": "ADD balance :amount"`))
			stored := s.requireSuccess("GetItem", fmt.Sprintf(`{"TableName": "accounts", "Key": {"id": {"S": "%d"}}}`, account))
			if err != nil || !bytes.Contains(debit.Body, []byte("ConditionalCheckFailed")) || !bytes.Contains(stored, []byte(`"balance":{"N":"7"}`)) {
				t.Fatalf("the debit returned %s, error %v, and the item is %s; expected a decline and a balance of 7", debit.Body, err, stored)
			}
		}
		restartLeader := func() {
			leader := s.FindLeader()
			leader.Crash()
			time.Sleep(time.Second)
			leader.Start()
			s.waitUntilHealthy()
		}
		firstTime, firstBucket := time.Now(), s.getTokenBucket()
		for account := range clockJumps {
			time.Sleep(time.Until(firstTime.Add(time.Duration(account) * accountInterval)))
			sendCalls(account)
		}
		for _, machine := range s.Machines {
			for _, offset := range clockJumps {
				machine.SetClockOffset(offset)
				restartLeader()
				time.Sleep(time.Minute) // includes a pass of token expiry
			}
			machine.SetClockOffset(0)
		}
		for account, offset := range clockJumps {
			retryTime := firstTime.Add(time.Duration(account)*accountInterval + retryAge)
			time.Sleep(time.Until(retryTime) - accountInterval/2)
			restartLeader()
			leader := s.FindLeader()
			leader.SetClockOffset(offset)
			time.Sleep(time.Until(retryTime))
			if s.getTokenBucket() == firstBucket {
				t.Fatal("the retry is in the first call's time bucket; expected the next")
			}
			sendCalls(account)
			leader.SetClockOffset(0)
		}
	})
}

const (
	smallDiskBytes = 32 << 20
	// streamRetention keeps the disks full for more flushes than Pebble may have level-0 sublevels.
	streamRetention = 10 * time.Minute
)

func TestFullDisksRefuseWritesUntilTrimmingFreesThem(t *testing.T) {
	options := storetest.Options{NodeCount: 3, SyncLatency: time.Millisecond, DiskBytes: smallDiskBytes}
	runScenario(t, options, table.Config{StreamRetention: streamRetention}, fillDisksWithStreamRecords)
}

// Storage has chosen its file size for a large disk, so its compactions do not fit.
func TestDiskThatShrinksAfterTheStartRecoversToo(t *testing.T) {
	options := storetest.Options{NodeCount: 1, SyncLatency: time.Millisecond}
	runScenario(t, options, table.Config{StreamRetention: streamRetention}, func(t *testing.T, s *system) {
		s.Machines[0].Disk.SetFreeBytes(smallDiskBytes)
		fillDisksWithStreamRecords(t, s)
	})
}

func fillDisksWithStreamRecords(t *testing.T, s *system) {
	const itemCount, payloadBytes = 10, 8000
	source, payload := rand.NewChaCha8([32]byte{}), make([]byte, payloadBytes)
	acceptedCount := 0
	writeItems := func() (isAccepted bool) {
		requests := make([]string, itemCount)
		for i := range requests {
			_, _ = source.Read(payload) // never fails
			requests[i] = fmt.Sprintf(`{"PutRequest": {"Item": {"id": {"S": "%d"}, "round": {"N": "%d"}, "payload": {"B": "%s"}}}}`,
				i, acceptedCount+1, base64.StdEncoding.EncodeToString(payload))
		}
		body := `{"RequestItems": {"accounts": [` + strings.Join(requests, ",") + `]}}`
		response, err := s.Send(t.Context(), 0, history.Request{Operation: "BatchWriteItem", Body: []byte(body)})
		if response.Status == http.StatusOK {
			acceptedCount++
		} else if !bytes.Contains(response.Body, []byte("ThrottlingException")) {
			t.Fatalf("BatchWriteItem returned %s, error %v; expected success or throttling; %s", response.Body, err, s.describeState())
		}
		return response.Status == http.StatusOK
	}
	expectLastAcceptedItems := func() {
		items := s.requireSuccess("Scan", `{"TableName": "accounts"}`)
		if count := bytes.Count(items, fmt.Appendf(nil, `"round":{"N":"%d"}`, acceptedCount)); count != itemCount {
			t.Fatalf("%d items are from the last accepted write; expected %d", count, itemCount)
		}
	}
	// The streams alone come to exceed the disks, so trimming the commit log does not suffice.
	for acceptedCount*itemCount*payloadBytes < smallDiskBytes {
		s.waitUntil("writes are refused for lack of space", recoveryTimeout, func() bool {
			return !writeItems() && strings.Contains(s.GetStatus().ThrottleReason, "disk space")
		})
		expectLastAcceptedItems()
		s.waitUntil("all writes are admitted", streamRetention+2*recoveryTimeout, func() bool { return s.GetStatus().Admission.ShedPercent == 0 && writeItems() })
	}
	expectLastAcceptedItems()
	s.verifyStoredData()
}
