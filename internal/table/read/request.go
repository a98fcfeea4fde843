package read

import (
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
)

// Operation is the protocol call behind a Request.
type Operation uint8

// The point read operations.
const (
	GetItem Operation = iota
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

// Request is the input of Reader.Read.
type Request struct {
	Operation      Operation
	Gets           []Get
	ReturnCapacity consumed.Detail
}

// Response is the output of Reader.Read.
type Response struct {
	// Items[i] answers Gets[i]: nil for a missing item, empty if the projection
	// matched nothing. In a BatchGetItem, Gets[len(Items):] are unprocessed.
	Items    []item.Item
	JSONSize int                 // The sum of MeasureJSON over Items.
	Capacity []consumed.Capacity // As WriteResponse.Capacity.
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

// PageRequest is the input of Reader.Query and Reader.Scan.
type PageRequest struct {
	TableName         string
	IndexName         string           // Empty for the table itself.
	Filter            *expr.Condition  // May be nil.
	Projection        *expr.Projection // May be nil.
	Select            Selection
	Limit             int       // 0 means no limit.
	ExclusiveStartKey item.Item // nil starts at the beginning.
	ConsistentRead    bool      // As Get.ConsistentRead.
	ReturnCapacity    consumed.Detail

	// KeyCondition and Descending apply to Query.
	KeyCondition []expr.KeyTerm
	Descending   bool
	// AllowsKeyFilter lets Filter read key attributes, as a PartiQL statement can.
	AllowsKeyFilter bool

	// Segment and TotalSegments apply to Scan. TotalSegments is 0 if absent.
	Segment, TotalSegments int
}

// PageResponse is the output of Reader.Query and Reader.Scan.
type PageResponse struct {
	Items               []item.Item // Empty with SelectCount.
	JSONSize            int         // The sum of MeasureJSON over Items.
	Count, ScannedCount int
	LastEvaluatedKey    item.Item           // nil on the last page.
	Capacity            []consumed.Capacity // One element, if requested.
}
