package write

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// This file lets a group use the items that earlier groups of its queue have written
// but not yet committed, so that it need not wait for them.
//
// Each group has a random link number. It writes an item with a kv.Add whose one counter
// becomes that number, and whose bounds admit only the number of the group that it
// follows on that item, or 0 if it follows none. So the store itself checks that the
// head that the group evaluated is the item's latest write. If the earlier group fails
// or arrives later, or another writer intervenes, the group aborts as on any conflict.
//
// These adds have the empty shape, which no update's add has.

// chain is one group's view of the groups before it, and what it leaves to those after it.
type chain struct {
	// earlier holds, oldest first, every group whose commit was not acknowledged when
	// this group took its read version.
	earlier []*chain
	link    int64
	// digests holds the tokens of the calls that the group has evaluated.
	digests map[keys.TokenDigest]struct{}
	// writes holds, by KeyHash, the items that the group writes. It is read-only once
	// the group is evaluated.
	writes map[uint64]chainedWrite
	// dependencies holds the KeyHash of each item that the group takes from an earlier one.
	dependencies map[uint64]struct{}
}

// chainedWrite is an item as one group leaves it.
type chainedWrite struct {
	key, head []byte
	// link is 0 if no later group can use head: the item has chunks, which could not be
	// read before the commit, or the group had too many items.
	link int64
}

func newChain(earlier []*chain) *chain {
	return &chain{
		earlier:      earlier,
		link:         1 + rand.Int64N(kv.MaxCounterMagnitude),
		digests:      map[keys.TokenDigest]struct{}{},
		dependencies: map[uint64]struct{}{},
	}
}

// findWrite returns the latest earlier write of an item with keyHash.
func (h *chain) findWrite(keyHash uint64) (write chainedWrite, isFound bool) {
	for i := len(h.earlier) - 1; i >= 0 && !isFound; i-- {
		write, isFound = h.earlier[i].writes[keyHash]
	}
	return write, isFound
}

// findLinkedWrite returns the earlier write of the item that the group evaluates on, or
// the zero value if it uses the stored item. Using that is always safe, since the store
// validates the read.
func (h *chain) findLinkedWrite(state *itemState) chainedWrite {
	if _, isDependency := h.dependencies[state.KeyHash]; isDependency {
		if write, _ := h.findWrite(state.KeyHash); bytes.Equal(write.key, state.Key) {
			return write
		}
	}
	return chainedWrite{}
}

// tryAddCall adds c to the group, unless it would abort the group: it shares a token
// with an earlier group, or needs a write that cannot be followed.
func (h *chain) tryAddCall(c *call) bool {
	if slices.ContainsFunc(h.earlier, func(group *chain) bool { return group.hasToken(c) }) {
		return false
	}
	needed := make([]uint64, 0, 8)
	for i := range c.targets {
		keyHash := c.targets[i].KeyHash
		if _, isDependency := h.dependencies[keyHash]; isDependency {
			continue
		}
		if write, isFound := h.findWrite(keyHash); isFound {
			if write.link == 0 || len(h.dependencies)+len(needed) == kv.MaxAddCount {
				return false
			}
			needed = append(needed, keyHash)
		}
	}
	for _, keyHash := range needed {
		h.dependencies[keyHash] = struct{}{}
	}
	return true
}

func (h *chain) hasToken(c *call) bool {
	return slices.ContainsFunc(c.token.GetDigests(), func(digest keys.TokenDigest) bool {
		_, isFound := h.digests[digest]
		return isFound
	})
}

// claimToken must precede the evaluation of c. It returns false if another call of the group
// has the token; c then waits for a later group, which finds that call's record. h may be nil.
func (h *chain) claimToken(c *call) bool {
	if h == nil {
		return true
	}
	if h.hasToken(c) {
		return false
	}
	for _, digest := range c.token.GetDigests() {
		h.digests[digest] = struct{}{}
	}
	return true
}

// getHead returns the head on which the attempt evaluates an item. h may be nil.
func (h *chain) getHead(state *itemState) []byte {
	if h != nil {
		if write := h.findLinkedWrite(state); write.link != 0 {
			return write.head
		}
	}
	return state.storedHead
}

// linkItems gives an evaluated attempt the adds that tie it to the earlier groups, and
// that later groups can follow. h may be nil.
func (h *chain) linkItems(a *attempt) {
	if h == nil || !a.writer.capabilities.Adds {
		return
	}
	h.writes = make(map[uint64]chainedWrite, len(a.states))
	var candidates []*itemState
	for i := range a.states {
		state := &a.states[i]
		if state.headIndex >= 0 {
			h.writes[state.KeyHash] = chainedWrite{key: state.Key, head: a.commit.Mutations[state.headIndex].Value}
		}
		if previous := h.findLinkedWrite(state); previous.link != 0 && state.readIndex >= 0 {
			h.addLink(a, state, previous)
		} else if state.headIndex >= 0 {
			candidates = append(candidates, state)
		}
	}
	// An item that several calls used is the most likely to be used again.
	if freeCount := kv.MaxAddCount - len(a.commit.Adds); len(candidates) > freeCount {
		candidates = slices.DeleteFunc(candidates, func(state *itemState) bool { return state.useCount == 1 })
		slices.SortFunc(candidates, func(x, y *itemState) int { return cmp.Compare(y.useCount, x.useCount) })
		candidates = candidates[:min(len(candidates), freeCount)]
	}
	for _, state := range candidates {
		h.addLink(a, state, chainedWrite{})
	}
	slices.SortFunc(a.commit.Adds, func(x, y kv.Add) int { return cmp.Compare(x.ReadIndex, y.ReadIndex) })
}

// addLink requires that previous, or else the stored item, is the item's latest write.
func (h *chain) addLink(a *attempt, state *itemState, previous chainedWrite) {
	counter := kv.Counter{Min: previous.link, Max: previous.link}
	// The store uses Value if the item is unchanged since the read version. That is valid
	// only if the earlier group's write was already visible there.
	if bytes.Equal(state.storedHead, previous.head) {
		counter.Value = previous.link
	}
	if state.headIndex >= 0 {
		counter.Delta = h.link - previous.link
		if write := h.writes[state.KeyHash]; !state.current.HasChunks() {
			write.link = h.link
			h.writes[state.KeyHash] = write
		}
	}
	a.commit.Adds = append(a.commit.Adds, kv.Add{ReadIndex: state.readIndex, Counters: []kv.Counter{counter}})
}
