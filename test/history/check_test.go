package history

import (
	"net/http"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

var (
	payer, merchant             = getAccountKey("payer", 0), getAccountKey("hot", 0)
	firstPayment, secondPayment = Key{paymentsTable, "payer-0", "1"}, Key{paymentsTable, "payer-0", "2"}

	creditPayer    = Action{Kind: Update, Key: payer, Delta: 10}
	debitPayer     = Action{Kind: Update, Key: payer, Delta: -10, Condition: Condition{MinBalance: 10}}
	creditMerchant = Action{Kind: Update, Key: merchant, Delta: 10}
	putFirst       = Action{Kind: Put, Key: firstPayment, Status: pendingStatus, Rank: 1, Payload: Digest{5, 5}}
	putSecond      = Action{Kind: Put, Key: secondPayment, Status: pendingStatus, Rank: 2}
	settleFirst    = Action{Kind: Update, Key: firstPayment, Status: settledStatus}
	deleteFirst    = Action{Kind: Delete, Key: firstPayment}
)

func buildValidHistory() *History {
	b := newBuilder()
	b.addStreamPage(liveConsumer)
	decline := setDeclined(b.acknowledgeWrite(debitPayer))
	makeConcurrent(b.commitWrite(creditPayer), b.addGet(Item{Key: payer}))
	setDeclined(b.addAttempt(decline.Call))
	setRefused(b.acknowledgeWrite(creditPayer))
	setUnknown(b.acknowledgeWrite(creditPayer))
	setUnknown(b.commitWrite(creditPayer))
	b.addAttempt(setUnknown(b.commitWrite(putFirst, debitPayer, creditMerchant)).Call)
	b.commitWrite(putSecond)
	b.addPendingQuery(b.getItem(firstPayment)).HasMore = true
	b.addStreamPage(liveConsumer, b.records...) // delivered again at the end
	b.commitWrite(deleteFirst)
	b.addGet(b.getItem(firstPayment), b.getItem(payer))
	b.addPendingQuery(b.getItem(secondPayment))
	return b.finishHistory()
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	if report := Check(buildValidHistory()); strings.Count(report.String(), "PASS") != int(promiseCount) || report.Err() != nil {
		t.Fatal(report)
	}
}

func TestFileRoundTrip(t *testing.T) {
	expected, path := buildValidHistory(), filepath.Join(t.TempDir(), "history.jsonl")
	if err := expected.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadFile(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("ReadFile returned a different history; error: %v", err)
	}
}

func TestStatisticsIncludeRetriesAndExcludeReplays(t *testing.T) {
	b := newBuilder()
	first := b.commitWrite(creditPayer)                   // 10 to 15
	second := setRefused(b.acknowledgeWrite(creditPayer)) // 20 to 25
	b.addAttempt(first.Call)                              // 30 to 35
	b.addAttempt(second.Call)                             // 40 to 45
	b.addGet()
	expected := Statistics{AttemptCount: 5, FailureCount: 1, FirstFailure: second, CommitCount: 2, CommitStall: 30, MaxReadLatency: 5, MaxWriteLatency: 25}
	if actual := b.ComputeStatistics(0, 60); actual != expected {
		t.Fatalf("statistics are %#v, expected %#v", actual, expected)
	}
}

func TestCheckDetectsAnomalies(t *testing.T) {
	const cycleMessage = "must precede"
	for _, anomaly := range []struct {
		name    string
		promise Promise
		message string
		build   func(*builder)
	}{
		{"lost write", Durability, "was acknowledged", func(b *builder) { b.acknowledgeWrite(creditPayer) }},
		{"item lost after commit", Durability, "last committed state", func(b *builder) {
			b.commitWrite(creditPayer)
			clear(b.items)
		}},
		{"partial transaction", Atomicity, "but none of", func(b *builder) {
			b.applyActions(b.acknowledgeWrite(putFirst, creditMerchant).ID, putFirst)
		}},
		{"missing index entry", Atomicity, "index by_rank", func(b *builder) {
			b.commitWrite(putFirst)
			b.editFinalPage = func(page *Attempt) {
				if page.Scan != nil && page.Scan.Index == rankIndex {
					page.Items = nil
				}
			}
		}},
		{"repeated entry", Atomicity, "returned both", func(b *builder) {
			b.commitWrite(putFirst)
			b.editFinalPage = func(page *Attempt) { page.Items = append(page.Items, page.Items...) }
		}},
		{"stale read", Serializability, cycleMessage, func(b *builder) {
			b.commitWrite(creditPayer)
			b.addGet(Item{Key: payer})
		}},
		{"stale read after the stream record", Serializability, cycleMessage, func(b *builder) {
			setUnknown(b.commitWrite(creditPayer))
			b.addStreamPage(liveConsumer, b.records...)
			b.addGet(Item{Key: payer})
		}},
		{"writes against real time", Serializability, cycleMessage, func(b *builder) {
			first := b.acknowledgeWrite(creditPayer)
			b.commitWrite(creditPayer)
			b.applyActions(first.ID, creditPayer)
		}},
		{"fractured read", Serializability, cycleMessage, func(b *builder) {
			makeConcurrent(b.commitWrite(creditPayer, creditMerchant), b.addGet(b.getItem(payer), Item{Key: merchant}))
		}},
		{"write skew", Serializability, cycleMessage, func(b *builder) {
			b.commitWrite(creditPayer, creditMerchant)
			makeConcurrent(
				b.commitWrite(creditPayer, Action{Kind: ConditionCheck, Key: merchant, Condition: Condition{Version: 1}}),
				b.commitWrite(creditMerchant, Action{Kind: ConditionCheck, Key: payer, Condition: Condition{Version: 1}}))
		}},
		{"corrupt payload", Serializability, "not a committed state", func(b *builder) {
			b.commitWrite(putFirst)
			b.addGet(b.getItem(firstPayment)).Items[0].Payload.Checksum++
		}},
		{"wrong item", Serializability, "asked for", func(b *builder) { b.addGet(Item{Key: payer}).Keys[0] = merchant }},
		{"overdraft", Serializability, "with condition", func(b *builder) { b.commitWrite(debitPayer) }},
		{"wrong sum", Serializability, "expected", func(b *builder) { b.commitWrite(creditPayer).Write.Actions[0].Delta++ }},
		{"wrong returned item", Serializability, "but wrote", func(b *builder) { b.commitWrite(creditPayer).Items = []Item{{Key: payer}} }},
		{"decline on a stale balance", Serializability, "fits no state", func(b *builder) {
			b.commitWrite(creditPayer)
			setDeclined(b.acknowledgeWrite(debitPayer))
		}},
		{"decline with a sufficient balance", Serializability, "fails no condition", func(b *builder) {
			b.commitWrite(creditPayer)
			setDeclined(b.acknowledgeWrite(debitPayer)).Items = []Item{b.getItem(payer)}
		}},
		{"absent before its deletion", Serializability, cycleMessage, func(b *builder) {
			b.commitWrite(putFirst)
			b.addGet(Item{Key: firstPayment})
			b.commitWrite(deleteFirst)
		}},
		{"absent between concurrent creation and deletion", Serializability, "lacks", func(b *builder) {
			makeConcurrent(b.commitWrite(putFirst, creditPayer), b.addGet(Item{Key: firstPayment}, b.getItem(payer)), b.commitWrite(deleteFirst, creditPayer))
		}},
		{"index omits an entry", Serializability, cycleMessage, func(b *builder) {
			b.commitWrite(putFirst, putSecond)
			b.addPendingQuery(b.getItem(secondPayment)).HasMore = true
		}},
		{"index keeps an entry", Serializability, cycleMessage, func(b *builder) {
			b.commitWrite(putFirst)
			pending := b.getItem(firstPayment)
			b.commitWrite(settleFirst)
			b.addPendingQuery(pending)
		}},
		{"unsorted index", Serializability, "out of order", func(b *builder) {
			b.commitWrite(putFirst, putSecond)
			b.addPendingQuery(b.getItem(secondPayment), b.getItem(firstPayment))
		}},
		{"double charge", ExactlyOnce, "versions 1 and 2", func(b *builder) { b.applyActions(b.commitWrite(creditPayer).ID, creditPayer) }},
		{"two writes under one token", ExactlyOnce, "share a token", func(b *builder) {
			b.commitWrite(creditPayer).Write.SharedTokenID = 1
			b.commitWrite(creditMerchant).Write.SharedTokenID = 1
		}},
		{"replay is declined", Replay, "status 400", func(b *builder) { setDeclined(b.addAttempt(b.commitWrite(putFirst).Call)) }},
		{"replay returns a newer item", Replay, "Version:2", func(b *builder) {
			first := b.commitWrite(creditPayer)
			first.Items = []Item{b.getItem(payer)}
			b.commitWrite(creditPayer)
			b.addAttempt(first.Call, b.getItem(payer))
		}},
		{"refused write commits", Refusal, "declined or refused", func(b *builder) { setRefused(b.commitWrite(creditPayer)) }},
		{"declined write commits", Refusal, "declined or refused", func(b *builder) { setDeclined(b.commitWrite(creditPayer)) }},
		{"refused retry", Refusal, "is a retry", func(b *builder) {
			setRefused(b.addAttempt(setUnknown(b.acknowledgeWrite(creditPayer)).Call)).IsRetry = true
		}},
		{"young iterator expires", RetryableErrors, "ExpiredIterator", func(b *builder) {
			setError(b.addStreamPage(liveConsumer), http.StatusBadRequest, "ExpiredIteratorException")
		}},
		{"refused attempt commits before its retry", Refusal, "all refused", func(b *builder) {
			first := setRefused(b.commitWrite(creditPayer))
			b.addStreamPage(liveConsumer, b.records...)
			b.addAttempt(first.Call)
		}},
		{"stream gap", StreamOrder, "previous state", func(b *builder) {
			b.commitWrite(creditPayer)
			b.commitWrite(creditPayer)
			b.records = b.records[1:]
		}},
		{"truncated stream", StreamOrder, "stream ends", func(b *builder) {
			b.commitWrite(creditPayer)
			b.records = nil
		}},
		{"decreasing sequence number", StreamOrder, "number 1 after 9", func(b *builder) {
			b.commitWrite(creditPayer, creditMerchant)
			b.records[1].SequenceNumber = "1"
		}},
		{"record without a write", StreamOrder, "no write matches", func(b *builder) { b.applyActions(1, creditPayer) }},
		{"record lost after delivery", StreamOrder, "read afterwards", func(b *builder) {
			b.commitWrite(creditPayer)
			b.addStreamPage(liveConsumer, b.records...)
			b.records = nil
		}},
		{"late record", StreamVisibility, "no record", func(b *builder) {
			b.commitWrite(creditPayer)
			b.addStreamPage(liveConsumer)
		}},
		{"conflict error", RetryableErrors, "TransactionConflict", func(b *builder) {
			setError(b.acknowledgeWrite(creditPayer), http.StatusBadRequest, "TransactionCanceledException", "TransactionConflict")
		}},
		{"malformed response", RetryableErrors, malformedResponseCode, func(b *builder) {
			b.addGet(Item{Key: payer}).decodeResponse(Response{Status: http.StatusOK, Body: []byte("{}")})
		}},
		{"no retry hint", RetryableErrors, "x-amz-retry-after", func(b *builder) { setRefused(b.addGet()).HasRetryAfter = false }},
		{"late error", RetryableErrors, "deadline", func(b *builder) {
			setRefused(b.addGet())
			b.Deadline = 4
		}},
		{"no recovery", Recovery, "did not succeed", func(b *builder) { b.IsComplete = false }},
	} {
		t.Run(anomaly.name, func(t *testing.T) {
			b := newBuilder()
			anomaly.build(b)
			report := Check(b.finishHistory())
			if report.Err() == nil || !strings.Contains(strings.Join(report[anomaly.promise].Examples, "\n"), anomaly.message) {
				t.Fatalf("expected a violation of %q containing %q:\n%v", anomaly.promise, anomaly.message, report)
			}
		})
	}
}

func TestCheckComparesReturnedValuesWithTheChange(t *testing.T) {
	for _, returnValues := range []string{"ALL_OLD", "ALL_NEW", "UPDATED_OLD", "UPDATED_NEW"} {
		b := newBuilder()
		b.commitWrite(putFirst)
		oldItem := b.getItem(firstPayment)
		attempt := b.commitWrite(settleFirst)
		attempt.Write.ReturnValues = returnValues
		candidates := map[string]Item{"ALL_OLD": oldItem, "ALL_NEW": b.getItem(firstPayment)}
		for _, suffix := range []string{"OLD", "NEW"} {
			item := candidates["ALL_"+suffix]
			item.Rank, item.Payload = 0, Digest{} // the update does not assign them
			candidates["UPDATED_"+suffix] = item
		}
		recorded := b.finishHistory()
		for name, item := range candidates {
			attempt.Items = []Item{item}
			if report := Check(recorded); (report.Err() == nil) != (name == returnValues) {
				t.Errorf("a write with %s returned its %s values:\n%v", returnValues, name, report)
			}
		}
	}
}

func TestCheckAllowsTrimmingOnlyAfterTheRetention(t *testing.T) {
	for retention, isViolation := range map[time.Duration]bool{0: true, 500: false, 2000: true} {
		b := newBuilder()
		b.commitWrite(creditPayer)
		b.now, b.StreamRetention = 1000, retention
		b.commitWrite(creditPayer)
		b.editFinalPage = func(page *Attempt) {
			if page.Shard != nil && page.Shard.Consumer == finalConsumer {
				page.Records = page.Records[1:]
			}
		}
		if report := Check(b.finishHistory()); (report[StreamOrder].ViolationCount > 0) != isViolation {
			t.Errorf("retention %v: expected isViolation=%t:\n%v", retention, isViolation, report)
		}
	}
}
