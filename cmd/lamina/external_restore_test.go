package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// restoredStore has a pending restore while its metadata version is restoredMetadataVersion.
type restoredStore struct {
	*kvtest.Model
	restoredMetadataVersion kv.Version
	failsNextMetadataChange bool
}

func (s *restoredStore) GetPendingRestore(ctx context.Context) (kv.Version, error) {
	at, err := s.GetReadVersion(ctx)
	if at.MetadataVersion != s.restoredMetadataVersion {
		return 0, err
	}
	return at.MetadataVersion, err
}

func (s *restoredStore) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	if request.ChangesMetadata && s.failsNextMetadataChange {
		s.failsNextMetadataChange = false
		return kv.Versionstamp{}, errors.New("injected commit failure")
	}
	return s.Model.Commit(ctx, request)
}

func TestNodeClosesShardsOnceAfterAnExternalRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &restoredStore{Model: kvtest.NewModel()}
		// callNewNode starts a node, and returns its response to one call.
		callNewNode := func(operation, body string) []byte {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			check := newStartupCheck(protocol.NewHandler(table.NewService(table.Config{Store: store})), store)
			go func() { _ = check.run(ctx) }()
			response := check.Handle(ctx, &protocol.Request{Operation: operation, Region: "us-east-1", Rights: auth.GrantAll(), Body: []byte(body)}, nil)
			laminatest.RequireEqual(t, "status of "+string(response.Body), response.Status, http.StatusOK)
			return response.Body
		}
		var created struct {
			TableDescription struct{ LatestStreamArn string }
		}
		laminatest.RequireNoError(t, json.Unmarshal(callNewNode("CreateTable", `{"TableName": "accounts", "BillingMode": "PAY_PER_REQUEST",
			"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}], "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
			"StreamSpecification": {"StreamEnabled": true, "StreamViewType": "KEYS_ONLY"}}`), &created))
		listShardStates := func() (isClosed []bool) {
			var described struct {
				StreamDescription struct {
					Shards []struct {
						SequenceNumberRange struct{ EndingSequenceNumber string }
					}
				}
			}
			laminatest.RequireNoError(t, json.Unmarshal(callNewNode("DescribeStream", `{"StreamArn": "`+created.TableDescription.LatestStreamArn+`"}`), &described))
			for _, shard := range described.StreamDescription.Shards {
				isClosed = append(isClosed, shard.SequenceNumberRange.EndingSequenceNumber != "")
			}
			return isClosed
		}
		laminatest.RequireEqual(t, "closed shards after a restart", listShardStates(), []bool{false})

		at, err := store.GetReadVersion(t.Context())
		laminatest.RequireNoError(t, err)
		store.restoredMetadataVersion, store.failsNextMetadataChange = at.MetadataVersion, true
		laminatest.RequireEqual(t, "closed shards after a restore", listShardStates(), []bool{true, false})
		restoreVersion, err := store.GetPendingRestore(t.Context())
		laminatest.RequireNoError(t, err)
		laminatest.RequireEqual(t, "pending restore's version", restoreVersion, 0)
	})
}
