package table

import (
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/kv/teststore"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

func (f *paymentFixture) clearExpiredTokens(t *testing.T) {
	err := kv.RunTransaction(t.Context(), f.store, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
		for shard := range keys.TokenShardCount {
			transaction.Write(kv.ClearRange(token.GetExpiredRange(uint8(shard), transaction.At.StoreTime)))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRetryReplaysThroughoutTheWindow(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for _, bucketOffset := range []time.Duration{0, token.BucketSpan / 2, token.BucketSpan - time.Millisecond} {
			for _, wallJump := range []time.Duration{0, time.Hour, -time.Hour} {
				synctest.Test(t, func(t *testing.T) {
					f, model := newModelPaymentFixture(t)
					model.AdvanceStoreTime(bucketOffset)
					mustWrite(t, f.service, makePayment("p", "payer", "shop", 30))
					model.ShiftClock(wallJump)
					model.ResetWallTime()
					model.AdvanceStoreTime(9*time.Minute + 59*time.Second)
					f.clearExpiredTokens(t)
					if !mustWrite(t, f.otherNode, makePayment("p", "payer", "shop", 30)).IsReplay {
						t.Errorf("no replay at bucket offset %v with a wall clock jump of %v", bucketOffset, wallJump)
					}
					checkBalance(t, f.service, "payer", 70)

					model.AdvanceStoreTime(token.MaxLifetime - token.Window + time.Second)
					f.clearExpiredTokens(t)
					if rows := f.listRows(t, keys.TokenShardPrefix(0)[:1]); len(rows) > 0 {
						t.Errorf("%d token records outlived MaxLifetime", len(rows))
					}
				})
			}
		}
	})
}

func TestAttemptsRacingAcrossABucketBoundaryConflict(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f, model := newModelPaymentFixture(t)
			model.AdvanceStoreTime(token.BucketSpan - time.Second)
			// The requests share no item, so only the token's conflict key can abort the first.
			first, second := makeSingleWrite(makeCredit("payer", 1)), makeSingleWrite(makeCredit("shop", 1))
			first.Identity.ClientToken, second.Identity.ClientToken = "shared", "shared"
			f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault {
				f.faults.SetCommitHook(nil)
				model.AdvanceStoreTime(2 * time.Second)
				mustWrite(t, f.otherNode, second)
				return kvtest.NoFault
			})
			_, err := f.service.Write(t.Context(), first)
			_ = requireErrorCode(t, err, CodeTokenMismatch)
			checkBalance(t, f.service, "payer", 100)
		})
	})
}

func TestUnknownCommitIsSettledThroughTheToken(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		identities := []token.Identity{{ClientToken: "t"}, {InvocationID: "i"}, {}}
		for _, fault := range []kvtest.Fault{kvtest.UnknownCommitted, kvtest.UnknownNotCommitted, kvtest.UnknownDelayed} {
			for _, identity := range identities {
				f := newPaymentFixture(t)
				f.faults.QueueFaults(fault, kvtest.Overloaded)
				request := makeSingleWrite(makeCredit("payer", 5))
				request.Identity, request.ReturnValues = identity, ReturnUpdatedNew
				if actual := mustWrite(t, f.service, request).Attributes; !actual.Equal(makeItem("balance", 105)) {
					t.Errorf("fault %d, identity %+v: attributes are %v", fault, identity, actual)
				}
				for _, err := range f.faults.CommitDelayed(t.Context()) {
					if !errors.Is(err, kv.ErrConflict) {
						t.Errorf("the delayed commit ended with %v, expected a conflict", err)
					}
				}
				checkBalance(t, f.service, "payer", 105)
			}
		}
	})
}

func TestDeclineReplaysAfterTheBalanceRises(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		_, original := f.service.Write(t.Context(), makePayment("p", "payer", "shop", 500))
		reasons := requireErrorCode(t, original, CodeTransactionCanceled).Reasons
		if reasons[0].Code != ReasonNone || reasons[1].Code != ReasonConditionFailed || !reasons[1].Item.Equal(makeItem("account_id", "payer", "balance", 100)) {
			t.Errorf("reasons are %v", reasons)
		}
		mustWrite(t, f.service, makeSingleWrite(makeCredit("payer", 900)))
		if _, replay := f.otherNode.Write(t.Context(), makePayment("p", "payer", "shop", 500)); !reflect.DeepEqual(replay, original) {
			t.Errorf("replay is %v, expected %v", replay, original)
		}
		checkBalance(t, f.service, "payer", 1000)

		mustWrite(t, f.service, makePayment("q", "payer", "shop", 500))
		for clientToken, expected := range map[string]TokenStatus{"p": TokenRejected, "q": TokenCommitted, "r": TokenNotFound} {
			if actual := must(f.service.LookupToken(t.Context(), clientToken)); actual.Status != expected {
				t.Errorf("token %s has status %s, expected %s", clientToken, actual.Status, expected)
			}
		}
	})
}

