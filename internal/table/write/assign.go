package write

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
)

// This file makes one queue of those that share items. A queue assigns its contended items to itself
// (hotkey.Usage), tells senders in its replies, and redirects the calls whose items an older queue has.

const (
	// maxRedirectCount bounds a call's moves between queues, whose owners may disagree for a moment.
	maxRedirectCount int = 3
	// publishTimeout is short, since assignments are published again before they expire.
	publishTimeout time.Duration = 250 * time.Millisecond
)

var errRedirected error = errors.New("write: the forwarded call belongs to another queue")

// listKeyHashes returns the KeyHash of each target.
func (c *call) listKeyHashes() []uint64 {
	keyHashes := make([]uint64, len(c.targets))
	for i := range c.targets {
		keyHashes[i] = c.targets[i].KeyHash
	}
	return keyHashes
}

// chooseRoute returns the oldest queue to which one of keyHashes is assigned, or else the Router's choice.
func (w *Writer) chooseRoute(keyHashes, conflictHashes []uint64) (route hotkey.Route, isContended bool) {
	known := w.directory.ListAssignments(keyHashes...)
	if len(known) == 0 {
		return w.config.Router.ChooseRoute(keyHashes, conflictHashes)
	}
	route.QueueID = known[0].QueueID
	for _, assignment := range known {
		route.KeyHashes = append(route.KeyHashes, assignment.KeyHash)
	}
	return route, true
}

func (c *call) isCheck(actionIndex int) bool {
	return c.request.Actions[actionIndex].Kind == ActionConditionCheck
}

// appendUses appends one use for each target of a bound call.
func (c *call) appendUses(uses []hotkey.Use, offersAdds bool) []hotkey.Use {
	for i := range c.targets {
		use := hotkey.Use{KeyHash: c.targets[i].KeyHash, IsCheck: c.isCheck(i)}
		use.IsAdd = offersAdds && c.allowsMergedAdd(i) && !slices.Contains(c.refusedAddHashes, use.KeyHash)
		uses = append(uses, use)
	}
	return uses
}

// assignItems records the uses of bound members, and assigns their contended items to the queue.
// It sets member.redirectQueueID.
func (d *dispatcher) assignItems(members []*member, version kv.Version, now time.Time) {
	w := d.writer
	var uses []hotkey.Use
	var unpublished []hotkey.ItemAssignment
	for _, m := range members {
		c := &m.call
		m.redirectQueueID = 0
		if c.state.Phase != outcome.Queued {
			continue
		}
		known := d.listAssignments(m)
		// A call in doubt stays, so that a redirect always means that the queue wrote nothing.
		canMove := c.redirectCount < maxRedirectCount && c.state.Doubt != outcome.OwnAttempt
		if canMove && len(known) > 0 && known[0].QueueID != d.queue.id {
			m.redirectQueueID = known[0].QueueID
			continue
		}
		if d.shouldReturnToOwner(m) {
			m.redirectQueueID = d.queue.id
			continue
		}
		uses = c.appendUses(uses[:0], w.capabilities.Adds)
		d.usage.RecordUses(uses, m.isRecorded, now)
		m.isRecorded = true
		if c.lostTableHash != 0 && d.hasRareItem(c, now) {
			unpublished = d.usage.AssignTable(unpublished, &w.directory, c.lostTableHash, known, version, now)
		} else if c.lostTableHash != 0 { // Its busy items must not inherit the table's expiry, or they would never leave.
			c.lostTableHash, known = 0, w.directory.ListAssignments(c.listKeyHashes()...)
		}
		for _, assignment := range known {
			if assignment.QueueID != d.queue.id { // That queue's writes would abort an add.
				d.usage.MarkExclusive(assignment.KeyHash)
			}
		}
		unpublished = d.usage.AssignItems(unpublished, &w.directory, uses, known, m.isLosing() || c.lostTableHash != 0, version, now)
	}
	w.publishAssignments(d.queue.ctx, unpublished)
}

// shouldReturnToOwner reports whether m keeps losing on a node that does not own its queue, as after the owner's
// suspension has ended. A sender that cannot reach the owner sends it back, so redirectCount bounds this.
func (d *dispatcher) shouldReturnToOwner(m *member) bool {
	c := &m.call
	// A reply cannot both redirect a call and report its doubt. A call of this node keeps that in its state.
	canMove := c.redirectCount < maxRedirectCount-1 && (!c.isForwarded || c.state.Doubt != outcome.OwnAttempt)
	return canMove && m.isLosing() && d.writer.config.Peers.FindOwner(d.queue.id) != nil
}

// redirect takes c out of its queue, for the queue queueID.
func (c *call) redirect(queueID uint64) {
	c.route.QueueID = queueID
	c.redirectCount++
	if c.isForwarded {
		c.applyEvent(outcome.Stop, errRedirected)
	} else {
		c.applyEvent(outcome.Redirect, nil)
	}
}

// publishAssignments sends each assignment to the owner of its item's own queue, without waiting.
// That node replies with any assignment to an older queue.
func (w *Writer) publishAssignments(ctx context.Context, assignments []hotkey.ItemAssignment) {
	byOwner := map[*hotkey.Peer][]hotkey.ItemAssignment{}
	for _, assignment := range assignments {
		if owner := w.config.Peers.FindOwner(assignment.KeyHash); owner != nil {
			byOwner[owner] = append(byOwner[owner], assignment)
		}
	}
	for owner, list := range byOwner {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, publishTimeout)
			defer cancel()
			w.directory.MergeAssignments(w.forwardAssignments(ctx, owner, list)...)
		}()
	}
}
