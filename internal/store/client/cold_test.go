package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	coldRowCount, coldValueSize = 1200, 8 << 10
	coldScanRowCount            = 4
)

func getColdRow(index int) kv.Row {
	value := make([]byte, coldValueSize)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value) // It never fails.
	return kv.Row{Key: fmt.Appendf(nil, "cold%05d", index), Value: value}
}

// storeColdRows leaves more rows in table files than the caches hold, and makes the reads of those files slow.
func (f *fixture) storeColdRows(tableReadLatency time.Duration) (rows []kv.Row) {
	for len(rows) < coldRowCount {
		request := kv.CommitRequest{ReadVersion: f.getVersion()}
		for range 100 {
			row := getColdRow(len(rows))
			rows, request.Mutations = append(rows, row), append(request.Mutations, kv.Set(row.Key, row.Value))
		}
		_, err := f.client.Commit(f.newContext(5*time.Second), &request)
		laminatest.RequireNoError(f.t, err)
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(10 * time.Second)
	f.requireCommit(f.client, "second") // gives the client a recent version
	for _, machine := range f.Machines {
		machine.Disk.SetTableReadLatency(tableReadLatency)
	}
	return rows
}

// scanRows reads rows, which are consecutive, and compares the result with them.
func (f *fixture) scanRows(ctx context.Context, rows []kv.Row) error {
	read := kv.RangeRead{Range: kv.Range{Begin: rows[0].Key, End: []byte("cold~")}, RowLimit: len(rows)}
	results, _, err := f.client.GetCapabilities().FreshReader.GetFreshRanges(ctx, []kv.RangeRead{read})
	if err != nil {
		return err
	}
	for i, expected := range rows {
		if actual := results[0].Rows; len(actual) != len(rows) || !bytes.Equal(actual[i].Value, expected.Value) {
			f.t.Errorf("the scan from %q has %d rows, or a wrong value at index %d", read.Begin, len(actual), i)
		}
	}
	return nil
}

func (f *fixture) getRow(ctx context.Context, expected kv.Row) error {
	values, _, err := f.client.GetCapabilities().FreshReader.GetFresh(ctx, [][]byte{expected.Key})
	if err == nil && !bytes.Equal(values[0], expected.Value) {
		f.t.Errorf("key %q has a wrong value of %d bytes", expected.Key, len(values[0]))
	}
	return err
}

func TestColdReadsDelayNoHotRead(t *testing.T) {
	for name, test := range map[string]struct {
		scanRate         int
		tableReadLatency time.Duration
		mayOverload      bool
	}{
		"few scans":  {100, 10 * time.Millisecond, false},
		"many scans": {1500, 10 * time.Millisecond, false},
		"more scans than the slots of a few cores": {1500, 50 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, storetest.Options{NodeCount: 1}, func(t *testing.T, f *fixture) {
				const duration = 2 * time.Second
				rows := f.storeColdRows(test.tableReadLatency)
				gate := admission.NewGate(admission.Config{MaxSmallCalls: 4096, GetReadQueues: f.client.(*store.Connection).GetReadQueues})
				go gate.Run(t.Context())
				var hotReads, coldReads, scans readSeries
				var series sync.WaitGroup
				series.Go(func() {
					scans.sendCalls(f, gate, admission.KindRead, test.scanRate, duration, func(ctx context.Context, index int) error {
						return f.scanRows(ctx, rows[index*7919%(coldRowCount-coldScanRowCount):][:coldScanRowCount])
					})
				})
				series.Go(func() {
					coldReads.sendCalls(f, gate, admission.KindRead, 100, duration, func(ctx context.Context, index int) error {
						return f.getRow(ctx, rows[index*701%coldRowCount])
					})
				})
				hotReads.sendReads(f, gate, admission.KindRead, "hot", 1000, duration)
				series.Wait()
				hotReads.requireServed(t, "hot point reads", 5*time.Millisecond)
				coldReads.requireServed(t, "cold point reads", 6*test.tableReadLatency)
				if !test.mayOverload {
					scans.requireServed(t, "cold scans", 10*test.tableReadLatency)
				} else if scans.failureCount > scans.refusalCount {
					t.Errorf("%d scans failed, expected only the %d that were refused", scans.failureCount, scans.refusalCount)
				}
			})
		})
	}
}
