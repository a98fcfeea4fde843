package replica

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/beacon-ledger/lamina/internal/base/invariants"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/storage/spanset"
)

// Interval is a range of keys with one state.
type Interval struct {
	kv.Range
	State
}

// Map gives every key a State. It is immutable.
type Map struct {
	// intervals is sorted and covers all keys. Neighbours have different states.
	intervals []Interval
	// These are derived from intervals, for the callers that run at every version.
	owned, readable, unfilled, incomplete, buffered, missing spanset.Set
}

// Effects holds the keys for which each field of Actions is set.
type Effects struct{ Cancelled, Cleared spanset.Set }

// StaleSpans holds keys whose rows are exactly those of Version. Stored format.
type StaleSpans struct {
	Version kv.Version
	Keys    spanset.Set
}

// Stored is the part of a Map that a flush saves beside the topology. Stored format.
type Stored struct {
	// Missing holds the unfilled keys.
	Missing spanset.Set
	// Stale is a part of Missing, in order of Version.
	Stale []StaleSpans `json:",omitempty"`
}

// NewMap returns the states of a database that has just been opened.
func NewMap(owned spanset.Set, stored Stored) *Map {
	m := &Map{intervals: []Interval{{Range: kv.Range{End: kv.MaxKey}}}}
	setState := func(keys spanset.Set, state State) {
		m = m.replaceStates(keys, func(Interval) State { return state })
	}
	setState(owned, State{Phase: Current})
	setState(owned.Intersect(stored.Missing), State{Phase: Missing})
	for _, stale := range stored.Stale {
		setState(owned.Intersect(stale.Keys), State{Phase: Stale, Version: stale.Version})
	}
	return m
}

// GetStored returns what a flush that starts now must save.
func (m *Map) GetStored() Stored {
	stored := Stored{Missing: m.unfilled}
	for _, interval := range m.intervals {
		if interval.Phase != Stale {
			continue
		}
		index, isFound := slices.BinarySearchFunc(stored.Stale, interval.Version, func(stale StaleSpans, version kv.Version) int {
			return cmp.Compare(stale.Version, version)
		})
		if !isFound {
			stored.Stale = slices.Insert(stored.Stale, index, StaleSpans{Version: interval.Version})
		}
		stored.Stale[index].Keys = appendRange(stored.Stale[index].Keys, interval.Range)
	}
	return stored
}

// Apply returns the map after event has happened to keys at the applied version.
func (m *Map) Apply(event Event, keys spanset.Set, version kv.Version) (*Map, Effects) {
	var effects Effects
	next := m.replaceStates(keys, func(interval Interval) State {
		state, actions, isValid := Next(interval.State, event, version)
		if invariants.Enabled && !isValid {
			invariants.Failf("event %d is not valid for the keys from %q in state %+v", event, interval.Begin, interval.State)
		}
		if actions.CancelsCopy {
			effects.Cancelled = appendRange(effects.Cancelled, interval.Range)
		}
		if actions.ClearsRows {
			effects.Cleared = appendRange(effects.Cleared, interval.Range)
		}
		return state
	})
	return next, effects
}

// replaceStates calls getState, in key order, for the part of each interval that is in keys.
func (m *Map) replaceStates(keys spanset.Set, getState func(Interval) State) *Map {
	next := &Map{intervals: make([]Interval, 0, len(m.intervals)+2)}
	for _, interval := range m.intervals {
		for _, span := range keys.GetOverlapping(interval.Range) {
			span = span.Intersect(interval.Range)
			next.appendInterval(kv.Range{Begin: interval.Begin, End: span.Begin}, interval.State)
			next.appendInterval(span, getState(Interval{span, interval.State}))
			interval.Begin = span.End
		}
		next.appendInterval(interval.Range, interval.State)
	}
	next.owned, next.readable = next.SelectKeys(State.IsOwned), next.SelectKeys(State.IsReadable)
	next.unfilled, next.incomplete = next.SelectKeys(State.IsUnfilled), next.SelectKeys(State.IsIncomplete)
	next.buffered, next.missing = next.SelectKeys(State.HasAllChangesBuffered), next.SelectKeys(State.NeedsFullCopy)
	return next
}

func (m *Map) appendInterval(keys kv.Range, state State) {
	switch last := len(m.intervals) - 1; {
	case keys.IsEmpty():
	case last >= 0 && m.intervals[last].State == state:
		m.intervals[last].End = keys.End
	default:
		m.intervals = append(m.intervals, Interval{keys, state})
	}
}

// appendRange extends a set under construction with keys, which must follow all of it.
func appendRange(set spanset.Set, keys kv.Range) spanset.Set {
	if last := len(set) - 1; last >= 0 && bytes.Equal(set[last].End, keys.Begin) {
		set[last].End = keys.End
		return set
	}
	return append(set, keys)
}

// SelectKeys returns the keys whose state matches.
func (m *Map) SelectKeys(matches func(State) bool) (keys spanset.Set) {
	for _, interval := range m.intervals {
		if matches(interval.State) {
			keys = appendRange(keys, interval.Range)
		}
	}
	return keys
}

// FindInterval returns the interval that contains key, which must be below kv.MaxKey.
func (m *Map) FindInterval(key []byte) Interval {
	return m.intervals[sort.Search(len(m.intervals), func(i int) bool { return bytes.Compare(m.intervals[i].End, key) > 0 })]
}

// GetOwned returns the keys for which State.IsOwned holds, in constant time.
func (m *Map) GetOwned() spanset.Set { return m.owned }

// GetMaintained returns the keys for which State.IsMaintained holds.
func (m *Map) GetMaintained() spanset.Set { return m.SelectKeys(State.IsMaintained) }

// GetReadable returns the keys for which State.IsReadable holds, in constant time.
func (m *Map) GetReadable() spanset.Set { return m.readable }

// GetUnfilled returns the keys for which State.IsUnfilled holds, in constant time.
func (m *Map) GetUnfilled() spanset.Set { return m.unfilled }

// GetMissing returns the keys for which State.NeedsFullCopy holds, in constant time.
func (m *Map) GetMissing() spanset.Set { return m.missing }

// GetIncomplete returns the keys for which State.IsIncomplete holds, in constant time.
func (m *Map) GetIncomplete() spanset.Set { return m.incomplete }

// GetBuffered returns the keys for which State.HasAllChangesBuffered holds, in constant time.
func (m *Map) GetBuffered() spanset.Set { return m.buffered }
