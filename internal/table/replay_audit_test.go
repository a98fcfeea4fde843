package table

import (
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

func TestReplayIsAuditedAfterAnEarlierActionsTableIsDeleted(t *testing.T) {
	checkReplayIsAudited(t, nil)
	checkReplayIsAudited(t, catalog.ErrTableNotFound) // PartiQL finds the missing table before the write path does.
}

func checkReplayIsAudited(t *testing.T, refusal error) {
	synctest.Test(t, func(t *testing.T) {
		f, model := newModelPaymentFixture(t)
		mustWrite(t, f.service, makePayment("p1", "payer", "merchant", 25))
		must(0, kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			catalog.Delete(transaction, must(catalog.Read(t.Context(), transaction, "payments")))
			table := must(catalog.Read(t.Context(), transaction, "accounts"))
			must(0, metadata.WriteValue(transaction, keys.TableTags(table.ID), map[string]string{catalog.AuditWritesTag: "true"}))
			table.SettingsRevision++
			return catalog.Write(transaction, table)
		}))
		ticket := new(admission.Ticket)
		ticket.Open(admission.NewGate(admission.Config{}), admission.Caller{}, nil)
		must(0, ticket.Start(t.Context(), time.Now(), false))
		retry := makePayment("p1", "payer", "merchant", 25)
		retry.Refusal = refusal
		must(f.otherNode.Write(ticket, retry))
		uses := ticket.Finish(false, admission.OutcomeSuccess, 0, time.Now())
		requireEqual(t, "IsAudited", slices.ContainsFunc(uses, func(use admission.TableUse) bool { return use.IsAudited }), true)
		ticket.Release()
	})
}
