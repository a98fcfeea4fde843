package history

import (
	"fmt"
	"strings"
)

// The tables of a run. Their names on the server also contain the seed.
const (
	accountsTable = "accounts"
	paymentsTable = "payments"
)

// The indexes.
const (
	kindIndex   = "by_kind"   // of accountsTable in some runs; global, on (sk, pk); projects all attributes
	statusIndex = "by_status" // of paymentsTable; global, on (status, rank); projects all attributes
	rankIndex   = "by_rank"   // of paymentsTable; local, on rank; projects version and writer
)

// Key identifies an item.
type Key struct {
	Table     string `json:"table"`
	Partition string `json:"pk"`
	Sort      string `json:"sk"`
}

func (k Key) String() string { return k.Table + "/" + k.Partition + "/" + k.Sort }

// Item is one state of an item. An absent item has only its Key.
type Item struct {
	Key     Key    `json:"key"`
	Version int64  `json:"version,omitempty"` // the number of writes to the item
	Writer  int64  `json:"writer,omitempty"`  // the Call.ID of the last write
	Balance int64  `json:"balance,omitempty"`
	Status  string `json:"status,omitempty"`
	Rank    int64  `json:"rank,omitempty"`
	Payload Digest `json:"payload,omitzero"`
}

// Digest stands for a byte string that is too large to record.
type Digest struct {
	Size     int    `json:"size"`
	Checksum uint32 `json:"crc32"`
}

func (i Item) exists() bool { return i.Version != 0 }

// getIndexKey returns the partition value of i in index ("" is the table) and
// a string that sorts as its sort key does. partition is empty if i has no entry.
func (i Item) getIndexKey(index string) (partition, position string) {
	switch {
	case !i.exists():
		return "", ""
	case index == statusIndex:
		return i.Status, formatRank(i.Rank)
	case index == kindIndex:
		return i.Key.Sort, i.Key.Partition
	case index == rankIndex:
		return i.Key.Partition, formatRank(i.Rank)
	}
	return i.Key.Partition, i.Key.Sort
}

func formatRank(rank int64) string { return fmt.Sprintf("%019d", rank) }

func (i Item) projectInto(index string) Item {
	if index == rankIndex {
		return Item{Key: i.Key, Version: i.Version, Writer: i.Writer, Rank: i.Rank}
	}
	return i
}

// ActionKind is the name of an action in TransactWriteItems.
type ActionKind string

// The kinds of action.
const (
	Put            ActionKind = "Put"
	Update         ActionKind = "Update"
	Delete         ActionKind = "Delete"
	ConditionCheck ActionKind = "ConditionCheck"
)

// Condition guards an action. At most one field is set; the zero value always holds.
type Condition struct {
	IsAbsent   bool   `json:"absent,omitempty"`
	IsPresent  bool   `json:"present,omitempty"` // only in PartiQL
	MinBalance int64  `json:"min_balance,omitempty"`
	Status     string `json:"status,omitempty"`
	Version    int64  `json:"version,omitempty"`
}

func (c Condition) matchesItem(item Item) bool {
	switch {
	case c.IsAbsent:
		return !item.exists()
	case c.IsPresent:
		return item.exists()
	case c.MinBalance != 0:
		return item.Balance >= c.MinBalance
	case c.Status != "":
		return item.Status == c.Status
	case c.Version != 0:
		return item.Version == c.Version
	}
	return true
}

// Action is the part of a write that concerns one item. A zero Status, Rank or
// Payload leaves that attribute unchanged.
type Action struct {
	Kind      ActionKind `json:"kind"`
	Key       Key        `json:"key"`
	Condition Condition  `json:"condition,omitzero"`
	Delta     int64      `json:"delta,omitempty"` // added to the balance
	Status    string     `json:"status,omitempty"`
	Rank      int64      `json:"rank,omitempty"`
	Payload   Digest     `json:"payload,omitzero"`
}

// applyTo returns the state that write writerID produces from item.
func (a *Action) applyTo(item Item, writerID int64) Item {
	switch a.Kind {
	case ConditionCheck:
		return item
	case Delete:
		return Item{Key: a.Key}
	case Put:
		item = Item{Key: a.Key}
	}
	item.Version++
	item.Writer = writerID
	item.Balance += a.Delta
	if a.Status != "" {
		item.Status = a.Status
	}
	if a.Rank != 0 {
		item.Rank = a.Rank
	}
	if a.Payload.Size != 0 {
		item.Payload = a.Payload
	}
	return item
}

// selectUpdatedAttributes returns the attributes of item that a, an Update, assigns.
func (a *Action) selectUpdatedAttributes(item Item) Item {
	if a.Status == "" {
		item.Status = ""
	}
	if a.Rank == 0 {
		item.Rank = 0
	}
	if a.Payload.Size == 0 {
		item.Payload = Digest{}
	}
	return item
}

// TokenKind says how a write carries its token.
type TokenKind string

// ClientRequestToken makes a write a TransactWriteItems call. With the other
// kinds, a write is a single-item call, or a BatchWriteItem call if it has
// several actions.
const (
	ClientRequestToken TokenKind = "ClientRequestToken"
	IdempotencyKey     TokenKind = "Idempotency-Key"
	InvocationID       TokenKind = "amz-sdk-invocation-id"
)

// Write describes a write request.
type Write struct {
	Token   TokenKind `json:"token"`
	Actions []Action  `json:"actions"`
	// SharedTokenID, if not zero, names a token that a different write also uses.
	SharedTokenID int64 `json:"shared_token,omitempty"`
	// ReturnsItems asks for the item that fails a condition.
	ReturnsItems bool `json:"returns_items,omitempty"`
	// IsPartiQL selects ExecuteTransaction or ExecuteStatement.
	IsPartiQL bool `json:"partiql,omitempty"`
	// ReturnValues is that parameter of a single-item call.
	ReturnValues string `json:"return_values,omitempty"`
}

// getReturnedItem returns what ReturnValues selects from a change.
func (w *Write) getReturnedItem(oldItem, newItem Item) Item {
	returned := newItem
	if strings.HasSuffix(w.ReturnValues, "_OLD") {
		returned = oldItem
	}
	if strings.HasPrefix(w.ReturnValues, "UPDATED_") {
		return w.Actions[0].selectUpdatedAttributes(returned)
	}
	return returned
}

func (w *Write) findAction(key Key) *Action {
	for i := range w.Actions {
		if w.Actions[i].Key == key {
			return &w.Actions[i]
		}
	}
	return nil
}
