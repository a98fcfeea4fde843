package table

import (
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/control"
	"github.com/beacon-ledger/lamina/internal/table/read"
	"github.com/beacon-ledger/lamina/internal/table/write"
)

// The types of item writes.
type (
	WriteOperation    = write.Operation
	WriteRequest      = write.Request
	WriteResponse     = write.Response
	Action            = write.Action
	ActionKind        = write.ActionKind
	ReturnValues      = write.ReturnValues
	CollectionMetrics = write.CollectionMetrics
	TokenResult       = write.TokenResult
	TokenStatus       = write.TokenStatus
)

// The values of the types of item writes.
const (
	PutItem              = write.PutItem
	UpdateItem           = write.UpdateItem
	DeleteItem           = write.DeleteItem
	BatchWriteItem       = write.BatchWriteItem
	TransactWriteItems   = write.TransactWriteItems
	ActionPut            = write.ActionPut
	ActionUpdate         = write.ActionUpdate
	ActionDelete         = write.ActionDelete
	ActionConditionCheck = write.ActionConditionCheck
	ReturnNone           = write.ReturnNone
	ReturnAllOld         = write.ReturnAllOld
	ReturnUpdatedOld     = write.ReturnUpdatedOld
	ReturnAllNew         = write.ReturnAllNew
	ReturnUpdatedNew     = write.ReturnUpdatedNew
	TokenNotFound        = write.TokenNotFound
	TokenCommitted       = write.TokenCommitted
	TokenRejected        = write.TokenRejected
	TokenTableReplaced   = write.TokenTableReplaced
)

// The types of item reads.
type (
	ReadOperation = read.Operation
	ReadRequest   = read.Request
	ReadResponse  = read.Response
	Get           = read.Get
	PageRequest   = read.PageRequest
	PageResponse  = read.PageResponse
	Selection     = read.Selection
)

// The values of the types of item reads.
const (
	GetItem             = read.GetItem
	BatchGetItem        = read.BatchGetItem
	TransactGetItems    = read.TransactGetItems
	SelectDefault       = read.SelectDefault
	SelectAllAttributes = read.SelectAllAttributes
	SelectAllProjected  = read.SelectAllProjected
	SelectSpecific      = read.SelectSpecific
	SelectCount         = read.SelectCount
)

// Caller identifies who makes a schema or stream call.
type Caller = control.Caller

// The types of consumed capacity.
type (
	ConsumedCapacity = consumed.Capacity
	IndexCapacity    = consumed.IndexCapacity
	CapacityDetail   = consumed.Detail
)

// The values of CapacityDetail.
const (
	CapacityNone    = consumed.DetailNone
	CapacityTotal   = consumed.DetailTotal
	CapacityIndexes = consumed.DetailIndexes
)

// The types of the errors that a client sees.
type (
	Error              = apierror.Error
	ErrorCode          = apierror.Code
	CancellationReason = apierror.CancellationReason
	ReasonCode         = apierror.ReasonCode
)

// The values of ErrorCode and ReasonCode.
const (
	CodeValidation          = apierror.CodeValidation
	CodeResourceNotFound    = apierror.CodeResourceNotFound
	CodeResourceInUse       = apierror.CodeResourceInUse
	CodeLimitExceeded       = apierror.CodeLimitExceeded
	CodeConditionFailed     = apierror.CodeConditionFailed
	CodeTransactionCanceled = apierror.CodeTransactionCanceled
	CodeTokenMismatch       = apierror.CodeTokenMismatch
	CodeExpiredIterator     = apierror.CodeExpiredIterator
	CodeTrimmedData         = apierror.CodeTrimmedData
	CodeThrottling          = apierror.CodeThrottling
	CodeUnavailable         = apierror.CodeUnavailable
	CodeOutcomeUnknown      = apierror.CodeOutcomeUnknown
	ReasonNone              = apierror.ReasonNone
	ReasonConditionFailed   = apierror.ReasonConditionFailed
	ReasonValidation        = apierror.ReasonValidation
)

// Errorf is apierror.Errorf.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return apierror.Errorf(code, format, arguments...)
}

// ConvertError is apierror.Convert.
func ConvertError(err error) error { return apierror.Convert(err) }
