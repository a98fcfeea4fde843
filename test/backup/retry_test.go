package backup

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/control"
)

// ledgerPayment debits an account, and adds an entry whose id is the token.
const ledgerPayment = `{"ClientRequestToken":%[1]q,"TransactItems":[{"Put":{"TableName":"entries","Item":{"id":{"S":%[1]q}}}},
	{"Update":{"TableName":"accounts","Key":{"id":{"S":"item-0"}},"UpdateExpression":"ADD balance :n","ExpressionAttributeValues":{":n":{"N":"-1"}}}}]}`

var ledgerTables = []string{"accounts", "entries"}

func startLedger(t *testing.T) *system {
	s := startSystem(t, backup.Options{IsOnDemand: true})
	for _, name := range ledgerTables {
		s.createTable(name)
		s.setRecovery(name, true)
	}
	s.putItems("accounts", 1, "a")
	return s
}

func (s *system) waitUntilActive(tableNames ...string) {
	for _, name := range tableNames {
		s.waitForValue("Table.TableStatus", "ACTIVE", "DescribeTable", `{"TableName":%q}`, name)
	}
}

func (s *system) readBalance() int {
	s.t.Helper()
	balance, err := strconv.Atoi(fmt.Sprint(s.call("GetItem", `{"TableName":"accounts","Key":{"id":{"S":"item-0"}}}`).get("Item.balance.N")))
	requireNoError(s.t, err)
	return balance
}

func (s *system) requireBalance(expected int) {
	s.t.Helper()
	if balance := s.readBalance(); balance != expected {
		s.t.Fatalf("the balance is %d, expected %d", balance, expected)
	}
}

func TestRetryAfterATableRestoreSucceedsOnlyIfThePaymentExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		// Payments run across the restored second, so that some read before it and commit after it.
		second := sleepToNextSecond() + 1
		time.Sleep(time.Until(second.Time()) - 100*time.Millisecond)
		var tokens []string
		for time.Since(second.Time()) < 20*time.Millisecond {
			tokens = append(tokens, fmt.Sprint("payment-", len(tokens)))
			s.call("TransactWriteItems", ledgerPayment, tokens[len(tokens)-1])
		}
		first, last := tokens[0], tokens[len(tokens)-1]
		for _, name := range ledgerTables {
			s.call("DeleteTable", `{"TableName":%q}`, name)
			s.call("RestoreTableToPointInTime", restoreToTime, name, name, second)
			s.requireRefusal("has since been deleted and restored", "TransactWriteItems", ledgerPayment, last)
		}
		s.waitUntilActive(ledgerTables...)

		entries := s.scanItems("entries", "")
		for i, token := range tokens {
			response, _ := s.send("TransactWriteItems", ledgerPayment, token)
			isSuccess, isKept := response.Status == http.StatusOK, i < len(entries)
			if isSuccess != isKept || (!isSuccess && !strings.Contains(string(response.Body), "TableReplacedException")) {
				t.Errorf("the retry of %s returned %s, and the restore has kept %d payments", token, response.Body, len(entries))
			}
		}
		s.requireBalance(100 - len(entries))
		s.requireEqual(s.call("LookupToken", `{"Token":%q}`, first).get("status"), "COMMITTED")
		s.requireEqual(s.call("LookupToken", `{"Token":%q}`, last).get("status"), "TABLE_REPLACED")
	})
}

func TestRetryFollowsATableThroughSeveralRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		s.call("TransactWriteItems", ledgerPayment, "kept")
		arn := s.createBackup()
		s.call("TransactWriteItems", ledgerPayment, "undone")
		s.waitForBackup(arn)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
		s.waitUntilActive("accounts")
		s.setRecovery("accounts", true)
		s.call("TransactWriteItems", ledgerPayment, "later")
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "accounts")
		s.waitUntilActive("accounts")

		s.call("TransactWriteItems", ledgerPayment, "kept")
		s.call("TransactWriteItems", ledgerPayment, "later")
		s.requireRefusal("table accounts has since been deleted and restored", "TransactWriteItems", ledgerPayment, "undone")
		s.requireBalance(98)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.createTable("accounts")
		s.requireRefusal("created again", "TransactWriteItems", ledgerPayment, "kept")
	})
}

// Such a write would have a token from before the backup, although the backup lacks it.
func TestCreateBackupAbortsTheWritesInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		at, err := s.Admin.GetReadVersion(t.Context())
		requireNoError(t, err)
		accounts, err := catalog.Read(t.Context(), kv.NewTransaction(s.Admin, at), "accounts")
		requireNoError(t, err)
		s.createBackup()
		write := kv.CommitRequest{ReadVersion: at.Version, ReadKeys: [][]byte{accounts.ConflictKey}, Mutations: []kv.Mutation{kv.Clear(keys.ItemPrefix(accounts.ID))}}
		if _, err := s.Admin.Commit(t.Context(), &write); !errors.Is(err, kv.ErrConflict) {
			t.Errorf("the commit returned %v, expected a conflict", err)
		}
	})
}

func TestBackupFromAnotherClusterReplacesNoTableWithItsID(t *testing.T) {
	for name, isRestored := range map[string]bool{"restored cluster": true, "unrelated cluster": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source := startSystem(t, backup.Options{})
				source.waitForHealth(noProblems)
				second := sleepToNextSecond()
				source.createTable("accounts")
				arn := source.createBackup()
				source.waitForBackup(arn)
				var s *system
				if isRestored {
					s = source.startRestoredSystem(restore.Selection{Time: second})
				} else {
					s = startStore(t, 1, 0, backup.Options{})
					s.location = source.location
					s.startAPINode()
				}
				s.waitForHealth(noProblems)
				s.createTable("payments")
				request := control.OperatorRestore{Store: s.Admin, Location: s.location, BackupID: path.Base(arn.String()), TargetName: "accounts"}
				_, err := request.Start(t.Context())
				requireNoError(t, err)
				s.waitUntilActive("accounts")
				s.call("TransactWriteItems", `{"ClientRequestToken":"order","TransactItems":[{"Put":{"TableName":"payments","Item":{"id":{"S":"a"}}}}]}`)
				s.requireEqual(s.call("LookupToken", `{"Token":"order"}`).get("status"), "COMMITTED")
			})
		})
	}
}

func TestRetryOfAPaymentDuringCreateBackupSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startLedger(t)
		sleepToNextSecond()
		time.Sleep(200 * time.Millisecond)
		time.AfterFunc(300*time.Millisecond, func() { s.call("TransactWriteItems", ledgerPayment, "kept") })
		arn := s.createBackup()
		s.waitForBackup(arn)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "accounts")
		s.waitUntilActive("accounts")
		s.call("TransactWriteItems", ledgerPayment, "kept")
		s.requireBalance(99)
	})
}
