package outcome

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

var (
	phaseNames = []string{"D", "F", "F2", "Q", "U", "U2", "answered", "failed", "unknown"}
	doubtMarks = []string{"", "?", "!"}
)

func formatState(s State) string { return phaseNames[s.Phase] + doubtMarks[s.Doubt] }

// Each row has a state, and then its successor for each event. "?" marks OtherAttempt
// and "!" OwnAttempt.
const transitions = `
	state  Answer     Abort  NoReply  Refusal   Stop      Contention  LocalOwner  OwnerTimeout  OwnerFailure  Ungroup  Redirect
	D      answered   D      D!       failed    failed    F           D           D!            D!            D        D
	D?     answered?  D?     D!       unknown?  unknown?  F?          D?          D!            D!            D?       D?
	D!     answered!  D!     D!       D!        unknown!  F!          D!          D!            D!            D!       D!
	F      answered   F2     F2!      failed    failed    F           Q           F!            Q!            F        F
	F?     answered?  F2?    F2!      unknown?  unknown?  F?          Q?          F!            Q!            F?       F?
	F!     answered!  F2!    F2!      F2!       unknown!  F!          Q!          F!            Q!            F!       F!
	F2     answered   Q      Q!       failed    failed    F2          Q           F2!           Q!            F2       F2
	F2?    answered?  Q?     Q!       unknown?  unknown?  F2?         Q?          F2!           Q!            F2?      F2?
	F2!    answered!  Q!     Q!       Q!        unknown!  F2!         Q!          F2!           Q!            F2!      F2!
	Q      answered   Q      Q!       failed    failed    Q           Q           Q!            Q!            U        F
	Q?     answered?  Q?     Q!       unknown?  unknown?  Q?          Q?          Q!            Q!            U?       F?
	Q!     answered!  Q!     Q!       Q!        unknown!  Q!          Q!          Q!            Q!            U!       F!
	U      answered   U2     U2!      failed    failed    U           U           U!            U!            U        U
	U?     answered?  U2?    U2!      unknown?  unknown?  U?          U?          U!            U!            U?       U?
	U!     answered!  U2!    U2!      U2!       unknown!  U!          U!          U!            U!            U!       U!
	U2     answered   Q      Q!       failed    failed    U2          U2          U2!           U2!           U2       U2
	U2?    answered?  Q?     Q!       unknown?  unknown?  U2?         U2?         U2!           U2!           U2?      U2?
	U2!    answered!  Q!     Q!       Q!        unknown!  U2!         U2!         U2!           U2!           U2!      U2!`

func visitTransitions(visit func(before State, event Event, after State)) {
	for phase := range Unknown + 1 {
		for doubt := range OwnAttempt + 1 {
			for event := range Redirect + 1 {
				visit(State{phase, doubt}, event, Next(State{phase, doubt}, event))
			}
		}
	}
}

func TestEveryPairOfStateAndEvent(t *testing.T) {
	rows := map[string][]string{}
	for line := range strings.Lines(strings.TrimSpace(transitions)) {
		cells := strings.Fields(line)
		rows[cells[0]] = cells[1:]
	}
	visitTransitions(func(before State, event Event, after State) {
		expected := formatState(before)
		if !before.IsFinal() {
			expected = rows[expected][event]
		}
		if actual := formatState(after); actual != expected {
			t.Errorf("%s on %s gives %s, expected %s", formatState(before), rows["state"][event], actual, expected)
		}
	})
}

// Together these show that no sequence of events ends in Failed after a possible commit.
func TestDoubtNeverFallsAndRulesOutFailed(t *testing.T) {
	visitTransitions(func(before State, event Event, after State) {
		if after.Doubt < before.Doubt || (!before.IsFinal() && after.Phase == Failed && after.Doubt != NoDoubt) {
			t.Errorf("%s on event %d gives %s", formatState(before), event, formatState(after))
		}
	})
}

func TestErrorOfEachEnd(t *testing.T) {
	internalFault := errors.New("corrupt")
	for _, testCase := range []struct {
		cause         error
		expectedEvent Event
		expectedCode  apierror.Code // With no doubt.
	}{
		{&kv.ConflictError{}, Abort, apierror.CodeUnavailable},
		{kv.ErrVersionTooOld, Abort, apierror.CodeUnavailable},
		{errors.Join(kv.ErrUnknownOutcome, context.Canceled), NoReply, apierror.CodeOutcomeUnknown},
		{kv.ErrOverloaded, Refusal, apierror.CodeThrottling},
		{&admission.LimitError{}, Refusal, apierror.CodeThrottling},
		{kv.ErrUnavailable, Refusal, apierror.CodeUnavailable},
		{&token.StaleError{}, Stop, apierror.CodeUnavailable},
		{context.DeadlineExceeded, Stop, apierror.CodeUnavailable},
		{internalFault, Stop, ""},
	} {
		event := Classify(testCase.cause)
		for isRetry, expected := range map[bool]apierror.Code{false: testCase.expectedCode, true: apierror.CodeOutcomeUnknown} {
			err := apierror.Convert(Next(Next(NewState(isRetry), event), Stop).ExplainError(testCase.cause))
			actual, isClientError := errors.AsType[*apierror.Error](err)
			if event != testCase.expectedEvent || isClientError != (testCase.expectedCode != "") || (isClientError && actual.Code != expected) {
				t.Errorf("%v, isRetry=%t: event %d and error %v, expected %d and %s", testCase.cause, isRetry, event, err, testCase.expectedEvent, expected)
			}
		}
	}
}
