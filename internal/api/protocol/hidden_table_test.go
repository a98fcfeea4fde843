package protocol

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
)

func TestIteratorRevealsNoHiddenTable(t *testing.T) {
	store, registry := kvtest.NewModel(), prometheus.NewRegistry()
	f := newFixture(t, store)
	f.handler = NewHandler(table.NewService(table.Config{Store: store, Registerer: registry}))
	_, iteratorBody, recordsBody := f.openStream()
	iterator, err := base64.RawURLEncoding.DecodeString(f.requireSuccess("GetShardIterator", iteratorBody, "ShardIterator").(string))
	if err != nil {
		t.Fatal(err)
	}
	restricted := *f
	restricted.caller.Rights = &auth.Rights{Read: []string{"other"}}
	restricted.checkError("GetRecords", recordsBody, "AccessDeniedException", "")
	if count, err := testutil.GatherAndCount(registry, "lamina_stream_consumer_lag_seconds"); err != nil || count != 0 {
		t.Errorf("a denied call left %d lag series, with error %v", count, err)
	}

	f.requireSuccess("GetRecords", recordsBody) // This caches the descriptor.
	renamed := base64.RawURLEncoding.EncodeToString(bytes.Replace(iterator, []byte("accounts"), []byte("other"), 1))
	response := restricted.sendCall("GetRecords", `{"ShardIterator":"`+renamed+`"}`)
	if response.ErrorCode != "TrimmedDataAccessException" || strings.Contains(string(response.Body), "accounts") {
		t.Errorf("the response is %s, expected that of a stream that does not exist", response.Body)
	}
}

func TestTokenOfDeletedTableNeedsReadOnEveryTable(t *testing.T) {
	f := newFixture(t, kvtest.NewModel())
	f.requireSuccess("TransactWriteItems", `{"ClientRequestToken":"token","TransactItems":[{"Update":{`+aliceTarget+`,`+addOne+`}}]}`)
	f.requireSuccess("DeleteTable", `{"TableName":"accounts"}`)
	for _, pattern := range []string{"[^a]*", "?"} {
		f.caller.Rights = &auth.Rights{Read: []string{pattern}}
		f.checkError("LookupToken", `{"Token":"token"}`, "AccessDeniedException", "")
	}
	f.caller.Rights = &auth.Rights{Read: []string{"*"}}
	f.requireSuccess("LookupToken", `{"Token":"token"}`)
}
