package backup

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

const (
	restoreToTime   = `{"SourceTableName":%q,"TargetTableName":%q,"RestoreDateTime":%d}`
	restoreToLatest = `{"SourceTableName":%q,"TargetTableName":%q,"UseLatestRestorableTime":true}`
	restoreBackup   = `{"BackupArn":%q,"TargetTableName":%q}`
)

func TestRestoreTableToEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.putItems("accounts", 20, "a")
		s.requireRefusal("PointInTimeRecoveryUnavailableException", "RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		if files := s.listFiles(""); len(files) > 0 {
			t.Fatalf("the location has %v before any table has asked for a backup", files)
		}
		recovery := s.setRecovery("accounts", true)
		s.requireEqual(recovery.get("PointInTimeRecoveryStatus"), "ENABLED")
		s.requireEqual(recovery.get("RecoveryPeriodInDays"), "35")
		earliest := int64(recovery.get("EarliestRestorableDateTime").value.(float64))

		// Each state is written within the milliseconds that follow the start of a second.
		expectedByTime := map[int64][]string{}
		for round, label := range []string{"b", "c", "d"} {
			items := s.scanItems("accounts", "")
			expectedByTime[int64(sleepToNextSecond())] = items
			s.call("DeleteItem", `{"TableName":"accounts","Key":{"id":{"S":"item-%d"}}}`, 19-round)
			s.putItems("accounts", 10+round, label)
		}
		for second, expected := range expectedByTime {
			name := fmt.Sprint("copy-", second)
			description := s.call("RestoreTableToPointInTime", restoreToTime, "accounts", name, second).get("TableDescription")
			s.requireEqual(description.get("TableStatus"), "CREATING")
			s.requireEqual(description.get("RestoreSummary.RestoreDateTime"), fmt.Sprint(second))
			s.requireEqual(description.get("StreamSpecification"), "null")
			s.requireItems(name, expected)
		}
		s.call("RestoreTableToPointInTime", `{"SourceTableArn":%q,"TargetTableName":"plain","UseLatestRestorableTime":true,"GlobalSecondaryIndexOverride":[]}`, tableARNPrefix+"accounts")
		s.requireItems("plain", s.scanItems("accounts", ""))
		s.requireRefusal("index", "Scan", `{"TableName":"plain","IndexName":"by-kind"}`)

		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", earliest-1)
		s.requireRefusal("InvalidRestoreTimeException", "RestoreTableToPointInTime", restoreToTime, "accounts", "copy", time.Now().Unix()+60)
		s.requireRefusal("TableAlreadyExistsException", "RestoreTableToPointInTime", restoreToLatest, "accounts", "plain")
		s.requireRefusal("TableNotFoundException", "RestoreTableToPointInTime", restoreToLatest, "absent", "copy")
		s.requireRefusal("ValidationException", "RestoreTableToPointInTime", `{"SourceTableName":"accounts","TargetTableName":"copy"}`)
		if files := s.listFiles("scratch/"); len(files) > 0 {
			t.Errorf("the restores left %v", files)
		}

		s.requireEqual(s.setRecovery("accounts", false), `{"PointInTimeRecoveryStatus":"DISABLED"}`)
		time.Sleep(5 * time.Second)
		fileCount := len(s.listFiles(""))
		s.putItems("accounts", 1, "e")
		time.Sleep(5 * time.Second)
		if len(s.listFiles("")) != fileCount {
			t.Error("the backup continues although no table needs it")
		}
	})
}

func TestRestoreDeletedTableByName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 10, "a")
		earlier, second := s.scanItems("accounts", ""), sleepToNextSecond()
		s.putItems("accounts", 15, "b")
		last := s.scanItems("accounts", "")
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		time.Sleep(time.Minute)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "last")
		s.requireItems("last", last)

		// The name now belongs to another table, but the earlier times are still those of the deleted one.
		s.createTable("accounts")
		s.requireRefusal("PointInTimeRecoveryUnavailableException", "RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "earlier", second)
		s.requireItems("earlier", earlier)
	})
}

