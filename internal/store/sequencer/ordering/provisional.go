package ordering

import "github.com/beacon-ledger/lamina/internal/store/wire"

// SendProvisionalVerdicts answers the calls of the last sealed record that accept a provisional verdict.
func (o *Orderer) SendProvisionalVerdicts(admission wire.Admission) {
	record := &o.pending[len(o.pending)-1]
	for _, submitted := range record.submissions {
		if submitted.acceptsProvisional {
			response := submitted.response
			response.ProvisionalTerm = o.config.Term
			response.State = wire.LeaderState{Version: record.version, Admission: admission}
			o.responseBuffer = response.Append(o.responseBuffer[:0])
			submitted.Reply.Send(o.responseBuffer)
			submitted.Reply = finishedReply{}
		}
	}
}

// finishedReply replaces the Reply of a call that has been answered.
type finishedReply struct{}

func (finishedReply) Send([]byte) {}
func (finishedReply) Fail(error)  {}
