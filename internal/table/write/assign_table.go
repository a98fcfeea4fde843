package write

import (
	"cmp"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/hotkey"
)

// This file makes one queue of those that share many *rare* items: exclusive ones that are not busy, and so not assigned.
// A queue with a call that has lost on such an item assigns the item's table to itself, and the oldest queue wins.
// Only calls of the same size class that have lost follow that assignment. Other writes run where they would without it.

// listTableHashes returns the hotkey.HashTable of each distinct table of the targets.
func (c *call) listTableHashes() (tableHashes []uint64) {
	for i := range c.targets {
		if tableHash := hotkey.HashTable(c.targets[i].Table.ID, len(c.targets)); !slices.Contains(tableHashes, tableHash) {
			tableHashes = append(tableHashes, tableHash)
		}
	}
	return tableHashes
}

// recordLoss follows a blocked reservation of m, or the abort of its group. Other writers have won keyHashes.
func (q *queueContext) recordLoss(m *member, keyHashes []uint64, now time.Time) {
	c := &m.call
	m.firstLossTime = cmp.Or(m.firstLossTime, now)
	c.redirectCount = min(c.redirectCount, maxRedirectCount-1)
	for i := range c.targets {
		if target := &c.targets[i]; slices.Contains(keyHashes, target.KeyHash) {
			if isExclusive, isBusy := q.usage.ClassifyItem(target.KeyHash, now); isExclusive && (!isBusy || m.isLosing()) {
				c.lostTableHash = hotkey.HashTable(target.Table.ID, len(c.targets))
			}
		}
	}
}

// listAssignments returns the assignments of the items of m, and of the table on which it has lost. The winning one is first.
func (d *dispatcher) listAssignments(m *member) []hotkey.ItemAssignment {
	keyHashes := m.call.listKeyHashes()
	known := d.writer.directory.ListAssignments(keyHashes...)
	// Such a call would take its busy items along, so one short wait must not move it.
	isAssignedHere := len(known) > 0 && known[0].QueueID == d.queue.id
	if m.call.lostTableHash == 0 || (isAssignedHere && !m.isLosing()) {
		return known
	}
	return d.writer.directory.ListAssignments(append(keyHashes, m.call.lostTableHash)...)
}

// hasRareItem reports whether c has a rare item in the table of c.lostTableHash. A call with
// one item has none, since it connects no queues.
func (d *dispatcher) hasRareItem(c *call, now time.Time) bool {
	return len(c.targets) > 1 && slices.ContainsFunc(c.targets, func(target bind.Target) bool {
		isExclusive, isBusy := d.usage.ClassifyItem(target.KeyHash, now)
		return isExclusive && !isBusy && hotkey.HashTable(target.Table.ID, len(c.targets)) == c.lostTableHash
	})
}
