package ordering

import (
	"time"

	"github.com/beacon-ledger/lamina/internal/store/sequencer/conflict"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Reply receives the result of a Submission: exactly one call, which must not block. Send must copy payload.
type Reply interface {
	Send(payload []byte)
	Fail(err error)
}

// Submission is a batch on its way to a verdict.
type Submission struct {
	Request wire.SubmitRequest
	Reply   Reply
	// IsEarly means that the client submits again, with more holders, if the call fails.
	IsEarly bool
	// ArrivalTime is set by the leader, which measures its queue with it.
	ArrivalTime time.Time
	// ByteCount is the size of the encoded request.
	ByteCount int

	transactions []conflict.Transaction
	// acceptsProvisional outlives Request, which is released at the decision.
	acceptsProvisional bool
	// response is valid once the record that holds this Submission has committed.
	response wire.SubmitResponse
}

// DecodeSubmission does all work on a batch that needs no Orderer, so it may run on any thread.
// All submissions to one Orderer must have the same seed.
func DecodeSubmission(payload []byte, seed conflict.Seed, reply Reply) (*Submission, error) {
	request, err := wire.DecodeSubmitRequest(payload)
	if err != nil {
		return nil, err
	}
	transactions := seed.PrepareTransactions(request.Transactions)
	return &Submission{
		Request: request, Reply: reply, transactions: transactions, ByteCount: len(payload),
		acceptsProvisional: request.AcceptsProvisional,
	}, nil
}
