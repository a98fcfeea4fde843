package api

import (
	"context"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

func TestWriteCarriesItsDateOnANodeWithoutCredentials(t *testing.T) {
	const layout = "20060102T150405Z"
	server := startServer(t, Config{Handler: handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
		return []byte(request.Time.Format(layout))
	})})
	recent, old := time.Now().UTC().Add(-10*time.Minute).Format(layout), time.Now().UTC().Add(-20*time.Minute).Format(layout)
	server.sendCall("{}", "X-Amz-Date", recent).requireContent(t, 200, recent)
	server.sendCall("{}", "X-Amz-Date", old).requireContent(t, 400, "Signature expired")
	server.sendCall("{}", "X-Amz-Date", old, "X-Amz-Target", "DynamoDB_20120810.GetItem").requireContent(t, 200, "")
}
