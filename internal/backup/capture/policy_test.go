package capture

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
)

func TestLongerRetentionLastsADayBeyondItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := kvtest.NewModel()
		newRunner := func(retention time.Duration) *Runner {
			updatePolicy := func(context.Context, *kv.Transaction) (Policy, error) { return Policy{}, nil }
			return NewRunner(Config{Store: store, Retention: retention, UpdatePolicy: updatePolicy, Logger: slog.Default()})
		}
		coordinator := newRunner(time.Hour)
		coordinator.InitializeState(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		newRunner(100 * time.Hour).publishOptions(ctx)
		for _, expected := range []time.Duration{100 * time.Hour, time.Hour} {
			time.Sleep(23 * time.Hour)
			var policy Policy
			err := kv.RunTransaction(t.Context(), store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
				policy, err = coordinator.updatePolicy(t.Context(), transaction)
				return err
			})
			if err != nil || policy.Retention != expected {
				t.Errorf("the retention is %v, with the error %v; expected %v", policy.Retention, err, expected)
			}
		}
	})
}
