package catalog

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxAncestorCount bounds a descriptor. Only the restores within a token's lifetime matter.
const maxAncestorCount = 8

// Ancestor is a table whose items a restore has copied, directly or through other restores.
type Ancestor struct {
	ID   uint32
	Name string
	// The copy has every write to the ancestor with an explicit token and a read version below CompleteBefore.
	CompleteBefore kv.Version
}

// ListAncestorsOfCopy returns RestoreSource.Ancestors for a copy of t.
func (t *Table) ListAncestorsOfCopy(completeBefore kv.Version) []Ancestor {
	ancestors := append([]Ancestor{{t.ID, t.Name, completeBefore}}, t.ListAncestors()...)
	return ancestors[:min(len(ancestors), maxAncestorCount)]
}

// ListAncestors returns the tables that t was restored from, nearest first.
func (t *Table) ListAncestors() []Ancestor {
	if t.RestoredFrom == nil {
		return nil
	}
	return t.RestoredFrom.Ancestors
}

// HasWrite reports whether t is known to have the effects of a write to the tables
// with tableIDs. readVersion is that of the write, or 0 if it is unknown.
func (t *Table) HasWrite(tableIDs []uint32, readVersion kv.Version) bool {
	return slices.Contains(tableIDs, t.ID) || slices.ContainsFunc(t.ListAncestors(), func(ancestor Ancestor) bool {
		return slices.Contains(tableIDs, ancestor.ID) && readVersion != 0 && readVersion < ancestor.CompleteBefore
	})
}
