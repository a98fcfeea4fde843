package wire

import (
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// MethodWaitForCommit asks any voter to answer once it has applied a CommitPosition, with its LeaderState. That has
// no valid Admission. An error does not show that the record is lost.
const MethodWaitForCommit rpc.Method = 51

// CommitPosition is an order record that the leader of Term has proposed. Another leader may reuse its Version.
type CommitPosition struct {
	GroupID, Term uint64
	Version       kv.Version
}

// Encode returns the binary form of p.
func (p CommitPosition) Encode() []byte {
	return appendUint(appendUint(appendUint(make([]byte, 0, 24), p.GroupID), p.Term), p.Version)
}

// DecodeCommitPosition reverses CommitPosition.Encode.
func DecodeCommitPosition(input []byte) (CommitPosition, error) {
	d := decoder{input: input}
	position := CommitPosition{d.readUint(), d.readUint(), d.readVersion()}
	return position, d.finish()
}

// Encode returns the binary form of s.
func (s *LeaderState) Encode() []byte { return appendLeaderState(make([]byte, 0, 64), s) }

// DecodeLeaderState reverses LeaderState.Encode.
func DecodeLeaderState(input []byte) (LeaderState, error) {
	d := decoder{input: input}
	state := d.readLeaderState()
	return state, d.finish()
}
