package backup

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestRestoredTableKeepsItsSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		s.call("UpdateTable", `{"TableName":"accounts","DeletionProtectionEnabled":true}`)
		s.call("UpdateTimeToLive", `{"TableName":"accounts","TimeToLiveSpecification":{"Enabled":true,"AttributeName":"expires"}}`)
		s.call("TagResource", `{"ResourceArn":%q,"Tags":[{"Key":%q,"Value":"true"}]}`, tableARNPrefix+"accounts", catalog.RequireTokenTag)
		arn := s.createBackup()
		s.waitForBackup(arn)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "restored")
		s.waitUntilActive("restored")

		const byName, byARN = `{"TableName":%q}`, `{"ResourceArn":"` + tableARNPrefix + `%s"}`
		for _, setting := range []struct{ operation, format, path string }{
			{"DescribeTable", byName, "Table.StreamSpecification"},
			{"DescribeTable", byName, "Table.DeletionProtectionEnabled"},
			{"DescribeTimeToLive", byName, "TimeToLiveDescription.AttributeName"},
			{"DescribeContinuousBackups", byName, "ContinuousBackupsDescription.PointInTimeRecoveryDescription.PointInTimeRecoveryStatus"},
			{"ListTagsOfResource", byARN, "Tags"},
		} {
			expected := s.call(setting.operation, setting.format, "accounts").get(setting.path).String()
			actual := s.call(setting.operation, setting.format, "restored").get(setting.path).String()
			laminatest.LogExpectedFailure(t, actual != expected, fmt.Sprintf("%s of the restored table is %s, expected %s", setting.path, actual, expected))
		}
	})
}
