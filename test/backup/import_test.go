package backup

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/bulk"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/verify"
)

const importTable = `{"S3BucketSource":{"S3Bucket":"exports","S3KeyPrefix":%q},"InputFormat":"DYNAMODB_JSON","InputCompressionType":%q,
	"TableCreationParameters":{"TableName":%q,"BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
	"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"kind","AttributeType":"S"}],
	"GlobalSecondaryIndexes":[{"IndexName":"by-kind","KeySchema":[{"AttributeName":"kind","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}]}}`

func TestExportCanBeImported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.putItems("accounts", 50, "a")
		s.setRecovery("accounts", true)
		exportARN := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","S3Prefix":"daily"}`).get("ExportDescription.ExportArn")
		export := s.waitForValue("ExportDescription.ExportStatus", "COMPLETED", "DescribeExport", `{"ExportArn":%q}`, exportARN)
		directory := path.Dir(export.get("ExportDescription.ExportManifest").String())

		runImport := func(tableName, prefix, expectedStatus string) document {
			t.Helper()
			arn := s.call("ImportTable", importTable, prefix, "GZIP", tableName).get("ImportTableDescription.ImportArn")
			return s.waitForValue("ImportTableDescription.ImportStatus", expectedStatus, "DescribeImport", `{"ImportArn":%q}`, arn).get("ImportTableDescription")
		}
		prefixes := map[string]string{"copy-all": "daily", "copy-export": directory, "copy-data": directory + "/data/"}
		for tableName, prefix := range prefixes {
			s.requireEqual(runImport(tableName, prefix, "COMPLETED").get("ImportedItemCount"), "50")
			s.requireItems(tableName, s.scanItems("accounts", ""))
		}

		s.rights = &auth.Rights{Write: []string{"mine"}, Admin: []string{"mine"}}
		files, err := s.exports.List(t.Context(), directory+"/data/")
		requireNoError(t, err)
		for _, prefix := range []string{"", "daily", directory, directory + "/data/", files[0].Name} {
			s.requireEqual(runImport("mine", prefix, "FAILED").get("FailureCode"), "AccessDenied")
		}
	})
}

// The table is large enough for the store to ingest it as files.
func TestEverySecondOfALoadRestoresTheWholeTableOrNone(t *testing.T) {
	const itemCount = 4000
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.waitForHealth(noProblems)
		var input strings.Builder
		for index := range itemCount {
			fmt.Fprintf(&input, `{"Item":{"id":{"S":"item-%d"},"kind":{"S":"a"},"payload":{"S":"%300d"}}}`+"\n", index, index)
		}
		fileSet{"input/items.json": input.String()}.writeTo(t, s.exports)
		s.exports.readDelay.Store(int64(300 * time.Millisecond))
		firstSecond := sleepToNextSecond()
		s.call("ImportTable", importTable, "input/", "NONE", "imported")
		s.waitUntilActive("imported")
		s.setRecovery("imported", true)
		s.location.readDelay.Store(int64(150 * time.Millisecond))
		s.call("RestoreTableToPointInTime", restoreToLatest, "imported", "copy")
		s.waitUntilActive("copy")
		s.location.readDelay.Store(0)
		lastSecond, source := sleepToNextSecond(), s.getStatus().Source
		time.Sleep(time.Second)

		for second := firstSecond + 1; second <= lastSecond; second++ {
			target := s.startRestoredSystem(restore.Selection{Time: second, Source: source})
			time.Sleep(10 * time.Second) // An unfinished import resumes, and an unfinished restore fails.
			reports, err := target.service.Verify(t.Context(), nil)
			requireNoError(t, err)
			isIncomplete := func(report verify.Report) bool {
				return report.ItemCount != itemCount || report.EntryCount != itemCount || report.ProblemCount > 0
			}
			if len(reports) == 0 || (second == lastSecond && len(reports) != 2) || slices.ContainsFunc(reports, isIncomplete) {
				t.Errorf("the cluster restored to %v has the tables %+v, expected %d items and entries in each", second, reports, itemCount)
			}
			target.killAPINode()
		}
	})
}

// A cluster restore leaves an unfinished import with rows but no sort. The files may have changed since, so that a row is not written again.
func TestRestoreLacksTheRowsThatARestartedImportDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.putItems("accounts", 1, "discarded")
		fileSet{"input/items.json": `{"Item":{"id":{"S":"imported"},"kind":{"S":"a"}}}`}.writeTo(t, s.exports)
		s.exports.isDown.Store(true)
		s.call("ImportTable", importTable, "input/", "NONE", "imported")
		s.call("TagResource", `{"ResourceArn":%q,"Tags":%s}`, tableARNPrefix+"imported", reservedTags)
		requireNoError(t, kv.RunTransaction(t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			source, sourceError := catalog.Read(t.Context(), transaction, "accounts")
			target, targetError := catalog.Read(t.Context(), transaction, "imported")
			if err := errors.Join(sourceError, targetError); err != nil {
				return err
			}
			items, err := transaction.GetRange(t.Context(), kv.RangeRead{Range: kv.PrefixRange(keys.ItemPrefix(source.ID))})
			for _, row := range items.Rows {
				transaction.Write(kv.Set(append(keys.ItemPrefix(target.ID), row.Key[len(keys.ItemPrefix(source.ID)):]...), row.Value))
			}
			bulk.ClearSort(transaction, target.ID)
			return err
		}))
		time.Sleep(3 * time.Second)
		s.exports.isDown.Store(false)
		s.requireTags("imported", reservedTags)
		expected := []string{`{"id":{"S":"imported"},"kind":{"S":"a"}}`}
		s.requireItems("imported", expected)
		s.setRecovery("imported", true)
		s.call("RestoreTableToPointInTime", restoreToLatest, "imported", "copy")
		s.requireItems("copy", expected)
	})
}
