package table

import (
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// WriteOperation is the protocol call behind a WriteRequest.
type WriteOperation uint8

// The write operations. The values are part of fingerprints and forwarded calls.
const (
	PutItem WriteOperation = iota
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

// ReturnValues selects WriteResponse.Attributes.
type ReturnValues uint8

// The values of ReturnValues.
const (
	ReturnNone ReturnValues = iota
	ReturnAllOld
	ReturnUpdatedOld
	ReturnAllNew
	ReturnUpdatedNew
)

// CapacityDetail is the ReturnConsumedCapacity parameter.
type CapacityDetail uint8

// The values of CapacityDetail.
const (
	CapacityNone CapacityDetail = iota
	CapacityTotal
	CapacityIndexes
)

// WriteRequest is the input of Service.Write.
type WriteRequest struct {
	Operation WriteOperation
	// Actions has one element, except in a batch or a transaction.
	Actions                 []Action
	ReturnValues            ReturnValues
	ReturnCapacity          CapacityDetail
	ReturnCollectionMetrics bool
	Identity                token.Identity
	// Body is the serialized request, from which Config.DecodeWrite on another
	// node rebuilds the fields above, except Identity. If it is nil, the call is
	// never forwarded.
	Body []byte
}

// WriteResponse is the output of Service.Write.
type WriteResponse struct {
	// Attributes is empty if there is nothing to return.
	Attributes item.Item
	// Capacity has one element per table, in order of first use, if requested.
	Capacity          []ConsumedCapacity
	CollectionMetrics []CollectionMetrics
	// UnprocessedCount is the number of actions at the end of a BatchWriteItem
	// that were not applied.
	UnprocessedCount int
	// IsReplay is true if an earlier attempt produced this result.
	IsReplay bool
}

// ConsumedCapacity is what a call would have cost on one DynamoDB table.
type ConsumedCapacity struct {
	TableName string
	// IsWrite tells write units from read units.
	IsWrite    bool
	TableUnits float64
	// Indexes omits the indexes that the call did not touch.
	Indexes []IndexCapacity
}

// IndexCapacity is one index's part of a ConsumedCapacity.
type IndexCapacity struct {
	IndexName string
	IsLocal   bool
	Units     float64
}

// GetTotalUnits returns the units of the table and its indexes.
func (c *ConsumedCapacity) GetTotalUnits() float64 {
	total := c.TableUnits
	for _, index := range c.Indexes {
		total += index.Units
	}
	return total
}

// CollectionMetrics names a written item collection of a table with a local
// index. Collections have no size limit and their sizes are not tracked.
type CollectionMetrics struct {
	TableName    string
	PartitionKey item.Attribute
}

// ReadOperation is the protocol call behind a ReadRequest.
type ReadOperation uint8

// The point read operations.
const (
	GetItem ReadOperation = iota
	BatchGetItem
	TransactGetItems
)

// Get is a read of one item.
type Get struct {
	TableName  string
	Key        item.Item
	Projection *expr.Projection // May be nil.
	// ConsistentRead affects only consumed capacity: every read is consistent.
	ConsistentRead bool
}

// ReadRequest is the input of Service.Read.
type ReadRequest struct {
	Operation      ReadOperation
	Gets           []Get
	ReturnCapacity CapacityDetail
}

// ReadResponse is the output of Service.Read.
type ReadResponse struct {
	// Items[i] answers Gets[i]: nil for a missing item, empty if the projection
	// matched nothing. In a BatchGetItem, Gets[len(Items):] are unprocessed.
	Items    []item.Item
	JSONSize int                // The sum of MeasureJSON over Items.
	Capacity []ConsumedCapacity // As WriteResponse.Capacity.
}

// Selection is the Select parameter.
type Selection uint8

// The values of Selection.
const (
	SelectDefault Selection = iota
	SelectAllAttributes
	SelectAllProjected
	SelectSpecific
	SelectCount
)

// PageRequest is the input of Service.Query and Service.Scan.
type PageRequest struct {
	TableName         string
	IndexName         string           // Empty for the table itself.
	Filter            *expr.Condition  // May be nil.
	Projection        *expr.Projection // May be nil.
	Select            Selection
	Limit             int       // 0 means no limit.
	ExclusiveStartKey item.Item // nil starts at the beginning.
	ConsistentRead    bool      // As Get.ConsistentRead.
	ReturnCapacity    CapacityDetail

	// KeyCondition and Descending apply to Query.
	KeyCondition []expr.KeyTerm
	Descending   bool

	// Segment and TotalSegments apply to Scan. TotalSegments is 0 if absent.
	Segment, TotalSegments int
}

// PageResponse is the output of Service.Query and Service.Scan.
type PageResponse struct {
	Items               []item.Item // Empty with SelectCount.
	JSONSize            int         // The sum of MeasureJSON over Items.
	Count, ScannedCount int
	LastEvaluatedKey    item.Item          // nil on the last page.
	Capacity            []ConsumedCapacity // One element, if requested.
}