func TestTokenScope(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		explicit, invocation := token.Identity{ClientToken: "t", AccessKey: "a"}, token.Identity{InvocationID: "i", AccessKey: "a"}
		for name, test := range map[string]struct {
			first, second   token.Identity
			secondUpdate    string
			expectedBalance int
		}{
			"explicit token survives key rotation": {explicit, token.Identity{ClientToken: "t", AccessKey: "b"}, "ADD balance :0", 101},
			"spelling is ignored":                  {explicit, explicit, "add  balance  :0", 101},
			"invocation id replays":                {invocation, invocation, "ADD balance :0", 101},
			"invocation id survives key rotation":  {invocation, token.Identity{InvocationID: "i", AccessKey: "b"}, "ADD balance :0", 101},
			"invocation id is per request":         {invocation, invocation, "SET balance = balance + :0", 102},
			"no id":                                {token.Identity{}, token.Identity{}, "ADD balance :0", 102},
		} {
			t.Run(name, func(t *testing.T) {
				f := newPaymentFixture(t)
				request := makeSingleWrite(makeCredit("payer", 1))
				request.Identity = test.first
				mustWrite(t, f.service, request)
				request.Identity, request.Actions[0].Update = test.second, compileUpdate(test.secondUpdate, 1)
				mustWrite(t, f.otherNode, request)
				checkBalance(t, f.service, "payer", test.expectedBalance)
			})
		}
	})
}

func TestRetryableErrors(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			storeErr    error
			commitFault kvtest.Fault
			isRetry     bool
			expected    ErrorCode
		}{
			"overloaded":                       {storeErr: kv.ErrOverloaded, expected: CodeThrottling},
			"unreachable":                      {storeErr: kv.ErrUnavailable, expected: CodeUnavailable},
			"retry refused before token read":  {storeErr: kv.ErrOverloaded, isRetry: true, expected: CodeOutcomeUnknown},
			"retry refused after token read":   {commitFault: kvtest.Overloaded, isRetry: true, expected: CodeOutcomeUnknown},
			"commits unknown until a deadline": {commitFault: kvtest.UnknownNotCommitted, expected: CodeOutcomeUnknown},
		} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					f, _ := newModelPaymentFixture(t)
					f.faults.SetError(test.storeErr)
					f.faults.SetCommitHook(func(context.Context, *kv.CommitRequest) kvtest.Fault { return test.commitFault })
					request := makePayment("p", "payer", "shop", 1)
					request.Identity.IsRetry = test.isRetry
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					_, err := f.service.Write(ctx, request)
					_ = requireErrorCode(t, err, test.expected)
				})
			})
		}
	})
}

// In each case the service's recent version predates the other node's change.
func TestNoAnswerLeavesOnAStaleRead(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		key := makeItem("account_id", "payer")
		t.Run("failed condition", func(t *testing.T) {
			f := newPaymentFixture(t)
			mustWrite(t, f.otherNode, makeSingleWrite(makeCredit("payer", 900)))
			mustWrite(t, f.service, makePayment("p", "payer", "shop", 500))
			checkBalance(t, f.service, "payer", 500)
		})
		t.Run("no-op write", func(t *testing.T) {
			f := newPaymentFixture(t)
			mustWrite(t, f.otherNode, makeSingleWrite(makeCredit("payer", 900)))
			mustWrite(t, f.service, makeSingleWrite(Action{TableName: "accounts", Item: key.With("balance", toValue(100))}))
			checkBalance(t, f.service, "payer", 100)
		})
		t.Run("data-dependent validation error", func(t *testing.T) {
			f := newPaymentFixture(t)
			mustWrite(t, f.otherNode, makeSingleWrite(Action{TableName: "accounts", Item: key.With("bonus", toValue(7))}))
			mustWrite(t, f.service, makeSingleWrite(Action{Kind: ActionUpdate, TableName: "accounts", Item: key, Update: compileUpdate("SET balance = bonus")}))
			checkBalance(t, f.service, "payer", 7)
		})
		t.Run("missing table", func(t *testing.T) {
			f := newPaymentFixture(t)
			storeDescriptor(t, f.store, "recent", makeKeySchema(1, "account_id:S"))
			mustWrite(t, f.service, makeSingleWrite(Action{TableName: "recent", Item: key}))
		})
	})
}

