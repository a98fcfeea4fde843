package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

func newTestDataset(workload Workload) *dataset {
	return newDataset(&Plan{Workload: workload, AccountCount: 30_000, Seed: 1})
}

func TestItemsHaveDocumentedSizeAndInvertibleIDs(t *testing.T) {
	const id = 12_345
	data := newTestDataset(Peak)
	sample := data.samplePayment(rand.New(rand.NewPCG(1, 1)), id, time.Second)
	for table, test := range map[tableID]struct {
		text                 []byte
		attributeCount, size int
	}{
		accountsTable: {data.appendAccountItem(nil, id), 8, 300},
		paymentsTable: {data.appendPaymentItem(nil, &sample), 14, 600},
	} {
		var attributes map[string]any
		if err := json.Unmarshal(test.text, &attributes); err != nil || len(attributes) != test.attributeCount {
			t.Errorf("%s has %d attributes and error %v, expected %d", test.text, len(attributes), err, test.attributeCount)
		}
		var item image
		item.decode(wire.NewDecoder(test.text))
		if item.size < test.size*95/100 || item.size > test.size*110/100 {
			t.Errorf("%s has size %d, expected about %d", test.text, item.size, test.size)
		}
		if actual := data.newElement(table, &item).ID; actual != id {
			t.Errorf("%s has id %d, expected %d", test.text, actual, id)
		}
	}
}

func TestTimestampsHaveFixedWidth(t *testing.T) {
	data := &dataset{epoch: time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)}
	text := data.appendTimestamp(nil, time.Second)
	if runTime, err := data.parseTimestamp(text); string(text) != "2027-01-02T03:04:06.000000Z" || runTime != time.Second {
		t.Errorf("timestamp %q parses as %s with error %v", text, runTime, err)
	}
}

func TestWorkloadDistributions(t *testing.T) {
	const sampleCount = 200_000
	const zipfRank1 = 0.129 // of 1,000 merchants
	names := []string{"credits the hot merchant", "debits the hot merchant", "is declined", "is large"}
	for workload, expected := range map[Workload][]float64{
		Peak:       {zipfRank1, 0, 0.01, 0},
		Uniform:    {0.001, 0, 0.01, 0},
		TokenOnly:  {zipfRank1, 0, 0, 0},
		HotAccount: {0.9, 0.1, 0.01, 0},
		LargeItems: {zipfRank1, 0, 0.01, 0.02},
	} {
		data, random := newTestDataset(workload), rand.New(rand.NewPCG(1, 1))
		actual := make([]float64, len(names))
		for range sampleCount {
			p := data.samplePayment(random, 0, 0)
			for index, matches := range []bool{p.merchant == data.hotMerchant, p.payer == data.hotMerchant, p.amount >= declinedAmount, p.receiptSize > 0} {
				if matches {
					actual[index] += 1.0 / sampleCount
				}
			}
		}
		for index, name := range names {
			if standardError := math.Sqrt(expected[index] / sampleCount); math.Abs(actual[index]-expected[index]) > 4*standardError {
				t.Errorf("%s: the fraction that %s is %g, expected %g", workload, name, actual[index], expected[index])
			}
		}
	}
}

func BenchmarkDecodePaymentImage(b *testing.B) {
	text := newTestDataset(Peak).appendPaymentItem(nil, &payment{amount: 100})
	var item image
	b.ReportAllocs()
	for b.Loop() {
		item.decode(wire.NewDecoder(text))
	}
}

func BenchmarkBuildPayRequest(b *testing.B) {
	w := &worker{generator: &generator{data: newTestDataset(Peak)}}
	p := &payment{amount: 100}
	b.ReportAllocs()
	for b.Loop() {
		w.buildPayRequest(p)
	}
}
