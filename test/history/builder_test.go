package history

import (
	"net/http"
	"slices"
	"strconv"
	"time"
)

// builder writes the history of a server that a test controls. Each attempt
// takes 5 ns and follows the previous one.
type builder struct {
	History
	now     time.Duration
	items   map[Key]Item
	records []StreamRecord
	// editFinalPage, if set, may change each page of the final reads.
	editFinalPage func(*Attempt)
}

func newBuilder() *builder {
	return &builder{History: History{Format: formatVersion, IsComplete: true}, items: map[Key]Item{}}
}

func (b *builder) addAttempt(call Call, items ...Item) *Attempt {
	b.now += 10
	if call.ID == 0 {
		call.ID = int64(b.now)
	}
	attempt := &Attempt{Call: call, InvokeTime: b.now, ReturnTime: b.now + 5, Status: http.StatusOK, Items: items, IsAccepted: true}
	b.Attempts = append(b.Attempts, attempt)
	return attempt
}

func (b *builder) getItem(key Key) Item {
	item := b.items[key]
	item.Key = key
	return item
}

// acknowledgeWrite adds a successful attempt and applies nothing.
func (b *builder) acknowledgeWrite(actions ...Action) *Attempt {
	return b.addAttempt(Call{Operation: "TransactWriteItems", Write: &Write{Actions: actions}})
}

func (b *builder) applyActions(writerID int64, actions ...Action) {
	for _, action := range actions {
		if old := b.getItem(action.Key); action.Kind != ConditionCheck {
			b.items[action.Key] = action.applyTo(old, writerID)
			b.records = append(b.records, StreamRecord{strconv.Itoa(len(b.records) + 9), old, b.items[action.Key]})
		}
	}
}

func (b *builder) commitWrite(actions ...Action) *Attempt {
	attempt := b.acknowledgeWrite(actions...)
	b.applyActions(attempt.ID, actions...)
	return attempt
}

func (b *builder) addGet(items ...Item) *Attempt {
	call := Call{Operation: "TransactGetItems"}
	for _, item := range items {
		call.Keys = append(call.Keys, item.Key)
	}
	return b.addAttempt(call, items...)
}

func (b *builder) addPendingQuery(items ...Item) *Attempt {
	return b.addAttempt(Call{Operation: "Query", Query: &Query{Index: statusIndex, Partition: pendingStatus, Limit: 5}}, items...)
}

func (b *builder) addStreamPage(consumer string, records ...StreamRecord) *Attempt {
	attempt := b.addAttempt(Call{Operation: "GetRecords", Shard: &ShardRead{Consumer: consumer}})
	attempt.Records = slices.Clone(records)
	return attempt
}

func (b *builder) finishHistory() *History {
	pages := []*Attempt{b.addStreamPage(liveConsumer, b.records...), b.addStreamPage(finalConsumer, b.records...)}
	for _, scan := range b.listFinalScans() {
		page := b.addAttempt(Call{Operation: "Scan", Scan: &scan})
		for key, item := range b.items {
			if key.Table == scan.Table && item.exists() {
				page.Items = append(page.Items, item.projectInto(scan.Index))
			}
		}
		pages = append(pages, page)
	}
	for _, page := range pages {
		if b.editFinalPage != nil {
			b.editFinalPage(page)
		}
	}
	return &b.History
}

func makeConcurrent(attempts ...*Attempt) {
	for _, attempt := range attempts {
		attempt.InvokeTime, attempt.ReturnTime = attempts[0].InvokeTime, attempts[len(attempts)-1].ReturnTime
	}
}

func setError(attempt *Attempt, status int, code string, reasons ...string) *Attempt {
	attempt.Status, attempt.ErrorCode, attempt.Reasons, attempt.HasRetryAfter = status, code, reasons, true
	return attempt
}

func setDeclined(attempt *Attempt) *Attempt {
	return setError(attempt, http.StatusBadRequest, "TransactionCanceledException", conditionFailedReason)
}

func setRefused(attempt *Attempt) *Attempt {
	return setError(attempt, http.StatusServiceUnavailable, "ServiceUnavailable")
}

func setUnknown(attempt *Attempt) *Attempt {
	return setError(attempt, http.StatusInternalServerError, "OutcomeUnknown")
}
