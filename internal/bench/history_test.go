package bench

import (
	"strings"
	"testing"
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
