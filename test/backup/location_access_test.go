package backup

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

func TestRestoreFailsIfItsLocationStaysUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{IsOnDemand: true})
		s.createTable("accounts")
		arn := s.call("CreateBackup", `{"TableName":"accounts","BackupName":"backup"}`).get("BackupDetails.BackupArn")
		s.waitForValue("BackupDescription.BackupDetails.BackupStatus", "AVAILABLE", "DescribeBackup", `{"BackupArn":%q}`, arn)
		s.location.isDown.Store(true)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "copy")
		time.Sleep(6 * time.Minute)
		s.requireRefusal(errLocationDown.Error(), "DescribeTable", `{"TableName":"copy"}`)
	})
}

func TestExportRightAllowsOnlyAPlainExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.rights = &auth.Rights{Export: []string{"accounts"}}
		s.requireRefusal("AccessDeniedException", "DeleteTable", `{"TableName":"accounts"}`)
		s.requireRefusal("AccessDeniedException", "Scan", `{"TableName":"accounts"}`)
		s.requireRefusal("does not encrypt", "ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports","S3SseAlgorithm":"AES256"}`)
		arn := s.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`).get("ExportDescription.ExportArn")
		description := s.waitForValue("ExportDescription.ExportStatus", "COMPLETED", "DescribeExport", `{"ExportArn":%q}`, arn)
		summary, err := blob.Read(t.Context(), s.exports, description.get("ExportDescription.ExportManifest").String(), 0, 0)
		if err != nil || strings.Contains(description.String()+string(summary), "AES256") {
			t.Errorf("the export is %s with the summary %s, error %v; expected no claim of encryption", description, summary, err)
		}
	})
}
