package table

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

func TestQueuedWriteIsAuditedByTheDescriptorThatCommits(t *testing.T) {
	const queueCount = 8
	forwardCount := 0
	for queueID := range uint64(queueCount) {
		synctest.Test(t, func(t *testing.T) {
			f, model := newModelPaymentFixture(t)
			request := makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", "hot")})
			request.Body = []byte("body")
			owner := NewService(Config{Store: model, PeerAddress: "owner", DecodeWrite: func(WriteOperation, []byte) (*WriteRequest, error) { return request, nil }})
			forward := func(ctx context.Context, _ string, message []byte) ([]byte, error) {
				forwardCount++
				return owner.HandleForward(ctx, message)
			}
			sender := NewService(Config{Store: f.faults, PeerAddress: "sender", Forward: forward, router: fixedRouter{2 + queueID}})
			must(0, owner.peers.Refresh(t.Context()))
			must(0, sender.peers.Refresh(t.Context()))
			must(0, kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				table := must(catalog.Read(t.Context(), transaction, "accounts"))
				must(0, catalog.WriteValue(transaction, keys.TableTags(table.ID), map[string]string{catalog.AuditWritesTag: "true"}))
				table.SettingsRevision++
				return catalog.Write(transaction, table)
			}))

			ticket := new(admission.Ticket)
			ticket.Open(admission.NewGate(admission.Config{}), admission.Caller{}, nil)
			must(0, ticket.Start(t.Context(), time.Now(), false))
			must(sender.Write(ticket, request))
			uses := ticket.Finish(false, admission.OutcomeSuccess, 0, time.Now())
			requireEqual(t, "IsAudited", slices.ContainsFunc(uses, func(use admission.TableUse) bool { return use.IsAudited }), true)
			ticket.Release()
		})
	}
	requireEqual(t, "whether each node owned a queue", forwardCount > 0 && forwardCount < queueCount, true)
}
