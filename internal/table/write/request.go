package write

import (
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// Operation is the protocol call behind a Request.
type Operation uint8

// The write operations. The values are part of fingerprints and forwarded calls.
const (
	PutItem Operation = iota
	UpdateItem
	DeleteItem
	BatchWriteItem
	TransactWriteItems
)

// ActionKind selects what an Action does.
type ActionKind uint8

// The action kinds. The values are part of fingerprints.
const (
	ActionPut ActionKind = iota
	ActionUpdate
	ActionDelete
	ActionConditionCheck
	// actionExpire deletes an item if its time to live has passed.
	actionExpire
)

// Action is a write to, or a check of, one item.
type Action struct {
	Kind      ActionKind
	TableName string
	// Item is the whole item for ActionPut, and the key for the other kinds.
	Item      item.Item
	Condition *expr.Condition // May be nil.
	Update    *expr.Update    // May be nil.
	// ReturnOldOnFailure is ReturnValuesOnConditionCheckFailure=ALL_OLD.
	ReturnOldOnFailure bool
}

// ReturnValues selects Response.Attributes.
type ReturnValues uint8

// The values of ReturnValues.
const (
	ReturnNone ReturnValues = iota
	ReturnAllOld
	ReturnUpdatedOld
	ReturnAllNew
	ReturnUpdatedNew
)

// Request is the input of Writer.Write.
type Request struct {
	Operation Operation
	// Actions has one element, except in a batch or a transaction.
	Actions                 []Action
	ReturnValues            ReturnValues
	ReturnCapacity          consumed.Detail
	ReturnCollectionMetrics bool
	Identity                token.Identity
	// Body is the serialized request, from which Config.DecodeWrite on another
	// node rebuilds the fields above, except Identity. If it is nil, the call is
	// never forwarded.
	Body []byte
}

// Response is the output of Writer.Write.
type Response struct {
	// Attributes is empty if there is nothing to return.
	Attributes item.Item
	// Capacity has one element per table, in order of first use, if requested.
	Capacity          []consumed.Capacity
	CollectionMetrics []CollectionMetrics
	// UnprocessedCount is the number of actions at the end of a BatchWriteItem
	// that were not applied.
	UnprocessedCount int
	// IsReplay is true if an earlier attempt produced this result.
	IsReplay bool
}

// CollectionMetrics names a written item collection of a table with a local
// index. Collections have no size limit and their sizes are not tracked.
type CollectionMetrics struct {
	TableName    string
	PartitionKey item.Attribute
}
