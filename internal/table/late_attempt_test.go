package table

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// In these tests only the store's clocks advance. The node's clocks stand still, as on a frozen machine.

func makeDatedCredit(requestTime time.Time) *WriteRequest {
	request := makeSingleWrite(makeCredit("payer", 1))
	request.Identity = token.Identity{ClientToken: "credit", RequestTime: requestTime}
	return request
}

func TestDelayedAttemptIsReplayedOrRefused(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for _, clientSkew := range []time.Duration{-token.MaxClockSkew, 0, token.MaxClockSkew} {
			for _, bucketOffset := range []time.Duration{0, token.BucketSpan - time.Second} {
				synctest.Test(t, func(t *testing.T) {
					f, model := newModelPaymentFixture(t)
					model.AdvanceStoreTime(bucketOffset)
					readClientClock := func() time.Time { return must(model.GetReadVersion(t.Context())).WallTime.Add(clientSkew) }
					mustWrite(t, f.otherNode, makeDatedCredit(readClientClock()))
					model.AdvanceStoreTime(token.Window + token.MaxCallDuration)
					lastRetry := makeDatedCredit(readClientClock())
					for delay := time.Duration(0); delay < 2*token.MaxLifetime; delay += time.Minute {
						response, err := f.service.Write(t.Context(), lastRetry)
						if delay-clientSkew > token.MaxClockSkew {
							_ = requireErrorCode(t, err, CodeUnavailable)
						} else if err != nil || !response.IsReplay {
							t.Fatalf("skew %v, delay %v: response %+v, error %v; expected a replay", clientSkew, delay, response, err)
						}
						model.AdvanceStoreTime(time.Minute)
						f.clearExpiredTokens(t)
					}
					checkBalance(t, f.service, "payer", 101)
				})
			}
		}
	})
}

// Its duplicate could wait until that date has come, when the record would be gone.
func TestAttemptDatedFarAheadOfTheStoreIsRefused(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f, _ := newModelPaymentFixture(t)
		_, err := f.service.Write(t.Context(), makeDatedCredit(time.Now().Add(time.Hour)))
		_ = requireErrorCode(t, err, CodeUnavailable)
		checkBalance(t, f.service, "payer", 100)
	})
}

func TestAttemptFrozenBeforeItsCommitDoesNotRunAgain(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f, model := newModelPaymentFixture(t)
			f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
				f.faults.SetCommitHook(nil)
				mustWrite(t, f.otherNode, makeDatedCredit(time.Time{}))
				model.AdvanceStoreTime(token.MaxLifetime)
				return kvtest.NoFault
			})
			_, err := f.service.Write(t.Context(), makeDatedCredit(time.Time{}))
			_ = requireErrorCode(t, err, CodeUnavailable)
			checkBalance(t, f.service, "payer", 101)
		})
	})
}

func TestForwardThatWaitedInAPausedOwnerDoesNotRunAgain(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			_, model := newModelPaymentFixture(t)
			request := makeSingleWrite(makeCredit("payer", 1))
			request.Body = []byte("credit")
			var waitingMessage []byte
			sender := NewService(Config{Store: model, router: groupingRouter, PeerAddress: "sender", Forward: func(_ context.Context, _ string, message []byte) ([]byte, error) {
				waitingMessage = message
				return nil, errors.New("no reply")
			}})
			for i := range 50 { // One of these almost surely owns the item.
				must(0, sendHeartbeat(t, NewService(Config{Store: model, PeerAddress: formatID("owner", i)})))
			}
			must(0, sendHeartbeat(t, sender))
			mustWrite(t, sender, request)

			model.AdvanceStoreTime(token.MaxLifetime)
			owner := NewService(Config{Store: model, DecodeWrite: func(WriteOperation, []byte) (*WriteRequest, error) { return request, nil }})
			must(owner.HandleForward(t.Context(), waitingMessage))
			checkBalance(t, sender, "payer", 101)
		})
	})
}

func TestDelayedSchemaCallDoesNotRunAgain(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			model := teststore.NewModel(t)
			node, deleter := newOrdersNode(t, Config{Store: model}), newOrdersNode(t, Config{Store: model})
			deleter.caller.Token = token.Identity{InvocationID: "deletion", RequestTime: time.Now()}
			node.createTable()
			requireEqual(t, "DeleteTable error", deleter.deleteTable(), nil)
			node.createTable()
			model.AdvanceStoreTime(token.MaxLifetime)
			checkErrorCode(t, deleter.deleteTable(), CodeUnavailable)
			requireEqual(t, "status of the new table", node.describeTable().TableStatus, "ACTIVE")
		})
	})
}

