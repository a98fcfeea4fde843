package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// commitPendingPayments returns count new items in the order of their ranks.
func (b *builder) commitPendingPayments(count int) (items []Item) {
	for rank := 1; rank <= count; rank++ {
		key := Key{paymentsTable, "payer-0", strconv.Itoa(rank)}
		b.commitWrite(Action{Kind: Put, Key: key, Status: pendingStatus, Rank: int64(rank)})
		items = append(items, b.getItem(key))
	}
	return items
}

func hasSerializabilityViolation(report *Report, message string) bool {
	return strings.Contains(strings.Join(report[Serializability].Examples, "\n"), message)
}

// A page covers its status up to its last entry or, without HasMore, to the end.
func TestCheckDetectsAnEntryOmittedFromAStatusWindow(t *testing.T) {
	const entryCount = 3
	for _, page := range []struct{ isDescending, hasMore bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		for omittedIndex := range entryCount {
			t.Run(fmt.Sprintf("descending=%t,more=%t,omitted=%d", page.isDescending, page.hasMore, omittedIndex), func(t *testing.T) {
				b := newBuilder()
				items := b.commitPendingPayments(entryCount)
				if page.isDescending {
					slices.Reverse(items)
				}
				attempt := b.addPendingQuery(slices.Delete(items, omittedIndex, omittedIndex+1)...)
				attempt.Query.IsDescending, attempt.HasMore = page.isDescending, page.hasMore
				report, isViolation := Check(b.finishHistory()), !page.hasMore || omittedIndex < entryCount-1
				if (report.Err() != nil) != isViolation || hasSerializabilityViolation(report, "must precede") != isViolation {
					t.Fatalf("expected isViolation=%t:\n%v", isViolation, report)
				}
			})
		}
	}
}

func TestCheckDetectsAnEmptyPageOfANonemptyStatus(t *testing.T) {
	b := newBuilder()
	b.commitWrite(putFirst)
	b.addPendingQuery()
	b.commitWrite(settleFirst)
	if report := Check(b.finishHistory()); !hasSerializabilityViolation(report, "must precede") {
		t.Fatalf("expected a dependency cycle:\n%v", report)
	}
}

// The item is pending before and after the concurrent write, so no order explains its absence.
func TestCheckDetectsAnEntryOmittedWhileItsRankChanges(t *testing.T) {
	b := newBuilder()
	b.commitWrite(putFirst)
	makeConcurrent(b.commitWrite(Action{Kind: Update, Key: firstPayment, Rank: 9}), b.addPendingQuery())
	if report := Check(b.finishHistory()); !hasSerializabilityViolation(report, "must precede") {
		t.Fatalf("expected a dependency cycle:\n%v", report)
	}
}

func TestCheckAppliesSortKeyBoundsAndCursors(t *testing.T) {
	for _, expected := range []struct {
		query      Query
		begin, end int
	}{
		{Query{Operator: "=", Low: formatRank(2)}, 1, 2},
		{Query{Operator: "<", Low: formatRank(3)}, 0, 2},
		{Query{Operator: "<=", Low: formatRank(3)}, 0, 3},
		{Query{Operator: ">", Low: formatRank(2)}, 2, 4},
		{Query{Operator: ">=", Low: formatRank(2)}, 1, 4},
		{Query{Operator: "BETWEEN", Low: formatRank(2), High: formatRank(3)}, 1, 3},
		{Query{Operator: "<=", Low: formatRank(3), Cursor: formatRank(1)}, 1, 3},
	} {
		const entryCount = 4
		for begin := range entryCount {
			for end := begin + 1; end <= entryCount; end++ {
				b, query := newBuilder(), expected.query
				query.Index, query.Partition, query.Limit = statusIndex, pendingStatus, entryCount
				b.addPendingQuery(b.commitPendingPayments(entryCount)[begin:end]...).Query = &query
				if report := Check(b.finishHistory()); (report.Err() == nil) != (begin == expected.begin && end == expected.end) {
					t.Errorf("%+v returned the entries %d to %d, expected %d to %d:\n%v", query, begin, end, expected.begin, expected.end, report)
				}
			}
		}
	}
}
