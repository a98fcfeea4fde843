package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/follower"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// followFeed is `lamina feed --until now`. It returns the printed lines and the final cursor.
func (s *system) followFeed(from string, tableNames ...string) (lines []document, cursor string, err error) {
	call := func(_ context.Context, _ string, request []byte, output *bytes.Buffer) error {
		response, _ := s.send("GetTransactions", "%s", request)
		if response.ErrorCode != "" {
			return &follower.RefusalError{Cause: errors.New(string(response.Body))}
		}
		output.Write(response.Body)
		return nil
	}
	config := follower.Config{
		Endpoints: []follower.Endpoint{{Call: call}}, TableNames: tableNames, From: from, Until: "now",
		Parallelism: 4, StartTimeout: time.Minute, Logger: s.Logger,
	}
	err = follower.Follow(s.t.Context(), config, func(batch follower.Batch) error {
		for _, text := range batch.Transactions {
			lines = append(lines, document{})
			requireNoError(s.t, json.Unmarshal(text, &lines[len(lines)-1].value))
		}
		cursor = batch.Cursor
		return nil
	})
	return lines, cursor, err
}

// warehouse has the items of all tables by their ids, which are distinct.
type warehouse map[string]document

// loadExport adds the items of a table at exportTime, and returns the manifest's streamSequenceNumber.
func (w warehouse) loadExport(s *system, tableName string, exportTime int64) string {
	arn := s.call("ExportTableToPointInTime", `{"TableArn":%q,"S3Bucket":"exports","ExportTime":%d}`,
		tableName, exportTime).get("ExportDescription.ExportArn")
	for _, line := range s.readExport(arn) {
		var exported document
		requireNoError(s.t, json.Unmarshal([]byte(line), &exported.value))
		w[exported.get("id.S").String()] = exported
	}
	name := s.call("DescribeExport", `{"ExportArn":%q}`, arn).get("ExportDescription.ExportManifest").String()
	content, err := blob.Read(s.t.Context(), s.exports, name, 0, 0)
	requireNoError(s.t, err)
	var summary document
	requireNoError(s.t, json.Unmarshal(content, &summary.value))
	return summary.get("streamSequenceNumber").String()
}

// applyLine fails the test if a change was missed or is repeated, or if the balances do not sum to 0 afterwards.
func (w warehouse) applyLine(s *system, line document) {
	for index := range line.get("Records").listElements() {
		change := line.get(fmt.Sprintf("Records.%d.dynamodb", index))
		id := change.get("Keys.id.S").String()
		s.requireEqual(change.get("OldImage"), w[id].String())
		w[id] = change.get("NewImage")
	}
	sum := 0
	for id, item := range w {
		if strings.HasPrefix(id, "account-") {
			balance, err := strconv.Atoi(item.get("balance.N").String())
			requireNoError(s.t, err)
			sum += balance
		}
	}
	if sum != 0 {
		s.t.Fatalf("the balances sum to %d after %v, expected 0", sum, line)
	}
}

// This is the recipe of docs/guide/feed.md.
func TestWarehouseFromExportsAndTheFeedHasEachChangeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, paymentsPerWriter = 8, 14
		const update = `{"Update":{"TableName":"accounts","Key":{"id":{"S":"account-%d"}},
			"UpdateExpression":"ADD balance :amount","ExpressionAttributeValues":{":amount":{"N":"%d"}}}}`
		s, _ := startSlowPayments(t)
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		firstSecond := int64(sleepToNextSecond())
		time.Sleep(time.Second) // The first export precedes every record.
		var writers sync.WaitGroup
		for writer := range writerCount {
			writers.Go(func() {
				for index := range paymentsPerWriter {
					s.call("TransactWriteItems", `{"TransactItems":[`+update+`,`+update+`,
						{"Put":{"TableName":"payments","Item":{"id":{"S":"payment-%d-%d"}}}}]}`,
						writer, -1-index, 100+index%2, 1+index, writer, index)
				}
			})
		}
		time.Sleep(4 * time.Second)
		s.call("UpdateTable", `{"TableName":"accounts","WarmThroughput":{"WriteUnitsPerSecond":1800}}`) // a split
		writers.Wait()
		s.waitUntil("the log is merged", func() bool {
			return slices.ContainsFunc(s.listFiles("logs/"),
				func(file blob.File) bool { return strings.HasSuffix(file.Name, "-1") })
		})
		expected := slices.Sorted(slices.Values(append(s.scanItems("accounts", ""), s.scanItems("payments", "")...)))
		for _, exportTime := range []int64{firstSecond, firstSecond + 3, firstSecond + 6, firstSecond + 9} {
			exported := warehouse{}
			exported.loadExport(s, "accounts", exportTime)
			sequenceNumber := exported.loadExport(s, "payments", exportTime)
			for _, from := range []string{sequenceNumber, time.Unix(exportTime, 0).Format(time.RFC3339)} {
				lines, _, err := s.followFeed(from, "accounts", "payments")
				requireNoError(t, err)
				loaded := maps.Clone(exported)
				for _, line := range lines {
					loaded.applyLine(s, line)
				}
				var actual []string
				for _, item := range loaded {
					actual = append(actual, item.String())
				}
				slices.Sort(actual)
				if !slices.Equal(actual, expected) || len(lines) == 0 {
					t.Errorf("the export at %d and %d lines from %s give %v, expected %v", exportTime, len(lines),
						from, actual, expected)
				}
			}
		}
	})
}

func TestFeedCursorFromBeforeARestoreIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startSystem(t, backup.Options{})
		source.createTable("accounts")
		source.waitForHealth(noProblems)
		source.putItems("accounts", 2, "kept")
		second := sleepToNextSecond()
		source.putItems("accounts", 3, "undone")
		_, cursor, err := source.followFeed("oldest", "accounts")
		requireNoError(t, err)
		time.Sleep(3 * time.Second)

		target := source.startRestoredSystem(restore.Selection{Source: source.getStatus().Source, Time: second})
		target.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"later"}}}`)
		target.requireRefusal("ExpiredIteratorException", "GetTransactions",
			`{"TableNames":["accounts"],"From":%q}`, cursor)
		undoneNumber, _, _ := strings.Cut(cursor, "-")
		sequenceNumber := target.getContinuation(cursor)
		if other := target.getContinuation(undoneNumber); other != sequenceNumber {
			t.Errorf("the errors for a cursor and its sequence number name %s and %s", sequenceNumber, other)
		}
		lines, _, err := target.followFeed(sequenceNumber, "accounts")
		requireNoError(t, err)
		if len(lines) != 1 || lines[0].get("Records.0.dynamodb.Keys.id.S").String() != "later" {
			t.Errorf("the feed continues with %v, expected only the write after the restore", lines)
		}
	})
}
