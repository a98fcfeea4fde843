package control

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/table/schema"
)

func TestFingerprintCoversOnlyTheMeaningOfARequest(t *testing.T) {
	account := schema.Account{Region: "us-east-1", ID: "123456789012"}
	name, arn := new("orders"), new("arn:aws:dynamodb:us-east-1:123456789012:table/orders")
	for description, test := range map[string]struct {
		first, second any
		isEqual       bool
	}{
		"name and ARN":        {schema.TableRequest{TableName: name}, schema.TableRequest{TableName: arn}, true},
		"source name and ARN": {schema.RestoreTableToPointInTimeRequest{SourceTableName: name}, schema.RestoreTableToPointInTimeRequest{SourceTableArn: arn}, true},
		"client tokens":       {schema.ExportTableRequest{TableArn: arn, ClientToken: "a"}, schema.ExportTableRequest{TableArn: name, ClientToken: "b"}, true},
		"tables":              {schema.TableRequest{TableName: new("other")}, schema.TableRequest{TableName: arn}, false},
		"buckets":             {schema.ExportTableRequest{TableArn: arn, S3Bucket: "a"}, schema.ExportTableRequest{TableArn: arn, S3Bucket: "b"}, false},
	} {
		first, firstErr := fingerprintRequest(account, "call", test.first)
		second, secondErr := fingerprintRequest(account, "call", test.second)
		if firstErr != nil || secondErr != nil || (first.Hash == second.Hash) != test.isEqual {
			t.Errorf("%s: hashes %x and %x, errors %v and %v, expected isEqual %t", description, first.Hash, second.Hash, firstErr, secondErr, test.isEqual)
		}
	}
}
