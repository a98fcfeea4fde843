package bench

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/bench/wire"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/table"
)

func TestHistoryIsLoadedReadAndChecked(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		config := newTestConfig(Peak)
		config.HistoryCount = 1000
		reports, errs := runGenerators(t, config, server.newClient(t, noFault), server.newClient(t, noFault))
		if errs[0] != nil || reports[0].Violations != 0 || reports[0].PaymentItems <= config.HistoryCount {
			t.Fatalf("errors %v, report %+v; expected no violation and over %d payments", errs, reports[0], config.HistoryCount)
		}
	})
}

func TestWrongHistoryItemIsAViolation(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		config := newTestConfig(Peak)
		config.HistoryCount = 1000
		report := runGenerator(t, server.newClient(t, func(call *interceptedCall) (int, string) {
			status, body := call.forward()
			if strings.HasPrefix(body, `{"Item":`) && strings.Contains(body, `"1998-`) {
				body = strings.Replace(body, statusSettled, statusPending, 1)
			}
			return status, body
		}), config)
		if report.ViolationsByCheck[CheckReadAfterWrite].Count == 0 {
			t.Errorf("violations %+v, expected one of %s", report.ViolationsByCheck, CheckReadAfterWrite)
		}
	})
}

func (s *testServer) ingestHistory(t *testing.T, config Config, loaderCount int) {
	var loaders errgroup.Group
	for loader := range loaderCount {
		config, client := config, s.newClient(t, noFault)
		config.GeneratorIndex, config.GeneratorCount = loader, loaderCount
		loaders.Go(func() error {
			return IngestHistory(t.Context(), client, HistoryStore{s.store, func(context.Context) {}}, config, io.Discard)
		})
	}
	if err := loaders.Wait(); err != nil {
		t.Fatal(err)
	}
}

// With few accounts the merchants' cycle repeats, and with many some of their hashes are equal.
func TestHistoryRowsAreGeneratedInKeyOrder(t *testing.T) {
	runWithServer(t, func(t *testing.T, server *testServer) {
		config := newTestConfig(Peak)
		config.HistoryCount = 1
		server.ingestHistory(t, config, 1)
		tables, err := table.NewService(table.Config{Store: server.store}).FindTables(t.Context(), []string{config.listTableNames()[paymentsTable]}, true)
		if err != nil {
			t.Fatal(err)
		}
		for accountCount, historyCount := range map[int64]int64{100: 1000, 150_000: 150_000} {
			data := newDataset(&Plan{AccountCount: accountCount, HistoryCount: historyCount})
			for i, space := range data.listKeySpaces(tables[0]) {
				encoder, previousKey, rowCount := data.newHistoryEncoder(tables[0]), "", int64(0)
				for _, part := range slices.Concat(space.divideShare(0, 2, 3), space.divideShare(1, 2, 5)) {
					for number := range part {
						key := string(encoder.encodeRow(&space, number).Key)
						if key <= previousKey {
							t.Fatalf("key space %d has %q after %q", i, key, previousKey)
						}
						previousKey, rowCount = key, rowCount+1
					}
				}
				if rowCount != historyCount {
					t.Errorf("key space %d has %d rows, expected %d", i, rowCount, historyCount)
				}
			}
		}
	})
}

func TestIngestedHistoryIsWholeAndServesSeveralRuns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		model, config := kvtest.NewCapableModel(), newTestConfig(Peak)
		service := table.NewService(table.Config{Store: model})
		server := &testServer{protocol.NewHandler(service), model}
		config.AccountCount, config.HistoryCount, config.ReuseHistory = 100, 500, true
		server.ingestHistory(t, config, 3)
		reports, err := service.Verify(t.Context(), nil)
		if err != nil || reports[0].ProblemCount > 0 || reports[0].ItemCount != 500 || reports[0].EntryCount != 500*indexCount {
			t.Fatalf("the check of the table gave %+v, error %v", reports, err)
		}
		clients := []*wire.Client{server.newClient(t, noFault), server.newClient(t, noFault)}
		for run := range clients {
			config.Seed++
			reports, errs := runGenerators(t, config, clients[run:]...)
			if errs[0] != nil || reports[0].Violations != 0 || reports[0].PaymentItems == 0 || reports[0].SampledPayments != 500+reports[0].PaymentItems {
				t.Fatalf("run %d: errors %v, report %+v", run, errs, reports[0])
			}
		}
		config.HistoryCount++
		if _, err := Run(t.Context(), server.newClient(t, noFault), config, io.Discard); err == nil || !strings.Contains(err.Error(), "no complete history") {
			t.Errorf("another --history gave %v, expected a refusal", err)
		}
	})
}

func TestChecksOfAReusedHistoryFindLostRows(t *testing.T) {
	for name, testCase := range map[string]struct {
		operation wire.Operation
		// The fault applies to responses that have marker.
		marker   string
		expected Check
	}{
		"history item": {wire.BatchGetItem, `"1998-`, CheckAppliedOnce},
		"own item":     {wire.BatchGetItem, `"2000-`, CheckAppliedOnce},
		"index entry":  {wire.Query, `"device_id"`, CheckIndex},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, server *testServer) {
				config := newTestConfig(Peak)
				config.HistoryCount, config.ReuseHistory = 100, true
				server.ingestHistory(t, config, 1)
				var isMeasured atomic.Bool
				config.OnMeasured = func(*Report) error {
					isMeasured.Store(true)
					return nil
				}
				report := runGenerator(t, server.newClient(t, func(call *interceptedCall) (int, string) {
					status, body := call.forward()
					if call.operation == testCase.operation && strings.Contains(body, testCase.marker) && isMeasured.CompareAndSwap(true, false) {
						body = "{}"
					}
					return status, body
				}), config)
				if report.ViolationsByCheck[testCase.expected].Count == 0 {
					t.Errorf("violations %+v, expected one of %s", report.ViolationsByCheck, testCase.expected)
				}
			})
		})
	}
}
