package wire

import (
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
)

// ListIncarnations is served by the leader.
const ListIncarnations rpc.JSONMethod[struct{}, IncarnationList] = 29

// IncarnationList has the incarnations and the restarts up to the order record at Version, oldest first.
type IncarnationList struct {
	Version      kv.Version       `json:"version"`
	Incarnations []kv.Incarnation `json:"incarnations,omitempty"`
	Restarts     []kv.Restart     `json:"restarts,omitempty"`
}

// RevertsRows reports whether c alters rows without a commit, which starts a kv.Incarnation.
func (c Change) RevertsRows() bool {
	return c.AcceptsOutdatedRows || (c.Assign != nil && len(c.Assign.Replicas) == 0)
}
