package backup

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// ownAccountPayment changes an account of its own, so that concurrent payments do not wait for each other.
const ownAccountPayment = `{"ClientRequestToken":%[1]q,"TransactItems":[
	{"Update":{"TableName":"accounts","Key":{"id":{"S":%[1]q}},"UpdateExpression":"ADD charge_count :n","ExpressionAttributeValues":{":n":{"N":"1"}}}}]}`

// startAccountsWithSlowCommits delays commits by random times, so that their order is not that of their reads.
func startAccountsWithSlowCommits(t *testing.T) *system {
	s := startStore(t, 1, 0, backup.Options{})
	s.wrapStore = func(store kv.Store) kv.Store {
		return &slowCommitStore{Store: store, random: rand.New(rand.NewPCG(1, 1))}
	}
	s.startAPINode()
	s.createTable("accounts")
	s.setRecovery("accounts", true)
	return s
}

// sendPaymentsAcross returns the tokens of concurrent payments, which were in flight around second.
func (s *system) sendPaymentsAcross(second archive.Second) (tokens []string) {
	var clients sync.WaitGroup
	for index := range 200 {
		token := fmt.Sprint("payment-", index)
		tokens = append(tokens, token)
		clients.Go(func() {
			time.Sleep(time.Until(second.Time()) + time.Duration(index-150)*10*time.Millisecond)
			s.call("TransactWriteItems", ownAccountPayment, token)
		})
	}
	clients.Wait()
	return tokens
}

func (s *system) requireExactRetries(tokens []string) {
	s.t.Helper()
	keptCount := 0
	for _, token := range tokens {
		expectedStatus, expectedText, expectedLookup := http.StatusBadRequest, "which has undone it", "TABLE_REPLACED"
		if s.call("GetItem", `{"TableName":"accounts","Key":{"id":{"S":%q}}}`, token).get("Item.charge_count.N").String() == "1" {
			expectedStatus, expectedText, expectedLookup = http.StatusOK, "", "COMMITTED"
			keptCount++
		}
		if response, _ := s.send("TransactWriteItems", ownAccountPayment, token); response.Status != expectedStatus || !strings.Contains(string(response.Body), expectedText) {
			s.t.Errorf("the retry of %s returned %s, expected status %d and %q", token, response.Body, expectedStatus, expectedText)
		}
		s.requireEqual(s.call("LookupToken", `{"Token":%q}`, token).get("status"), expectedLookup)
	}
	if keptCount == 0 || keptCount == len(tokens) {
		s.t.Errorf("the restore has kept %d of %d payments, expected some", keptCount, len(tokens))
	}
}

func TestRetryOfAPaymentInFlightAtTheRestoredSecondIsExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startAccountsWithSlowCommits(t)
		s.waitForHealth(noProblems)
		second := sleepToNextSecond() + 3
		tokens := s.sendPaymentsAcross(second)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "accounts", second)
		if response, _ := s.send("TransactWriteItems", ownAccountPayment, tokens[0]); strings.Contains(string(response.Body), "TableReplacedException") {
			t.Errorf("the retry of a kept payment returned %s during the restore", response.Body)
		}
		s.waitUntilActive("accounts")
		s.requireExactRetries(tokens)

		// The marks of the first restore also serve a copy of its table.
		arn := s.createBackup()
		s.waitForBackup(arn)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
		s.waitUntilActive("accounts")
		s.requireExactRetries(tokens)
	})
}

func TestRetryOfAPaymentInFlightAtAnOnDemandBackupIsExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, arns := startAccountsWithSlowCommits(t), make(chan document, 1)
		second := sleepToNextSecond() + 3
		time.AfterFunc(time.Until(second.Time())-500*time.Millisecond, func() { arns <- s.createBackup() })
		tokens := s.sendPaymentsAcross(second)
		arn := <-arns
		s.waitForBackup(arn)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
		s.waitUntilActive("accounts")
		s.requireExactRetries(tokens)
	})
}
