package storage

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestOnlyTheExactRowsOfSeveralRangesAreConfirmed(t *testing.T) {
	runScenario(t, func(h *harness, first *testNode) {
		h.startReplicas(2, thirdStorageID)
		rows := []kv.Row{{Key: []byte("x1"), Value: []byte("1")}, {Key: []byte("x2"), Value: []byte("2")}, {Key: []byte("x5"), Value: []byte{}}}
		for _, row := range rows {
			h.commitMutations(kv.Set(row.Key, row.Value))
		}
		for _, key := range []string{"x2", "x3", "x4"} {
			h.changeTopology(wire.Change{Split: []byte(key)})
		}
		h.runIdleTicks(time.Second)
		confirmRows := func(rows []kv.Row) error {
			return ConfirmRows(h.t.Context(), h.client, first.config.Locator, h.getPosition().Version, kv.PrefixRange([]byte("x")), rows)
		}
		requireNoError(h.t, confirmRows(rows))
		for name, wrongRows := range map[string][]kv.Row{
			"no rows":       nil,
			"no first row":  rows[1:],
			"no last row":   rows[:2],
			"an extra row":  slices.Insert(slices.Clone(rows), 2, kv.Row{Key: []byte("x3")}),
			"another value": {rows[0], {Key: rows[1].Key, Value: []byte("3")}, rows[2]},
		} {
			if err := confirmRows(wrongRows); err == nil || errors.Is(err, kv.ErrDisputed) {
				h.t.Errorf("with %s the error is %v, expected one that is not ErrDisputed", name, err)
			}
		}
	})
}
