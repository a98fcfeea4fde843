package api

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestAuditLogHasSchemaCallsDenialsAndTaggedWrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("KEY", "write = ['accounts']\nadmin = ['accounts']"))
	logFile, err := os.Create(path + ".log")
	requireSuccess(t, err)
	defer logFile.Close()
	server := startServer(t, Config{
		CredentialsFile: path, Handler: protocol.NewHandler(table.NewService(table.Config{Store: kvtest.NewModel()})),
		Logger: slog.New(slog.NewJSONHandler(logFile, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	client := dynamodb.NewFromConfig(server.getSDKConfig("KEY", testSecret))
	useItem := func() {
		_, err := incrementBalance(t, client)
		requireSuccess(t, err)
		_, err = client.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: accountsTable, Key: aliceKey})
		requireSuccess(t, err)
	}

	arn := createAccountsTable(t, client).TableArn
	useItem()
	tagged, err := client.TagResource(t.Context(), &dynamodb.TagResourceInput{
		ResourceArn: arn, Tags: []types.Tag{{Key: aws.String("lamina:audit-writes"), Value: aws.String("true")}},
	})
	requireSuccess(t, err)
	useItem()
	_, err = client.DescribeTable(t.Context(), &dynamodb.DescribeTableInput{TableName: accountsTable})
	requireSuccess(t, err)
	_, err = client.GetItem(t.Context(), &dynamodb.GetItemInput{TableName: aws.String("salaries"), Key: aliceKey})
	requireErrorCode(t, err, "AccessDeniedException")
	requireErrorCode(t, listTablesOnce(server.getSDKConfig("KEY", "wrong")), "InvalidSignatureException")
	requireErrorCode(t, listTablesOnce(server.getSDKConfig("OTHER", testSecret)), "UnrecognizedClientException")

	log := laminatest.ReadFile(t, logFile.Name())
	var actual, requestIDs []string
	for line := range strings.Lines(log) {
		var entry map[string]string
		requireSuccess(t, json.Unmarshal([]byte(line), &entry))
		if entry["msg"] != "audit" || !strings.HasPrefix(entry["address"], "127.0.0.1:") {
			t.Errorf("unexpected entry %s", line)
		}
		actual = append(actual, fmt.Sprint(entry["access_key"], " ", entry["operation"], " [", entry["tables"], "] ", entry["result"]))
		requestIDs = append(requestIDs, entry["request_id"])
	}
	laminatest.RequireEqual(t, "entries", actual, []string{
		"KEY CreateTable [accounts] OK", "KEY TagResource [accounts] OK", "KEY UpdateItem [accounts] OK",
		"KEY GetItem [salaries] AccessDeniedException", "KEY ListTables [] InvalidSignatureException", "OTHER ListTables [] UnrecognizedClientException",
	})
	requestID, _ := awsmiddleware.GetRequestIDMetadata(tagged.ResultMetadata)
	laminatest.RequireEqual(t, "request id", requestIDs[1], requestID)
	if strings.Contains(log, "alice") || strings.Contains(log, "balance") {
		t.Errorf("the log has item data: %s", log)
	}
}

func TestKeyWithoutRightsCannotFloodTheAuditLog(t *testing.T) {
	server, config := startNode(t, kvtest.NewModel())
	server.audit.denials.SetLimit(0)
	client := dynamodb.NewFromConfig(config)
	for range maxDenialsPerSecond + 10 {
		_, err := client.UntagResource(t.Context(), &dynamodb.UntagResourceInput{ResourceArn: aws.String("invalid"), TagKeys: []string{"a"}})
		requireErrorCode(t, err, "ValidationException")
	}
	laminatest.RequireEqual(t, "omitted entries", server.audit.omittedDenialCount.Load(), 10)
	createAccountsTable(t, client)
	laminatest.RequireEqual(t, "omitted entries after an authorized call was logged", server.audit.omittedDenialCount.Load(), 0)
}
