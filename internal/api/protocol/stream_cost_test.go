package protocol

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// rangeMeter records the largest result of a range read.
type rangeMeter struct {
	kv.Store
	maxResultBytes int
}

func (m *rangeMeter) GetRanges(ctx context.Context, version kv.Version, reads []kv.RangeRead) ([]kv.RangeResult, error) {
	results, err := m.Store.GetRanges(ctx, version, reads)
	for _, result := range results {
		byteCount := 0
		for _, row := range result.Rows {
			byteCount += len(row.Value)
		}
		m.maxResultBytes = max(m.maxResultBytes, byteCount)
	}
	return results, err
}

// writeRecords puts an item with attributes, and updates it until the stream has recordCount records.
func (f *fixture) writeRecords(attributes string, recordCount int) {
	f.requireSuccess("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"alice"},`+attributes+`}}`)
	for index := range recordCount - 1 {
		f.caller.IdempotencyKey = fmt.Sprint(index)
		f.requireSuccess("UpdateItem", `{`+aliceTarget+`,`+addOne+`}`)
	}
	f.caller.IdempotencyKey = ""
}

// sendBesideResponse executes a call on a node on which an unsent response leaves freeBytes for holdTime.
func (f *fixture) sendBesideResponse(t *testing.T, freeBytes int, holdTime time.Duration, operation, body string) (errorCode string, recordCount int) {
	gate, unsent := admission.NewGate(admission.Config{}), new(admission.Ticket)
	unsent.Open(gate, admission.Caller{}, nil)
	unsent.Finish(false, admission.OutcomeSuccess, admission.DefaultMaxBulkBytes-freeBytes, time.Now())
	defer time.AfterFunc(holdTime, unsent.Release).Stop()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	ticket, request := new(admission.Ticket), f.caller
	ticket.Open(gate, admission.Caller{}, nil)
	defer ticket.Release()
	laminatest.RequireNoError(t, ticket.Start(ctx, time.Now(), true))
	request.Operation, request.Body = operation, []byte(body)
	response := f.handler.Handle(ticket, &request, nil)
	var page struct{ Records []struct{} }
	laminatest.RequireNoError(t, json.Unmarshal(response.Body, &page))
	return response.ErrorCode, len(page.Records)
}

func formatFlags(count int) string {
	flags := make([]string, count)
	for index := range flags {
		flags[index] = fmt.Sprintf(`"%x":{"BOOL":true}`, index)
	}
	return strings.Join(flags, ",")
}

func TestAttributesOfAStreamPageAreCharged(t *testing.T) {
	for _, test := range []struct {
		name                        string
		attributeCount, recordCount int
		holdTime                    time.Duration
		expectedCode                string
	}{
		{"inline", 200, 500, time.Hour, "ThrottlingException"},
		{"inline, memory is released during the wait", 200, 500, time.Second, ""},
		{"chunked", 50_000, 2, time.Hour, "ThrottlingException"},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, kvtest.NewModel())
			f.writeRecords(formatFlags(test.attributeCount), test.recordCount)
			_, _, body := f.openStream()
			code, _ := f.sendBesideResponse(t, 8<<20, test.holdTime, "GetRecords", body)
			laminatest.RequireEqual(t, test.name+": error code with 8 MiB free", code, test.expectedCode)
			_, recordCount := f.sendBesideResponse(t, admission.DefaultMaxBulkBytes, time.Hour, "GetRecords", body)
			laminatest.RequireEqual(t, test.name+": record count on an idle node", recordCount, test.recordCount)
		})
	}
}

func TestStreamPageEndsWhenItsJSONIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, kvtest.NewModel())
		f.writeRecords(`"amounts":{"L":[`+repeatElement(`{"N":"1e125"}`, 100)+`]}`, 200)
		_, _, body := f.openStream()
		if code, recordCount := f.sendBesideResponse(t, 1<<20, time.Hour, "GetRecords", body); recordCount == 0 || recordCount == 200 {
			t.Errorf("got %d records and error code %q with 1 MiB free, expected part of 200", recordCount, code)
		}
		_, recordCount := f.sendBesideResponse(t, admission.DefaultMaxBulkBytes, time.Hour, "GetRecords", body)
		laminatest.RequireEqual(t, "record count on an idle node", recordCount, 200)
	})
}

func TestFullStreamReadsAreAdmittedBeforeTheyStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &rangeMeter{Store: kvtest.NewModel()}
		f := newFixture(t, store)
		f.writeRecords(`"note":{"S":"`+strings.Repeat("x", 2000)+`"}`, 600)
		time.Sleep(time.Second)
		_, iteratorBody, recordsBody := f.openStream()
		seekBody := strings.Replace(iteratorBody, `"TRIM_HORIZON"`, fmt.Sprintf(`"AT_TIMESTAMP","Timestamp":%d`, time.Now().Unix()), 1)
		for operation, body := range map[string]string{"GetRecords": recordsBody, "GetShardIterator": seekBody} {
			store.maxResultBytes = 0
			if code, _ := f.sendBesideResponse(t, 0, time.Hour, operation, body); code != "ThrottlingException" || store.maxResultBytes > 256<<10 {
				t.Errorf("%s read %d bytes and got error code %q with no free memory, expected a short read and ThrottlingException", operation, store.maxResultBytes, code)
			}
			code, _ := f.sendBesideResponse(t, admission.DefaultMaxBulkBytes, time.Hour, operation, body)
			laminatest.RequireEqual(t, "error code of "+operation+" on an idle node", code, "")
		}
	})
}

func TestSeekInAQuietShardIsASmallCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, kvtest.NewModel())
		startSeconds := time.Now().Unix()
		for index := range 100 {
			f.requireSuccess("PutItem", fmt.Sprintf(`{"TableName":"accounts","Item":{"id":{"S":"%d"},"note":{"S":"%s"}}}`, index, strings.Repeat("x", 2000)))
			time.Sleep(40 * time.Millisecond)
		}
		_, iteratorBody, _ := f.openStream()
		for elapsedSeconds := range 5 {
			body := strings.Replace(iteratorBody, `"TRIM_HORIZON"`, fmt.Sprintf(`"AT_TIMESTAMP","Timestamp":%d`, startSeconds+int64(elapsedSeconds)), 1)
			code, _ := f.sendBesideResponse(t, 0, time.Hour, "GetShardIterator", body)
			laminatest.RequireEqual(t, fmt.Sprintf("error code of a seek to second %d with no free memory", elapsedSeconds), code, "")
		}
	})
}