func TestRefusedRetryIsNeverADefiniteFailure(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for _, fault := range []kvtest.Fault{kvtest.Overloaded, kvtest.Unavailable} {
			f := newPaymentFixture(t)
			f.faults.QueueFaults(fault)
			retry := makePayment("p", "payer", "shop", 30)
			retry.Identity.IsRetry = true
			_, err := f.service.Write(t.Context(), retry)
			_ = requireErrorCode(t, err, CodeOutcomeUnknown)
			mustWrite(t, f.otherNode, makePayment("p", "payer", "shop", 30)) // The first attempt arrives.
			checkBalance(t, f.service, "payer", 70)
		}
	})
}

func TestRetryThatFindsNoTableStopsTheFirstAttempt(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		node := newOrdersNode(t, Config{Store: teststore.NewModel(t)})
		first := makeSingleWrite(Action{TableName: "orders", Item: makeItem("id", "a")})
		first.Identity.InvocationID = "put"
		retry := *first
		retry.Identity.IsRetry = true
		_, err := node.Write(t.Context(), &retry)
		checkErrorCode(t, err, CodeResourceNotFound)
		node.createTable()
		_, err = node.Write(t.Context(), first)
		checkErrorCode(t, err, CodeResourceNotFound)
		requireEqual(t, "item count", node.countItems(""), 0)
	})
}

func TestEitherTokenProtectsACall(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		request := makePayment("p", "payer", "shop", 30)
		for i, identity := range []token.Identity{
			{ClientToken: "sdk-1", IdempotencyKey: "header-1"},
			{ClientToken: "sdk-2", IdempotencyKey: "header-1"},
			{ClientToken: "sdk-2"},
			{ClientToken: "sdk-1", IdempotencyKey: "header-2"},
			{IdempotencyKey: "header-2"},
			{ClientToken: "header-1", IdempotencyKey: "header-1"},
		} {
			request.Identity = identity
			requireEqual(t, formatID("IsReplay of call", i), mustWrite(t, f.service, request).IsReplay, i > 0)
		}
		checkBalance(t, f.service, "payer", 70)
		for _, name := range []string{"sdk-1", "sdk-2", "header-1", "header-2"} {
			requireEqual(t, "status of "+name, must(f.otherNode.LookupToken(t.Context(), name)).Status, TokenCommitted)
		}
	})
}

func TestConcurrentCallsThatShareOnlyTheHeaderApplyOnce(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		first, second := makeSingleWrite(makeCredit("payer", 1)), makeSingleWrite(makeCredit("shop", 1))
		first.Identity = token.Identity{ClientToken: "sdk-1", IdempotencyKey: "header"}
		second.Identity = token.Identity{ClientToken: "sdk-2", IdempotencyKey: "header"}
		f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
			f.faults.SetCommitHook(nil)
			mustWrite(t, f.otherNode, second)
			return kvtest.NoFault
		})
		_, err := f.service.Write(t.Context(), first)
		_ = requireErrorCode(t, err, CodeTokenMismatch)
		checkBalance(t, f.service, "payer", 100)
	})
}

func TestVersion1RecordReplaysForElevenMinutesAtAnyStoreTime(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		const version1Span, creditFingerprint = 11 * time.Minute, 0x168593f7397c7afe // As release 0.1.0 computes it.
		for storeTime := time.Second; storeTime < 2*token.BucketSpan; storeTime += version1Span / 2 {
			synctest.Test(t, func(t *testing.T) {
				f, model := newModelPaymentFixture(t)
				model.AdvanceStoreTime(storeTime)
				request := makeDatedCredit(time.Time{})
				callToken := token.New(request.Identity, token.Fingerprint{})
				key := keys.AppendToken(nil, callToken.GetDigests()[0], uint32(storeTime/version1Span)+1)
				must(0, kv.RunTransaction(t.Context(), model, kv.PriorityDefault, func(transaction *kv.Transaction) error {
					transaction.Write(kv.Set(key, binary.BigEndian.AppendUint64([]byte{1}, creditFingerprint)))
					return nil
				}))
				for range 11 {
					model.AdvanceStoreTime(time.Minute)
					f.clearExpiredTokens(t)
					must(0, f.service.tokens.Probe(t.Context(), model))
					requireEqual(t, "IsReplay", mustWrite(t, f.service, request).IsReplay, true)
				}
				model.AdvanceStoreTime(token.MaxLifetime)
				f.clearExpiredTokens(t)
				must(0, f.service.tokens.Probe(t.Context(), model))
				requireEqual(t, "lookup count", len(f.service.tokens.GetKeys(&callToken, new(keys.Arena), must(model.GetReadVersion(t.Context()))).Lookup), 2)
				requireEqual(t, "record count", countRows(model, key), 0)
			})
		}
	})
}
