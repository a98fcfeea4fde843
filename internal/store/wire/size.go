package wire

import (
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// EstimateSize returns the stored bytes of a span. A storage node fails it unless it can read that span.
const EstimateSize rpc.JSONMethod[SizeRequest, int64] = 30

// SizeRequest is the request of EstimateSize.
type SizeRequest struct {
	Version kv.Version `json:"version"`
	Span    kv.Range   `json:"span"`
}
