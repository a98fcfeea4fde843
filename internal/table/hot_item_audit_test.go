package table

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// commitObserver calls afterCommit once a call's commit has succeeded, before its reply.
type commitObserver struct {
	kv.Store
	afterCommit func()
}

func (s commitObserver) Commit(ctx context.Context, request *kv.CommitRequest) (kv.Versionstamp, error) {
	stamp, err := s.Store.Commit(ctx, request)
	if err == nil && request.CallCount > 0 {
		s.afterCommit()
	}
	return stamp, err
}

func TestQueuedWriteIsAuditedByTheDescriptorThatCommits(t *testing.T) {
	checkQueuedWriteIsAudited(t, false)
}

func TestQueuedWriteWithAnUnknownOutcomeIsAudited(t *testing.T) {
	checkQueuedWriteIsAudited(t, true)
}

func checkQueuedWriteIsAudited(t *testing.T, endsBeforeReply bool) {
	const queueCount = 8
	forwardCount := 0
	for queueID := range uint64(queueCount) {
		synctest.Test(t, func(t *testing.T) {
			f, model := newModelPaymentFixture(t)
			request := makeSingleWrite(Action{TableName: "accounts", Item: makeItem("account_id", "hot")})
			request.Body = []byte("body")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			afterCommit := func() {
				if endsBeforeReply {
					cancel()
					time.Sleep(time.Millisecond)
				}
			}
			owner := NewService(Config{Store: commitObserver{model, afterCommit}, PeerAddress: "owner", DecodeWrite: func(WriteOperation, []byte) (*WriteRequest, error) { return request, nil }})
			forward := func(ctx context.Context, _ string, message []byte) ([]byte, error) {
				forwardCount++
				reply, err := owner.HandleForward(context.WithoutCancel(ctx), message)
				return reply, errors.Join(err, ctx.Err())
			}
			sender := NewService(Config{Store: commitObserver{f.faults, afterCommit}, PeerAddress: "sender", Forward: forward, router: fixedRouter{2 + queueID}})
			must(0, sendHeartbeat(t, owner))
			must(0, sendHeartbeat(t, sender))
			must(0, kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error {
				table := must(catalog.Read(t.Context(), transaction, "accounts"))
				must(0, metadata.WriteValue(transaction, keys.TableTags(table.ID), map[string]string{catalog.AuditWritesTag: "true"}))
				table.SettingsRevision++
				return catalog.Write(transaction, table)
			}))

			ticket := new(admission.Ticket)
			ticket.Open(admission.NewGate(admission.Config{}), admission.Caller{}, nil)
			must(0, ticket.Start(ctx, time.Now(), false))
			if _, err := sender.Write(ticket, request); endsBeforeReply {
				_ = requireErrorCode(t, err, CodeOutcomeUnknown)
				time.Sleep(time.Second)
			} else {
				must(0, err)
			}
			requireEqual(t, "the write has committed", mustGetItem(t, f.otherNode, "accounts", request.Actions[0].Item) != nil, true)
			uses := ticket.Finish(false, admission.OutcomeSuccess, 0, time.Now())
			requireEqual(t, "IsAudited", slices.ContainsFunc(uses, func(use admission.TableUse) bool { return use.IsAudited }), true)
			ticket.Release()
		})
	}
	requireEqual(t, "whether each node owned a queue", forwardCount > 0 && forwardCount < queueCount, true)
}
