package backup

import (
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/table/backup"
	"github.com/beacon-ledger/lamina/internal/table/control"
)

const reservedTags = `[{"Key":"lamina:audit-writes","Value":"true"},{"Key":"lamina:require-token","Value":"true"}]`

func (s *system) requireTags(tableName, expected string) {
	s.t.Helper()
	s.waitUntilActive(tableName)
	s.requireEqual(s.call("ListTagsOfResource", `{"ResourceArn":%q}`, tableARNPrefix+tableName).get("Tags"), expected)
}

func TestEveryRestoreKeepsTheReservedTags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		untaggedARN := s.createBackup()
		s.call("TagResource", `{"ResourceArn":%q,"Tags":%s}`, tableARNPrefix+"accounts", reservedTags)
		s.call("TagResource", `{"ResourceArn":%q,"Tags":[{"Key":"team","Value":"ledger"}]}`, tableARNPrefix+"accounts")
		arn := s.createBackup()
		s.waitForBackup(arn)
		second := sleepToNextSecond()
		s.call("RestoreTableFromBackup", restoreBackup, untaggedARN, "untagged")
		s.requireTags("untagged", "[]")
		s.call("RestoreTableToPointInTime", restoreToLatest, "accounts", "live")

		s.call("DeleteTable", `{"TableName":"accounts"}`)
		s.createTable("accounts")
		time.Sleep(3 * time.Second)
		s.call("RestoreTableToPointInTime", restoreToTime, "accounts", "deleted", second)
		s.call("RestoreTableFromBackup", restoreBackup, arn, "on-demand")
		s.call("RestoreTableFromBackup", restoreBackup, s.call("ListBackups", `{"BackupType":"SYSTEM"}`).get("BackupSummaries.0.BackupArn"), "system")
		_, err := control.OperatorRestore{Store: s.Admin, Location: s.location, SourceName: "accounts", Time: second, TargetName: "operator"}.Start(t.Context())
		requireNoError(t, err)
		for _, tableName := range []string{"live", "deleted", "on-demand", "system", "operator"} {
			s.requireTags(tableName, reservedTags)
		}
		tokenless := &protocol.Request{Operation: "PutItem", Body: []byte(`{"TableName":"live","Item":{"id":{"S":"a"}}}`), Region: "us-east-1", Rights: s.rights, Time: time.Now()}
		if response := s.handler.Handle(t.Context(), tokenless, nil); !strings.Contains(string(response.Body), "token") {
			t.Errorf("a write without a token returned %s, expected a refusal", response.Body)
		}

		other := startStore(t, 1, 0, backup.Options{})
		other.location = s.location
		other.startAPINode()
		other.waitForHealth(noProblems)
		_, err = control.OperatorRestore{Store: other.Admin, Location: s.location, BackupID: path.Base(arn.String()), TargetName: "foreign"}.Start(t.Context())
		requireNoError(t, err)
		other.requireTags("foreign", reservedTags)
	})
}