func TestRestoreResumesAfterCrashAndHidesTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 20, "a")
		s.location.readDelay.Store(int64(300 * time.Millisecond))
		for _, name := range []string{"copy", "cancelled"} {
			s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", name)
		}
		s.call("DeleteTable", `{"TableName":"cancelled"}`)
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "hidden")
		s.requireRefusal("ResourceNotFoundException", "Scan", `{"TableName":"hidden"}`)
		s.requireRefusal("ResourceNotFoundException", "PutItem", `{"TableName":"hidden","Item":{"id":{"S":"x"}}}`)
		s.requireRefusal("ResourceInUseException", "UpdateTimeToLive", `{"TableName":"hidden","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"t"}}`)
		s.requireRefusal("TableInUseException", "RestoreTableToPointInTime", restoreToLatest, "accounts", "hidden")
		s.requireRefusal("TableInUseException", "CreateBackup", `{"TableName":"hidden","BackupName":"backup"}`)
		for crashCount := 1; crashCount <= 6; crashCount++ {
			s.killAPINode()
			s.startAPINode()
			time.Sleep(4*time.Second + time.Duration(crashCount)*400*time.Millisecond)
		}
		s.requireItems("copy", s.scanItems("accounts", ""))
		s.requireItems("hidden", s.scanItems("accounts", ""))
		s.requireEqual(s.call("ListTables", `{}`).get("TableNames"), `["accounts","copy","hidden"]`)
	})
}

func TestDamagedFileLeavesNoTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.putItems("accounts", 20, "a")
		time.Sleep(3 * time.Second)
		damaged := slices.MaxFunc(s.listFiles("logs/"), func(a, b blob.File) int { return int(a.Size - b.Size) })
		content, err := blob.Read(t.Context(), s.location, damaged.Name, 0, 0)
		requireNoError(t, err)
		content[10] ^= 1
		requireNoError(t, s.location.Write(t.Context(), damaged.Name, content))

		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		exportARN := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`).get("ExportDescription.ExportArn")
		backupARN := s.call("CreateBackup", `{"TableName":"accounts","BackupName":"backup"}`).get("BackupDetails.BackupArn")
		time.Sleep(10 * time.Second)
		s.requireRefusal(damaged.Name, "DescribeTable", `{"TableName":"copy"}`)
		s.requireEqual(s.call("ListTables", `{}`).get("TableNames"), `["accounts"]`)
		s.requireRefusal(damaged.Name, "DescribeBackup", `{"BackupArn":%q}`, backupARN)
		s.requireRefusal(damaged.Name, "RestoreTableFromBackup", restoreBackup, backupARN, "copy")
		export := s.call("DescribeExport", `{"ExportArn":%q}`, exportARN).get("ExportDescription")
		files, err := s.exports.List(t.Context(), "")
		if export.get("ExportStatus").String() != "FAILED" || !strings.Contains(export.get("FailureMessage").String(), damaged.Name) || len(files) > 0 || err != nil {
			t.Errorf("the export is %s with the files %v, error %v; expected a failure that names %s, and no file", export, files, err, damaged.Name)
		}
	})
}

func TestOnDemandBackupOutlivesRetentionAndTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true, Retention: time.Minute})
		s.createTable("accounts")
		var arns []string
		var expected [][]string
		for _, label := range []string{"a", "b"} {
			s.putItems("accounts", 20, label)
			arn := s.call("CreateBackup", `{"TableName":"accounts","BackupName":"backup-%s"}`, label).get("BackupDetails.BackupArn")
			arns, expected = append(arns, arn.String()), append(expected, s.scanItems("accounts", ""))
		}
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		time.Sleep(4 * time.Minute)
		for _, file := range s.listFiles("") {
			if !strings.HasPrefix(file.Name, "tables/") && !strings.HasPrefix(file.Name, "manifests/") {
				t.Errorf("%s has outlived the retention", file.Name)
			}
		}
		description := s.call("DescribeBackup", `{"BackupArn":%q}`, arns[0]).get("BackupDescription")
		s.requireEqual(description.get("BackupDetails.BackupStatus"), "AVAILABLE")
		s.requireEqual(description.get("SourceTableDetails.ItemCount"), "20")
		firstPage := s.call("ListBackups", `{"Limit":1,"TableName":"accounts"}`)
		s.requireEqual(firstPage.get("LastEvaluatedBackupArn"), arns[0])
		lastPage := s.call("ListBackups", `{"Limit":1,"ExclusiveStartBackupArn":%q}`, arns[0])
		s.requireEqual(lastPage.get("BackupSummaries.0.BackupName"), "backup-b")
		s.requireEqual(lastPage.get("LastEvaluatedBackupArn"), "null")
		s.requireEqual(s.call("ListBackups", `{"BackupType":"SYSTEM"}`).get("BackupSummaries"), "[]")

		s.location.readDelay.Store(int64(time.Second))
		for i, arn := range arns {
			name := fmt.Sprint("copy-", i)
			s.call("RestoreTableFromBackup", restoreBackup, arn, name)
			s.requireRefusal("BackupInUseException", "DeleteBackup", `{"BackupArn":%q}`, arn)
			s.requireItems(name, expected[i])
			s.requireEqual(s.call("DeleteBackup", `{"BackupArn":%q}`, arn).get("BackupDescription.BackupDetails.BackupStatus"), "DELETED")
			s.requireRefusal("BackupNotFoundException", "DescribeBackup", `{"BackupArn":%q}`, arn)
		}
		s.waitUntil("the files are deleted", func() bool { return len(s.listFiles("")) == 0 })
	})
}

func TestBackupSurvivesTheImmediateDeletionOfItsTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		s.putItems("accounts", 5, "a")
		s.call("DeleteBackup", `{"BackupArn":%q}`, s.createBackup())
		items, arn := s.scanItems("accounts", ""), s.createBackup()
		s.location.isDown.Store(true)
		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.requireRefusal("BackupInUseException", "RestoreTableFromBackup", restoreBackup, arn, "copy")
		time.Sleep(20 * time.Second)
		s.location.isDown.Store(false)
		s.requireBackupItems(arn, items)
	})
}

// readExport returns the items in the files that a completed export's manifests list.
func (s *system) readExport(exportARN document) (items []string) {
	description := s.waitForValue("ExportDescription.ExportStatus", "COMPLETED", "DescribeExport", `{"ExportArn":%q}`, exportARN)
	readLines := func(name document) (lines []document) {
		content, err := blob.Read(s.t.Context(), s.exports, name.String(), 0, 0)
		requireNoError(s.t, err)
		scanner := bufio.NewScanner(bytes.NewReader(content))
		if strings.HasSuffix(name.String(), ".gz") {
			reader, err := gzip.NewReader(bytes.NewReader(content))
			requireNoError(s.t, err)
			scanner = bufio.NewScanner(reader)
		}
		for scanner.Scan() {
			var line document
			requireNoError(s.t, json.Unmarshal(scanner.Bytes(), &line.value))
			lines = append(lines, line)
		}
		return lines
	}
	summary := readLines(description.get("ExportDescription.ExportManifest"))[0]
	for _, file := range readLines(summary.get("manifestFilesS3Key")) {
		for _, line := range readLines(file.get("dataFileS3Key")) {
			items = append(items, line.get("Item").String())
		}
	}
	s.requireEqual(summary.get("itemCount"), fmt.Sprint(len(items)))
	s.requireEqual(description.get("ExportDescription.ItemCount"), fmt.Sprint(len(items)))
	return slices.Sorted(slices.Values(items))
}

func TestExportsAtOneTimeAreConsistent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, names := startSystem(t, backup.Options{}), []string{"payers", "merchants"}
		for _, name := range names {
			s.createTable(name)
			s.putItems(name, 10, "a")
			s.setRecovery(name, true)
		}
		// Transfers run on both sides of the exported second.
		const update = `{"Update":{"TableName":%q,"Key":{"id":{"S":"item-0"}},"UpdateExpression":"ADD balance :n","ExpressionAttributeValues":{":n":{"N":"%d"}}}}`
		second, expected := sleepToNextSecond()+1, map[string][]string{}
		for time.Now().Before((second + 1).Time()) {
			if time.Until(second.Time()) < 100*time.Millisecond && len(expected) == 0 {
				expected = map[string][]string{names[0]: s.scanItems(names[0], ""), names[1]: s.scanItems(names[1], "")}
				sleepToNextSecond()
			}
			s.call("TransactWriteItems", `{"TransactItems":[`+update+`,`+update+`]}`, names[0], -1, names[1], 1)
			time.Sleep(20 * time.Millisecond)
		}
		const export = `{"TableArn":%q,"S3Bucket":"exports","S3Prefix":"daily/","ExportTime":%d.9,"ClientToken":%[1]q}`
		for _, name := range names {
			arn := s.call("ExportTableToPointInTime", export, tableARNPrefix+name, second).get("ExportDescription.ExportArn")
			s.requireEqual(s.call("ExportTableToPointInTime", export, tableARNPrefix+name, second).get("ExportDescription.ExportArn"), arn.String())
			s.requireRefusal("ExportConflictException", "ExportTableToPointInTime", export, tableARNPrefix+name, second+1)
			if actual := s.readExport(arn); !slices.Equal(actual, expected[name]) {
				t.Errorf("the export of %s has %.200s, expected %.200s", name, fmt.Sprint(actual), fmt.Sprint(expected[name]))
			}
			s.requireEqual(s.call("ListExports", `{"TableArn":%q}`, tableARNPrefix+name).get("ExportSummaries.0.ExportArn"), arn.String())
		}
		nextToken := s.call("ListExports", `{"MaxResults":1}`).get("NextToken")
		if page := s.call("ListExports", `{"NextToken":%q}`, nextToken).get("ExportSummaries").listElements(); len(page) != 1 || !strings.Contains(page[0], "merchants") {
			t.Errorf("the second page is %v, expected the export of merchants", page)
		}
		s.requireRefusal("--bucket", "ExportTableToPointInTime", `{"TableArn":"payers","S3Bucket":"other"}`)
		s.requireRefusal("Invalid S3Prefix", "ExportTableToPointInTime", `{"TableArn":"payers","S3Bucket":"exports","S3Prefix":"../outside"}`)
		s.requireRefusal("InvalidExportTimeException", "ExportTableToPointInTime", `{"TableArn":"payers","S3Bucket":"exports","ExportTime":5}`)
		s.requireRefusal("ExportNotFoundException", "DescribeExport", `{"ExportArn":%q}`, tableARNPrefix+"payers/export/1")
	})
}

func TestExportFailsOnlyAfterALongOutageOfItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		for _, outage := range []struct {
			duration       time.Duration
			expectedStatus string
		}{{time.Minute, "COMPLETED"}, {6 * time.Minute, "FAILED"}} {
			s.exports.isDown.Store(true)
			arn := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`).get("ExportDescription.ExportArn")
			time.Sleep(outage.duration)
			s.exports.isDown.Store(false)
			s.waitForValue("ExportDescription.ExportStatus", outage.expectedStatus, "DescribeExport", `{"ExportArn":%q}`, arn)
		}
	})
}

func TestCallsFollowAccessRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("secret")
		s.setRecovery("secret", true)
		backupARN := s.call("CreateBackup", `{"TableName":"secret","BackupName":"backup"}`).get("BackupDetails.BackupArn").String()
		exportARN := s.call("ExportTableToPointInTime", `{"TableArn":"secret","S3Bucket":"exports"}`).get("ExportDescription.ExportArn").String()
		copies := map[string]string{
			"RestoreTableToPointInTime": fmt.Sprintf(restoreToLatest, "secret", "mine"),
			"RestoreTableFromBackup":    fmt.Sprintf(restoreBackup, backupARN, "mine"),
			"ExportTableToPointInTime":  `{"TableArn":"secret","S3Bucket":"exports"}`,
		}
		// Neither right suffices alone.
		for _, s.rights = range []*auth.Rights{{Admin: []string{"*"}}, {Write: []string{"*"}}} {
			for operation, body := range copies {
				s.requireRefusal("AccessDeniedException", operation, "%s", body)
			}
		}
		s.requireRefusal("AccessDeniedException", "DeleteBackup", `{"BackupArn":%q}`, backupARN)
		s.requireRefusal("AccessDeniedException", "CreateBackup", `{"TableName":"secret","BackupName":"backup"}`)
		s.requireRefusal("AccessDeniedException", "UpdateContinuousBackups", `{"TableName":"secret","PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":false}}`)

		s.rights = &auth.Rights{Read: []string{"mine*"}, Admin: []string{"mine*"}}
		s.requireEqual(s.call("ListBackups", `{}`), `{"BackupSummaries":[]}`)
		s.requireEqual(s.call("ListExports", `{}`), `{"ExportSummaries":[]}`)
		s.requireRefusal("AccessDeniedException", "DescribeBackup", `{"BackupArn":%q}`, backupARN)
		s.requireRefusal("AccessDeniedException", "DescribeExport", `{"ExportArn":%q}`, exportARN)
		s.requireRefusal("ExportNotFoundException", "DescribeExport", `{"ExportArn":%q}`, strings.Replace(exportARN, "secret", "mine", 1))
		s.requireRefusal("BackupNotFoundException", "RestoreTableFromBackup", restoreBackup, strings.Replace(backupARN, "secret", "mine", 1), "mine")

		s.rights = &auth.Rights{Read: []string{"secret"}, Admin: []string{"mine"}}
		s.call("RestoreTableToPointInTime", restoreToLatest, "secret", "mine")
		s.requireEqual(s.call("ListBackups", `{}`).get("BackupSummaries.0.BackupArn"), backupARN)
	})
}

func TestCallsWithoutALocationNameTheRemedy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &system{t: t, rights: auth.GrantAll(), handler: protocol.NewHandler(table.NewService(table.Config{Store: kvtest.NewModel()}))}
		s.createTable("accounts")
		s.requireEqual(s.setRecovery("accounts", false).get("PointInTimeRecoveryStatus"), "DISABLED")
		s.requireRefusal("--backup-url", "UpdateContinuousBackups", `{"TableName":"accounts","PointInTimeRecoverySpecification":{"PointInTimeRecoveryEnabled":true}}`)
		s.requireRefusal("fdbbackup", "CreateBackup", `{"TableName":"accounts","BackupName":"backup"}`)
		s.requireRefusal("fdbbackup", "RestoreTableToPointInTime", restoreToLatest, "accounts", "copy")
		s.requireRefusal("fdbbackup", "ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`)
		s.requireEqual(s.call("ListBackups", `{}`), `{"BackupSummaries":[]}`)
	})
}
