package backup

import (
	"path"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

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
			arn := s.call("ImportTable", `{"S3BucketSource":{"S3Bucket":"exports","S3KeyPrefix":%q},"InputFormat":"DYNAMODB_JSON","InputCompressionType":"GZIP",
				"TableCreationParameters":{"TableName":%q,"BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
				"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"kind","AttributeType":"S"}],
				"GlobalSecondaryIndexes":[{"IndexName":"by-kind","KeySchema":[{"AttributeName":"kind","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}]}}`,
				prefix, tableName).get("ImportTableDescription.ImportArn")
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
