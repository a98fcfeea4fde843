package examples

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestConsumerThatMissedNothingContinuesWithTheNextStream(t *testing.T) {
	f := newFixture(t, "--stream-retention", "1s")
	f.expireFinishedStream()
	f.setStreamViews(types.StreamViewTypeNewAndOldImages)
	var hasPolled, hasEnded atomic.Bool
	consumer := f.newConsumerCommand(laminatest.StartLossyProxy(t, f.url, func(operation string, _ http.Header) bool {
		if operation == "GetRecords" {
			hasPolled.Store(true)
			hasEnded.Store(true)
		}
		return false
	}).URL)
	laminatest.RequireNoError(t, consumer.Start())
	go func() {
		_ = consumer.Wait() // the error is the exit code or the kill signal
		hasEnded.Store(true)
	}()
	f.waitForCall("GetRecords or exit", &hasEnded)
	laminatest.LogExpectedFailure(t, !hasPolled.Load(), "the consumer exited, although no stream lay between its finished one and the next")
}
