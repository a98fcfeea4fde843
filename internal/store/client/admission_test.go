package client

import (
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestCallersShedSmallCommitsUpToTheirLimit(t *testing.T) {
	for _, admission := range []wire.Admission{{ShedPercent: 25}, {ShedPercent: 75}} {
		var c Client
		c.versions.observeState(wire.LeaderState{Admission: admission}, time.Now())
		share, shedPercent := c.GetAdmittedShare(), getShedPercent(admission, &kv.CommitRequest{}, 1, 0)
		if share != float64(100-admission.ShedPercent)/100 || shedPercent != 0 {
			t.Errorf("%+v: the admitted share is %v, and the client sheds %d%%", admission, share, shedPercent)
		}
	}
}

func TestCostlyCommitsAreShedFirst(t *testing.T) {
	const paymentBytes = 6 << 10
	for name, test := range map[string]struct {
		request kv.CommitRequest
		size    int64
		// expected is for no pressure, a backlog in the client, shed bulk commits, and 86% of all shed.
		expected [4]int
	}{
		"payment":           {kv.CommitRequest{}, paymentBytes, [4]int{0, 0, 0, 30}},
		"group of payments": {kv.CommitRequest{CallCount: 100}, 100 * paymentBytes, [4]int{0, 0, 0, 30}},
		"large transaction": {kv.CommitRequest{}, 100 * paymentBytes, [4]int{0, 100, 100, 100}},
		"background":        {kv.CommitRequest{Priority: kv.PriorityBackground}, 1, [4]int{0, 100, 100, 100}},
		"cleanup":           {kv.CommitRequest{Priority: kv.PriorityCleanup}, 1 << 20, [4]int{}},
	} {
		actual := [4]int{
			getShedPercent(wire.Admission{}, &test.request, test.size, 0),
			getShedPercent(wire.Admission{}, &test.request, test.size, maxPendingBulkBytes),
			getShedPercent(wire.Admission{ShedsBackground: true}, &test.request, test.size, 0),
			getShedPercent(wire.Admission{ShedsBackground: true, ShedPercent: 86}, &test.request, test.size, 0),
		}
		if actual != test.expected {
			t.Errorf("%s: shed percentages %v, expected %v", name, actual, test.expected)
		}
	}
}
