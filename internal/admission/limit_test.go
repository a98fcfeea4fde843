package admission

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestLimitsAreClusterWideHoweverCallsAreSpread(t *testing.T) {
	const limit, duration = 200, 20 * time.Second
	use := TableUse{Table: "orders", MaxUnitsPerSecond: 5 * limit}
	calls := map[string]func(*Gate) error{
		"access key": func(gate *Gate) error {
			return runCall(gate, Caller{AccessKeyID: "batch", MaxCallsPerSecond: limit}, spendFor(1, 0))
		},
		"table": func(gate *Gate) error {
			return runCall(gate, Caller{}, func(ctx context.Context) error {
				err := UseTable(ctx, use)
				if err == nil {
					ChargeUnits(ctx, use, 5)
				}
				return err
			})
		},
	}
	for name, call := range calls {
		for _, offeredRates := range [][]int{{1000, 0, 0}, {500, 500, 500}, {1000, 50, 10}, {120, 30, 10}} {
			t.Run(fmt.Sprint(name, offeredRates), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					store, offeredTotal := kvtest.NewModel(), 0
					var admittedCount atomic.Int64
					var running sync.WaitGroup
					const warmup = 5 * time.Second
					for _, rate := range offeredRates {
						gate := startGateOnStore(t, Config{}, store)
						offeredTotal += rate
						repeatUntil(&running, time.Now().Add(warmup+duration), min(rate, 1), func() {
							if err := call(gate); err == nil {
								admittedCount.Add(1)
							} else if _, isLimit := errors.AsType[*LimitError](err); !isLimit || !errors.Is(err, kv.ErrOverloaded) {
								t.Error(err)
							}
							time.Sleep(time.Second / time.Duration(rate))
						})
					}
					time.Sleep(warmup)
					admittedCount.Store(0)
					running.Wait()
					actual, expected := float64(admittedCount.Load())/duration.Seconds(), float64(min(limit, offeredTotal))
					if actual < 0.95*expected || actual > 1.05*expected {
						t.Errorf("%.0f calls a second were admitted, expected %.0f", actual, expected)
					}
				})
			})
		}
	}
}

func TestUsageSeriesAreBoundedAndEndWithTheirTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := prometheus.NewRegistry()
		gate := startGate(t, Config{Registerer: registry, HasTable: func(_ context.Context, name string) bool { return name == "table-0" }})
		for index := range 2 * maxUsageNames {
			laminatest.RequireNoError(t, runCall(gate, Caller{AccessKeyID: "key"}, func(ctx context.Context) error {
				return UseTable(ctx, TableUse{Table: fmt.Sprint("table-", index)})
			}))
		}
		for _, expected := range []int{maxUsageNames + 1, 2} { // One series is that of the other tables.
			count, err := testutil.GatherAndCount(registry, "lamina_api_table_cost_bytes_total")
			laminatest.RequireNoError(t, err)
			laminatest.RequireEqual(t, "series count", count, expected)
			time.Sleep(2 * usageSweepInterval)
		}
	})
}

func TestRefusedUseStaysRefusedAndDebtIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, use := NewGate(Config{}), TableUse{Table: "orders", MaxUnitsPerSecond: 10}
		useTwice := func(ctx context.Context) error {
			_ = UseTable(ctx, use) // A read repeats its first attempt after any error.
			err := UseTable(ctx, use)
			if err == nil {
				ChargeUnits(ctx, use, 1e6)
			}
			return err
		}
		laminatest.RequireNoError(t, runCall(gate, Caller{}, useTwice))
		if err := runCall(gate, Caller{}, useTwice); !errors.Is(err, kv.ErrOverloaded) {
			t.Errorf("the error above the limit is %v, expected a LimitError", err)
		}
		time.Sleep(61 * time.Second)
		laminatest.RequireNoError(t, runCall(gate, Caller{}, useTwice))
	})
}
