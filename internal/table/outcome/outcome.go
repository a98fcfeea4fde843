// Package outcome is the state machine of a write, item or schema. It does no I/O.
//
// A call's State says where its next attempt runs, and whether any attempt may have
// committed. Next is the only function that changes it, so it alone decides between
// Failed ("this wrote nothing") and Unknown. docs/design/write-path.md has the diagram.
package outcome

// Phase says what happens to a call next.
type Phase uint8

const (
	// Direct runs an attempt by itself, on the node that received the call.
	Direct Phase = iota
	// Forwarding sends the call to the owner of its contended item.
	Forwarding
	// ForwardingAgain is Forwarding after one owner gave no reply.
	ForwardingAgain
	// Queued runs the call in a group on this node.
	Queued
	// Ungrouped runs an attempt by itself, because its recorded result is too large for a group.
	Ungrouped
	// UngroupedAgain is Ungrouped after one loss, as to a duplicate or a schema change.
	UngroupedAgain

	// Answered is final: the call has a result that a commit validated, or a recorded one.
	Answered
	// Failed is final: no attempt that the caller knows of has committed, or ever will.
	Failed
	// Unknown is final: an attempt may have committed, or may yet.
	Unknown
)

// Doubt says which attempt of a call may have committed. It never decreases, because
// a missing token record settles nothing: the attempt may still be waiting somewhere.
type Doubt uint8

const (
	// NoDoubt means that none has.
	NoDoubt Doubt = iota
	// OtherAttempt is one that an SDK or another node made before this call began.
	OtherAttempt
	// OwnAttempt is one that this call made. The call then outlasts refusals, since only
	// another attempt can get the answer.
	OwnAttempt
)

// State is the state of one call.
type State struct {
	Phase Phase
	Doubt Doubt
}

// NewState returns the state of a call that a client sent. An SDK reports only its last
// attempt's error, so its retry answers for the earlier attempts too.
func NewState(isRetry bool) State {
	if isRetry {
		return State{Direct, OtherAttempt}
	}
	return State{Direct, NoDoubt}
}

// NewForwardedState returns the state of a call that another node sent, and may also
// send elsewhere or run itself.
func NewForwardedState() State { return State{Queued, OtherAttempt} }

// IsFinal reports whether the call has ended.
func (s State) IsFinal() bool { return s.Phase >= Answered }

// Event is what became of one step of a call.
type Event uint8

const (
	// Answer means that a commit succeeded, or that the token has a record.
	Answer Event = iota
	// Abort means that an attempt wrote nothing, and should run at a newer version.
	Abort
	// NoReply means that a commit or a forward was sent, and its fate is unknown.
	NoReply
	// Refusal means that the store was overloaded or unreachable, and wrote nothing.
	Refusal
	// Stop means that no further attempt may run: the deadline has passed, the request is
	// too old, a queue or the owner refused it, or there is an internal fault.
	Stop
	// Contention means that the call touches a contended item.
	Contention
	// LocalOwner means that no other node can take the call.
	LocalOwner
	// OwnerTimeout means that the owner is up, but its time for the call ended.
	OwnerTimeout
	// OwnerFailure means that the owner replied with an error that the sender must find itself.
	OwnerFailure
	// Ungroup means that no group can take the call.
	Ungroup
	// Redirect means that the call's items belong to another queue.
	Redirect
)

// Next returns the state after event. An event that a phase does not expect leaves
// that phase, but still raises the doubt.
func Next(s State, event Event) State {
	if s.IsFinal() {
		return s
	}
	if event == NoReply || event == OwnerTimeout || event == OwnerFailure {
		s.Doubt = OwnAttempt
	}
	isForwarding := s.Phase == Forwarding || s.Phase == ForwardingAgain
	switch {
	case event == Answer:
		s.Phase = Answered
	case event == Abort, event == NoReply, event == Refusal && s.Doubt == OwnAttempt:
		s.Phase = getRetryPhase(s.Phase)
	case (event == Refusal || event == Stop) && s.Doubt == NoDoubt:
		s.Phase = Failed
	case event == Refusal, event == Stop:
		s.Phase = Unknown
	case event == Contention && s.Phase == Direct, event == Redirect && s.Phase == Queued:
		s.Phase = Forwarding
	case (event == LocalOwner || event == OwnerFailure) && isForwarding:
		// OwnerTimeout does not move the call here. The senders' groups would abort each
		// other and the owner's, and so cause more timeouts.
		s.Phase = Queued
	case event == Ungroup && s.Phase == Queued:
		s.Phase = Ungrouped
	}
	return s
}

// getRetryPhase returns where a call runs after an attempt in phase gave no answer.
func getRetryPhase(phase Phase) Phase {
	switch phase {
	case Forwarding:
		return ForwardingAgain
	case Ungrouped:
		return UngroupedAgain
	case ForwardingAgain, UngroupedAgain:
		return Queued
	default:
		return phase
	}
}
