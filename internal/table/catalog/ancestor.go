package catalog

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// maxAncestorCount bounds a descriptor. Only the restores within a token's lifetime matter.
const maxAncestorCount = 8

// Ancestor is a table whose items a restore has copied, directly or through other restores.
type Ancestor struct {
	ID   uint32
	Name string
	KeptWrites
}

// KeptWrites selects the writes with an explicit token that a copy of a table has.
type KeptWrites struct {
	// The copy has every write with a read version below CompleteBefore.
	CompleteBefore kv.Version `json:",omitempty"`
	// It has a later one exactly if keys.TokenMark with MarkID exists. Without MarkID, that is unknown.
	MarkID string `json:",omitempty"`
}

// ListAncestorsOfCopy returns RestoreSource.Ancestors for a copy of t.
func (t *Table) ListAncestorsOfCopy(kept KeptWrites) []Ancestor {
	ancestors := append([]Ancestor{{t.ID, t.Name, kept}}, t.ListAncestors()...)
	return ancestors[:min(len(ancestors), maxAncestorCount)]
}

// ListAncestors returns the tables that t was restored from, nearest first.
func (t *Table) ListAncestors() []Ancestor {
	if t.RestoredFrom == nil {
		return nil
	}
	return t.RestoredFrom.Ancestors
}

// HasWrite reports whether t is known to have the effects of a write to the tables with tableIDs,
// whose token's record was written to one of recordKeys. readVersion is that of the write, or 0 if it is unknown.
func (t *Table) HasWrite(ctx context.Context, transaction *kv.Transaction, tableIDs []uint32, readVersion kv.Version, recordKeys [][]byte) (bool, error) {
	if slices.Contains(tableIDs, t.ID) {
		return true, nil
	}
	for _, ancestor := range t.ListAncestors() {
		switch {
		case readVersion == 0 || !slices.Contains(tableIDs, ancestor.ID):
		case readVersion < ancestor.CompleteBefore:
			return true, nil
		case ancestor.MarkID != "":
			for _, recordKey := range recordKeys {
				marks, err := transaction.Get(ctx, keys.TokenMark(recordKey, ancestor.MarkID))
				if err != nil || marks[0] != nil {
					return err == nil, err
				}
			}
		}
	}
	return false, nil
}

// AwaitsKeptWrites reports whether the restore of t has yet to find which writes to the tables with tableIDs it keeps.
func (t *Table) AwaitsKeptWrites(tableIDs []uint32) bool {
	ancestors := t.ListAncestors()
	return t.IsCreating && len(ancestors) > 0 && ancestors[0].CompleteBefore == 0 && slices.Contains(tableIDs, ancestors[0].ID)
}

// HasMarks reports whether HasWrite is exact for a write to the tables with tableIDs whose read version is known.
func (t *Table) HasMarks(tableIDs []uint32) bool {
	return slices.ContainsFunc(t.ListAncestors(), func(ancestor Ancestor) bool {
		return ancestor.MarkID != "" && slices.Contains(tableIDs, ancestor.ID)
	})
}
