package bench

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

// Nearly all of the status index is one partition, and so one Scan segment. The Scan
// reads that partition's first window of created_at, and parallel queries read the others.
const settledWindow = time.Second

// listWindowBounds returns the first key of each window that is queried, and then lastWindowEnd.
// They are timestamps without the final Z, which no entry equals.
func (g *generator) listWindowBounds() (bounds []string) {
	addBound := func(runTime time.Duration) {
		bounds = append(bounds, strings.TrimSuffix(string(g.data.appendTimestamp(nil, runTime)), "Z"))
	}
	if g.config.ReuseHistory {
		addBound(0)
	} else {
		historyStep := 1 + g.config.HistoryCount/int64(historyWindowCount*g.config.GeneratorCount)
		for number := -g.config.HistoryCount; number < 0; number += historyStep {
			addBound(g.data.getHistoryTime(number))
		}
	}
	for start, end := settledWindow, slices.Max(g.config.listPeriodEnds()); start <= end+settledWindow; start += settledWindow {
		addBound(start)
	}
	return append(bounds, lastWindowEnd)
}

// scanStatusSegment summarizes the entries of a segment that no window's query returns.
func (g *generator) scanStatusSegment(ctx context.Context, prefix string) (*tableSummary, error) {
	var (
		summary   tableSummary
		isQueried bool
	)
	firstQueried := []byte(g.listWindowBounds()[0])
	return &summary, g.readPages(ctx, wire.Scan, prefix, func(item *image) {
		isQueried = string(item.values[attributeStatus]) == statusSettled && bytes.Compare(item.values[attributeCreatedAt], firstQueried) >= 0 &&
			string(item.values[attributeCreatedAt]) < lastWindowEnd
		if !isQueried {
			summary.Entries[statusIndex].Add(g.data.newElement(paymentsTable, item), 1)
		}
	}, func(lastEvaluatedKey []byte) []byte {
		if !isQueried {
			return lastEvaluatedKey
		}
		return fmt.Appendf(nil, `{"status":{"S":%q},"created_at":{"S":%q},"payer_id":{"S":"0"},"payment_id":{"S":"0"}}`, statusSettled, lastWindowEnd)
	})
}

// lastWindowEnd sorts after every timestamp.
const lastWindowEnd = "~"

// formatWindowQuery returns the body of a Query of the status index, without its final brace.
func (g *generator) formatWindowQuery(status, begin, end string) string {
	return fmt.Sprintf(`{"TableName":%q,"IndexName":%q,"KeyConditionExpression":"#s = :s AND created_at BETWEEN :begin AND :end",`+
		`"ExpressionAttributeNames":{"#s":"status"},"ExpressionAttributeValues":{":s":{"S":%q},":begin":{"S":%q},":end":{"S":%q}}`,
		g.tableNames[paymentsTable], paymentIndexes[statusIndex].name, status, begin, end)
}

func (g *generator) querySettledWindow(ctx context.Context, begin, end string) (*tableSummary, error) {
	var summary tableSummary
	return &summary, g.readPages(ctx, wire.Query, g.formatWindowQuery(statusSettled, begin, end), func(item *image) {
		summary.Entries[statusIndex].Add(g.data.newElement(paymentsTable, item), 1)
	}, nil)
}
