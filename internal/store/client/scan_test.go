package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// newFailingRangeHandler returns one row for each scan, but status for the one that begins at failingKey.
func newFailingRangeHandler(failingKey string, status wire.ReadStatus) func([]byte, rpc.Reply) {
	return func(request []byte, reply rpc.Reply) {
		operations, _ := wire.DecodeReadOperations(nil, request)
		var response []byte
		for _, operation := range operations {
			if string(operation.Begin) == failingKey {
				response = wire.AppendReadStatus(response, status)
			} else {
				response = wire.AppendReadRow(wire.AppendReadStatus(response, wire.ReadRows), operation.Begin, nil)
				response = wire.AppendReadRowsEnd(response, false)
			}
		}
		reply.Send(response)
	}
}

// Each range has one row. The scans read ahead from "b", and every replica refuses the range "d".
func TestFailingRangeAffectsOnlyTheScansThatNeedIt(t *testing.T) {
	for name, test := range map[string]struct {
		status      wire.ReadStatus
		expectedErr error
	}{
		"unavailable": {wire.ReadBehind, kv.ErrUnavailable},
		"busy":        {wire.ReadBusy, kv.ErrOverloaded},
		"too old":     {wire.ReadTooOld, kv.ErrVersionTooOld},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, storetest.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
				boundaries := [][]byte{[]byte("a"), []byte("b"), []byte("c"), []byte("d"), []byte("e")}
				laminatest.RequireNoError(t, f.Admin.SplitAt(f.newContext(5*time.Second), boundaries))
				time.Sleep(time.Second) // lets the client receive the range map
				f.requireCommit(f.client, "second")
				for _, machine := range f.Machines {
					machine.GetServer().Handle(wire.MethodRead, newFailingRangeHandler("d", test.status))
				}
				scanRows := func(rowLimit int) ([]kv.RangeResult, error) {
					read := kv.RangeRead{Range: kv.Range{Begin: []byte("a"), End: []byte("f")}, RowLimit: rowLimit}
					return f.client.GetRanges(f.newContext(2*time.Second), f.getVersion(), []kv.RangeRead{read})
				}
				if results, err := scanRows(3); err != nil || len(results[0].Rows) != 3 {
					t.Errorf("RowLimit 3: results %v, error %v; expected 3 rows", results, err)
				}
				if results, err := scanRows(4); !errors.Is(err, test.expectedErr) {
					t.Errorf("RowLimit 4: results %v, error %v; expected %v", results, err, test.expectedErr)
				}
			})
		})
	}
}
