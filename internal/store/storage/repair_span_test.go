package storage

import (
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func TestDamagedSpansOfOneRangeAreMergedUntilAFailure(t *testing.T) {
	topology := &wire.Topology{Ranges: []wire.KeyRange{{}, {Begin: []byte("m")}}}
	var r repairer
	for _, bounds := range []string{"ab", "cd", "ef", "gn", "op", "qr"} {
		r.damaged = append(r.damaged, kv.Range{Begin: []byte(bounds[:1]), End: []byte(bounds[1:])})
	}
	for _, test := range []struct {
		attemptCount int
		hasFailed    bool
		expected     string
	}{{1, false, "an"}, {1, true, "cd"}, {4, false, "op"}} {
		r.attemptCount, r.hasFailed = test.attemptCount, test.hasFailed
		if span := r.chooseSpan(topology); string(span.Begin)+string(span.End) != test.expected {
			t.Errorf("%+v: the span is %q to %q", test, span.Begin, span.End)
		}
	}
}
