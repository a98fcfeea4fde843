package replica

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
)

const staleVersion, appliedVersion = 5, 9

// In a state's name, "+" stands for Unflushed and "~" for Flushing.
var statesByName = map[string]State{
	"unowned": {}, "unowned+": {Durability: Unflushed}, "unowned~": {Durability: Flushing},
	"gained": {Phase: Gained}, "gained+": {Phase: Gained, Durability: Unflushed}, "gained~": {Phase: Gained, Durability: Flushing},
	"missing": {Phase: Missing}, "missing+": {Phase: Missing, Durability: Unflushed}, "missing~": {Phase: Missing, Durability: Flushing},
	"stale5": {Phase: Stale, Version: staleVersion}, "stale9": {Phase: Stale, Version: appliedVersion},
	"filled+": {Phase: Filled, Durability: Unflushed}, "filled~": {Phase: Filled, Durability: Flushing},
	"created": {Phase: Created}, "current": {Phase: Current},
}

// transitions has a row for each state, and a column for each event in order. "=" keeps the
// state, and "-" is invalid. The suffix "/c" cancels a copy, and "/x" also clears the rows.
const transitions = `
	State     Gain     Create   Receive   Lose        Discard     FastForward  LoseHistory  Fill     Accept     Outvote     StartFlush  FinishFlush
	unowned   gained   created  -         -           unowned+/x  -            -            -        -          =           =           =
	unowned+  gained+  created  -         -           =/x         -            -            -        -          =           unowned~    =
	unowned~  gained~  created  -         -           unowned+/x  -            -            -        -          =           -           unowned
	gained    -        -        missing   unowned+/x  gained+/x   =/c          -            -        filled+/c  =           =           =
	gained+   -        -        missing+  unowned+/x  =/x         =/c          -            -        filled+/c  =           gained~     =
	gained~   -        -        missing~  unowned+/x  gained+/x   =/c          -            -        filled+/c  =           -           gained
	missing   -        -        =         unowned+/x  missing+/x  =/c          -            filled+  filled+/c  =           =           =
	missing+  -        -        =         unowned+/x  =/x         =/c          -            -        filled+/c  =           missing~    =
	missing~  -        -        =         unowned+/x  missing+/x  =/c          -            -        filled+/c  =           -           missing
	stale5    -        -        =         unowned+/x  missing+/x  =/c          missing+/c   filled+  filled+/c  missing+/c  =           =
	stale9    -        -        =         unowned+/x  missing+/x  =/c          missing+/c   filled+  filled+/c  missing+/c  =           =
	filled+   -        -        =         unowned+/x  missing+/x  stale9/c     -            -        =          missing+/c  filled~     =
	filled~   -        -        =         unowned+/x  missing+/x  stale9/c     -            -        =          missing+/c  -           current
	created   -        -        =         unowned+/x  missing+/x  stale9/c     -            -        =          missing+/c  current     =
	current   -        -        =         unowned+/x  missing+/x  stale9/c     -            -        =          missing+/c  =           =`

func TestEveryPairOfStateAndEvent(t *testing.T) {
	rows := strings.Split(transitions, "\n")[2:]
	if len(rows) != len(statesByName) {
		t.Fatalf("%d rows for %d states", len(rows), len(statesByName))
	}
	for _, row := range rows {
		cells := strings.Fields(row)
		for event := range FinishFlush + 1 {
			name, suffix, _ := strings.Cut(cells[1+event], "/")
			expectsValid := name != "-"
			if name == "-" || name == "=" {
				name = cells[0]
			}
			expected, isKnown := statesByName[name]
			actual, actions, isValid := Next(statesByName[cells[0]], event, appliedVersion)
			if !isKnown || actual != expected || isValid != expectsValid || actions != (Actions{CancelsCopy: suffix != "", ClearsRows: suffix == "x"}) {
				t.Errorf("event %d in state %s gave %+v, %+v, isValid=%t; expected %s", event, cells[0], actual, actions, isValid, cells[1+event])
			}
		}
	}
}

func TestPredicatesOfEveryState(t *testing.T) {
	for expected, matches := range map[string]func(State) bool{
		"created current":                 State.IsReadable,
		"created current filled+ filled~": State.IsMaintained,
		"current filled~":                 State.HasAllChangesBuffered,
		"missing stale5 stale9":           State.CanStartCopy,
		"gained+ missing+":                State.NeedsFlushBeforeCopy,
		"gained gained+ gained~ missing missing+ missing~ stale5 stale9": State.IsUnfilled,
	} {
		for name, state := range statesByName {
			if matches(state) != slices.Contains(strings.Fields(expected), name) {
				t.Errorf("the predicate of %q is %t in state %s", expected, matches(state), name)
			}
		}
	}
}

func TestMapEqualsOneStateMachineForEachKey(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 1)), NewMap(nil, Stored{})
	var expected [16]State
	for version := range kv.Version(5000) {
		event := Event(random.IntN(int(FinishFlush) + 1))
		var keys spanset.Set
		var expectedActions [len(expected)]Actions
		for index := range expected {
			if next, actions, isValid := Next(expected[index], event, version+1); isValid && random.IntN(3) > 0 {
				keys = keys.AddRanges([]kv.Range{{Begin: []byte{byte(index)}, End: []byte{byte(index + 1)}}})
				expected[index], expectedActions[index] = next, actions
			}
		}
		var effects Effects
		m, effects = m.Apply(event, keys, version+1)
		restarted := NewMap(m.GetOwned(), m.GetStored())
		for index, state := range expected {
			key := []byte{byte(index)}
			actions := Actions{effects.Cancelled.ContainsKey(key), effects.Cleared.ContainsKey(key)}
			if actual := m.FindInterval(key).State; actual != state || actions != expectedActions[index] || m.GetIncomplete().ContainsKey(key) != state.IsIncomplete() {
				t.Fatalf("version %d, key %d: %+v and %+v, expected %+v and %+v", version, index, actual, actions, state, expectedActions[index])
			}
			state.Durability = Flushed
			if state.IsMaintained() {
				state.Phase = Current
			} else if state.Phase == Gained {
				state.Phase = Missing
			}
			if actual := restarted.FindInterval(key).State; actual != state {
				t.Fatalf("version %d, key %d: %+v after a flush and a restart, expected %+v", version, index, actual, state)
			}
		}
	}
}
