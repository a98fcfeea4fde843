package backup

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// slowFiles takes a minute to open a file.
type slowFiles struct{ blob.Location }

func (l slowFiles) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	wait.Sleep(ctx, time.Minute)
	return l.Location.Open(ctx, name, offset, length)
}

// Most jobs fail in the first outage, and are still queued at the second.
func TestImportOutlastsTwoShortOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{IsOnDemand: true})
		for index := range 32 {
			fileSet{fmt.Sprint("file-", index): fmt.Sprintf("id\n%d\n", index)}.writeTo(t, s.exports)
		}
		s.exports.Location = slowFiles{s.exports.Location}
		s.startAPINode()
		s.exports.isDown.Store(true)
		arn := s.call("ImportTable", `{"S3BucketSource":{"S3Bucket":"exports"},"InputFormat":"CSV","TableCreationParameters":{"TableName":"accounts",
			"BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}}`).get("ImportTableDescription.ImportArn")
		for index, duration := range []time.Duration{15 * time.Second, 290 * time.Second, 70 * time.Second, 3 * time.Minute} {
			s.exports.isDown.Store(index%2 == 0)
			time.Sleep(duration)
		}
		s.waitForValue("ImportTableDescription.ImportStatus", "COMPLETED", "DescribeImport", `{"ImportArn":%q}`, arn)
	})
}