func TestWriteInFlightCannotMissANewIndex(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		f.faults.SetCommitHook(func(ctx context.Context, _ *kv.CommitRequest) kvtest.Fault {
			f.faults.SetCommitHook(nil)
			err := updateDescriptor(ctx, f.store, "accounts", func(table *catalog.Table) bool {
				table.Indexes = []*catalog.Index{{ID: 99, Name: "by_balance", KeySchema: makeKeySchema(1, "balance:N"), Projection: catalog.ProjectKeysOnly, State: catalog.IndexBackfilling}}
				return true
			})
			if err != nil {
				t.Error(err)
			}
			return kvtest.NoFault
		})
		// The update leaves the index key unchanged, but the index is backfilling.
		mustWrite(t, f.service, makeSingleWrite(Action{Kind: ActionUpdate, TableName: "accounts", Item: makeItem("account_id", "payer"), Update: compileUpdate("SET note = :0", "x")}))
		if rows := f.listRows(t, keys.IndexPrefix(99)); len(rows) != 1 {
			t.Errorf("the new index has %d entries, expected 1", len(rows))
		}
	})
}

func TestResultLargerThanAStoreValueReplays(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		request := &WriteRequest{Operation: TransactWriteItems, Identity: token.Identity{ClientToken: "t"}}
		for i := range 100 {
			key := makeItem("account_id", formatID("account", i))
			mustWrite(t, f.service, makeSingleWrite(Action{TableName: "accounts", Item: key.With("note", toValue(strings.Repeat("n", 5000+100*i)))}))
			request.Actions = append(request.Actions, Action{
				Kind: ActionConditionCheck, TableName: "accounts", Item: key, Condition: compileCondition("attribute_not_exists(note)"), ReturnOldOnFailure: true,
			})
		}
		_, original := f.service.Write(t.Context(), request)
		if size := requireErrorCode(t, original, CodeTransactionCanceled).Reasons[99].Item.Size(); size < 14_900 {
			t.Errorf("the last old image has %d bytes", size)
		}
		if _, replay := f.otherNode.Write(t.Context(), request); !reflect.DeepEqual(replay, original) {
			t.Errorf("the replay differs from the original: %v", replay)
		}
	})
}

func TestTransactionCapacityAndItsReplay(t *testing.T) {
	teststore.RunWithAndWithoutCapabilities(t, func(t *testing.T) {
		f := newPaymentFixture(t)
		request := makePayment("p", "payer", "shop", 1)
		request.ReturnCapacity, request.ReturnCollectionMetrics = CapacityIndexes, true
		metrics := []CollectionMetrics{{TableName: "payments", PartitionKey: makeItem("payer_id", "payer")[0]}}
		var indexes []IndexCapacity
		for _, name := range []string{"by_time", "by_stage", "by_order", "by_device", "by_merchant"} {
			indexes = append(indexes, IndexCapacity{IndexName: name, IsLocal: name == "by_time", Units: 1})
		}
		written := []ConsumedCapacity{{TableName: "payments", IsWrite: true, TableUnits: 2, Indexes: indexes}, {TableName: "accounts", IsWrite: true, TableUnits: 4}}
		replayed := []ConsumedCapacity{{TableName: "payments", TableUnits: 2}, {TableName: "accounts", TableUnits: 4}}
		for _, expected := range []WriteResponse{
			{Capacity: written, CollectionMetrics: metrics},
			{Capacity: replayed, CollectionMetrics: metrics, IsReplay: true},
		} {
			if actual := mustWrite(t, f.service, request); !reflect.DeepEqual(actual, expected) {
				t.Errorf("response is %+v, expected %+v", actual, expected)
			}
		}
	})
}
