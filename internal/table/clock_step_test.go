package table

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// runMaintenanceFor advances the store's clocks by about duration, in steps between which the periodic tasks run.
func runMaintenanceFor(model *kvtest.Model, duration time.Duration) {
	const stepDuration, taskDuration = 8 * time.Minute, 65 * time.Second
	for ; duration > 0; duration -= stepDuration {
		model.AdvanceStoreTime(stepDuration - taskDuration)
		time.Sleep(taskDuration)
	}
}

func TestRecordOutlivesItsAttemptsAfterABackwardClockStep(t *testing.T) {
	const step = 3 * time.Hour
	for _, ageAtStep := range []time.Duration{0, 72 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			model := kvtest.NewModel()
			node, pausedNode := newOrdersNode(t, Config{Store: model}), newOrdersNode(t, Config{Store: model})
			node.start()
			node.createTable()
			must(0, pausedNode.tokens.Probe(t.Context(), model))
			body := generateBytes(rand.New(rand.NewPCG(1, 1)), 50_000)
			node.putOrder("order", "body", body)
			readClock := func() time.Time { return must(model.GetReadVersion(t.Context())).WallTime }
			// The result refers to the chunks that the write drops.
			request := makeSingleWrite(Action{TableName: "orders", Item: makeItem("id", "order")})
			request.ReturnValues, request.Identity = ReturnAllOld, token.Identity{ClientToken: "put", RequestTime: readClock()}
			mustWrite(t, node.Service, request)
			node.caller.Token = token.Identity{InvocationID: "creation", RequestTime: request.Identity.RequestTime}
			node.createTable(`"TableName": "other"`)

			runMaintenanceFor(model, ageAtStep+time.Minute)
			model.ShiftClock(-step)
			model.ResetWallTime()
			node.putOrder("after the step")
			runMaintenanceFor(model, request.Identity.RequestTime.Sub(readClock()))
			for _, service := range []*Service{node.Service, pausedNode.Service} {
				response := mustWrite(t, service, request)
				requireEqual(t, "IsReplay", response.IsReplay, true)
				requireEqual(t, "the result is the old item", response.Attributes.Equal(makeItem("id", "order", "body", body)), true)
			}
			restartedNode := newOrdersNode(t, Config{Store: model})
			restartedNode.caller = node.caller
			restartedNode.createTable(`"TableName": "other"`)
			requireEqual(t, "status", must(NewService(Config{Store: model}).LookupToken(t.Context(), "put")).Status, TokenCommitted)

			runMaintenanceFor(model, 2*token.MaxLifetime)
			requireEqual(t, "token record count", len(model.ListRows(keys.TokenRange())), 0)
			requireEqual(t, "chunk count", countRows(model, keys.ChunkPrefix(node.readDescriptor().ID)), 0)
		})
	}
}

func TestOnlyBucketsBeforeABackwardClockStepOfUpToADayAreRetained(t *testing.T) {
	for step, expectedCount := range map[time.Duration]int{0: 0, 20 * time.Second: 0, 10 * time.Hour: 2, 10_000 * time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			model := kvtest.NewModel()
			var layout token.Layout
			maxCount := 0
			for elapsed := time.Duration(0); elapsed < 5*token.BucketSpan; elapsed += token.RetentionUpdateInterval {
				must(0, kv.RunTransaction(t.Context(), model, kv.PriorityCleanup, func(transaction *kv.Transaction) error {
					return token.UpdateRetention(t.Context(), transaction)
				}))
				if elapsed == token.BucketSpan-token.RetentionUpdateInterval { // The next bucket may have records before its next sample.
					model.ShiftClock(-step)
					model.ResetWallTime()
				}
				model.AdvanceStoreTime(token.RetentionUpdateInterval)
				must(0, layout.Probe(t.Context(), model))
				lookup := layout.GetKeys(new(token.New(token.Identity{}, token.Fingerprint{})), new(keys.Arena), must(model.GetReadVersion(t.Context()))).Lookup
				maxCount = max(maxCount, len(lookup)-2)
			}
			requireEqual(t, "retained bucket count after a step of "+step.String(), maxCount, expectedCount)
		})
	}
}

func TestAttemptDelayedAcrossABackwardClockStepAppliesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stepBack := func(model *kvtest.Model) { model.ShiftClock(-token.MaxLifetime) }
		requireEqual(t, "failure", runDelayedCredit(t, makeDatedCredit(time.Now()), stepBack), "")
	})
}

// Wall time runs slow throughout, so a date stays admissible for the longest store time.
func TestNoAttemptOutlivesItsRecordWhileTheWallTimeSlews(t *testing.T) {
	const lastSendDelay = token.Window + token.MaxCallDuration
	for _, bucketOffset := range []time.Duration{0, token.BucketSpan - time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f, model := newModelPaymentFixture(t)
			model.ShiftClock(-24 * time.Hour)
			model.AdvanceStoreTime(bucketOffset)
			firstDate := must(model.GetReadVersion(t.Context())).WallTime.Add(token.MaxClockSkew + 29*time.Second)
			mustWrite(t, f.otherNode, makeDatedCredit(firstDate))
			for range token.MaxLifetime / (10 * time.Second) {
				model.AdvanceStoreTime(10 * time.Second)
				if response, err := f.service.Write(t.Context(), makeDatedCredit(firstDate.Add(lastSendDelay))); err == nil {
					requireEqual(t, "IsReplay", response.IsReplay, true)
				}
			}
			checkBalance(t, f.service, "payer", 101)
		})
	}
}
