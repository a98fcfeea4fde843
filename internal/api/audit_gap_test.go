package api

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// observedHandler calls observe after each call has committed, and before its response is sent.
type observedHandler struct {
	Handler
	observe func()
}

func (h observedHandler) Handle(ctx context.Context, request *protocol.Request, buffer []byte) protocol.Response {
	defer h.observe()
	return h.Handler.Handle(ctx, request, buffer)
}

// The log at that moment is all that a node leaves if it is killed then.
func TestCommittedCallHasAnAuditEntryIfItsNodeIsKilled(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireSuccess(t, err)
	defer logFile.Close()
	var hasEntry atomic.Bool
	handler := observedHandler{protocol.NewHandler(table.NewService(table.Config{Store: kvtest.NewModel()})), func() {
		content, _ := os.ReadFile(logFile.Name())
		hasEntry.Store(strings.Contains(string(content), "CreateTable"))
	}}
	server := startServer(t, Config{Handler: handler, Logger: slog.New(slog.NewTextHandler(logFile, nil))})
	createAccountsTable(t, dynamodb.NewFromConfig(server.getSDKConfig("KEY", testSecret)))
	laminatest.LogExpectedFailure(t, !hasEntry.Load(), "a table exists before the audit log has its CreateTable")
}
