package api

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

func TestRequestCarriesTheNodesAccessKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeFile(t, path, formatKey("NEW", "write = ['*']")+formatKey("OLD", "write = ['accounts']")+formatKey("OTHER", "write = ['other']"))
	var actual atomic.Value
	server := startServer(t, Config{CredentialsFile: path, Handler: handlerFunc(func(_ context.Context, request *protocol.Request) []byte {
		actual.Store(strings.Join(slices.Sorted(slices.Values(request.Credentials.ListKeyIDs([]string{"accounts"}))), ","))
		return []byte("{}")
	})})
	requireSuccess(t, listTablesOnce(server.getSDKConfig("NEW", testSecret)))
	if actual.Load() != "NEW,OLD" {
		t.Errorf("the keys of table accounts are %v, expected NEW,OLD", actual.Load())
	}
}
