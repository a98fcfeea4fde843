package bench

import (
	"fmt"
	"testing"

	"github.com/beacon-ledger/lamina/internal/bench/wire"
)

func TestCauseOfACancellationIsNoAnswer(t *testing.T) {
	answer := &wire.APIError{Code: "TrimmedDataAccessException"}
	if !isFinalAnswer(answer) || isFinalAnswer(fmt.Errorf("consume shard: %w", answer)) {
		t.Error("expected only a call's own error response to be a final answer")
	}
}
