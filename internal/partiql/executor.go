package partiql

import (
	"context"
	"errors"
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	idempotency "github.com/beacon-ledger/lamina/internal/table/token"
)

// The refusal of an INSERT whose item exists, alone and in a transaction.
const (
	CodeDuplicateItem   table.ErrorCode  = "DuplicateItemException"
	ReasonDuplicateItem table.ReasonCode = "DuplicateItem"
)

// Executor runs statements that the caller has authorized. It is safe for concurrent use.
type Executor struct {
	Parser
	service *table.Service
}

// NewExecutor returns an Executor that calls service.
func NewExecutor(service *table.Service) *Executor { return &Executor{service: service} }

// Options holds the members of a call that are not those of one statement.
type Options struct {
	Identity       idempotency.Identity
	ReturnCapacity table.CapacityDetail
	// Limit, which is 0 if absent, and NextToken apply to a SELECT in Execute.
	Limit     int
	NextToken string
}

// Result is the answer to Execute or ExecuteTransaction.
type Result struct {
	// Items is a page of rows, or the item that RETURNING asks for, if it is not empty.
	// In a transaction of reads it has one element per statement, nil for a missing item.
	Items []item.Item
	// JSONSize is about the size of Items as JSON, if they were read.
	JSONSize  int
	NextToken string
	// LastEvaluatedKey accompanies NextToken.
	LastEvaluatedKey item.Item
	Capacity         []table.ConsumedCapacity

	// hasRun is true if a write's statements fitted their tables, now or in the attempt that is replayed.
	hasRun bool
}

// NewStatementError names the statement of a transaction in which err was found.
func NewStatementError(statementIndex int, err error) error {
	return item.ValidationErrorf("Validation failed in TransactStatements[%d]: %v", statementIndex, err)
}

// Execute runs one statement.
func (e *Executor) Execute(ctx context.Context, statement *Statement, options Options) (Result, error) {
	if statement.Kind == Exists {
		return Result{}, errMisplacedExists
	}
	statements := []*Statement{statement}
	return e.runWithTables(ctx, statements, options, func(tables []*catalog.Table) (Result, error) {
		if statement.Kind != Select {
			return e.executeWrite(ctx, newWrite(tables, statements, singleCall, options), options)
		}
		selection, err := e.bindSelect(tables[0], statement)
		if err != nil {
			return Result{}, err
		}
		selection.options = options
		result, err := selection.readPage(ctx)
		if err == nil {
			result.LastEvaluatedKey, err = selection.findLastEvaluatedKey(result.NextToken)
		}
		return result, err
	})
}

var errMisplacedExists = item.ValidationErrorf("EXISTS can only be used in ExecuteTransaction write requests.")

// ExecuteTransaction runs one or more SELECTs on one snapshot, or else other statements atomically.
func (e *Executor) ExecuteTransaction(ctx context.Context, statements []*Statement, options Options) (Result, error) {
	isRead := statements[0].Kind == Select
	for i, statement := range statements {
		switch {
		case (statement.Kind == Select) != isRead:
			return Result{}, item.ValidationErrorf("ExecuteTransaction API does not support both read and write operations in the same request.")
		case statement.returning != table.ReturnNone:
			return Result{}, NewStatementError(i, item.ValidationErrorf("RETURNING clause is not supported in ExecuteTransaction."))
		case isRead && statement.indexName != "":
			return Result{}, NewStatementError(i, item.ValidationErrorf("Reads on indices are not supported within transactions."))
		}
	}
	return e.runWithTables(ctx, statements, options, func(tables []*catalog.Table) (Result, error) {
		if isRead {
			return e.readTransaction(ctx, tables, statements, options)
		}
		return e.executeWrite(ctx, newWrite(tables, statements, transactionCall, options), options)
	})
}

func (e *Executor) readTransaction(ctx context.Context, tables []*catalog.Table, statements []*Statement, options Options) (Result, error) {
	request := &table.ReadRequest{Operation: table.TransactGetItems, ReturnCapacity: options.ReturnCapacity}
	for i, statement := range statements {
		get, err := e.bindGet(tables[i], statement, "ExecuteTransaction")
		if err != nil {
			return Result{}, NewStatementError(i, err)
		}
		request.Gets = append(request.Gets, get)
	}
	response, err := e.service.Read(ctx, request)
	for i, found := range response.Items {
		response.Items[i] = statements[i].selectColumns(found)
	}
	return Result{Items: response.Items, JSONSize: response.JSONSize, Capacity: response.Capacity}, err
}

// bindGet returns the read for a SELECT whose WHERE clause must be one item's key.
func (e *Executor) bindGet(descriptor *catalog.Table, statement *Statement, operationName string) (table.Get, error) {
	if _, err := e.bindSelect(descriptor, statement); err != nil {
		return table.Get{}, err
	}
	key, others := bindStatement(descriptor, statement).splitKey()
	if key == nil || others != nil || statement.indexName != "" {
		return table.Get{}, item.ValidationErrorf("Select statements within %s must specify the primary key in the where clause.", operationName)
	}
	return statement.buildGet(key), nil
}

func (e *Executor) executeWrite(ctx context.Context, w *write, options Options) (Result, error) {
	w.returnCapacity = options.ReturnCapacity
	request := w.buildRequest()
	request.Identity = options.Identity
	if request.Refusal == nil {
		request.Body = w.encode()
	}
	response, err := e.service.Write(ctx, request)
	refusal, isRefused := errors.AsType[*table.Error](err)
	hasRun := !isRefused || refusal.Code == table.CodeConditionFailed || (request.Refusal == nil && refusal.Code != table.CodeResourceNotFound)
	result := Result{Capacity: response.Capacity, hasRun: hasRun}
	if len(response.Attributes) > 0 {
		result.Items = []item.Item{response.Attributes}
	}
	return result, w.convertError(err)
}

// runWithTables calls run with the descriptor of each statement's table. That of a missing
// table is nil for a write, whose token may still have a record.
//
// Recent descriptors need no round trip, but a table may have been replaced or changed
// since. The service checks every key and index against the current descriptor, so a
// stale one can only cause a refusal, which writes nothing, or a plan that differs from
// that of a SELECT's other pages. In both cases the descriptors are confirmed, and run is
// repeated if any has changed.
// A retry starts from the current ones, because its refusal would be recorded.
func (e *Executor) runWithTables(ctx context.Context, statements []*Statement, options Options, run func([]*catalog.Table) (Result, error)) (result Result, err error) {
	recent, err := e.findTables(ctx, statements, options.Identity.IsRetry)
	if err != nil {
		return result, err
	}
	hasRun := !slices.Contains(recent, nil)
	if hasRun {
		result, err = run(recent)
		if isPaged := statements[0].Kind == Select && (result.NextToken != "" || options.NextToken != ""); !isPaged && !isSchemaRefusal(err) {
			return result, err
		}
	}
	current, findErr := e.findTables(ctx, statements, true)
	switch {
	case findErr != nil:
		return Result{}, findErr
	case statements[0].Kind == Select && slices.Contains(current, nil):
		return Result{}, catalog.ErrTableNotFound
	case hasRun && slices.Equal(current, recent):
		return result, err
	}
	return run(current)
}

func isSchemaRefusal(err error) bool {
	refusal, ok := errors.AsType[*table.Error](table.ConvertError(err))
	isInvalid := func(reason table.CancellationReason) bool { return reason.Code == table.ReasonValidation }
	return ok && (refusal.Code == table.CodeValidation || refusal.Code == table.CodeResourceNotFound || slices.ContainsFunc(refusal.Reasons, isInvalid))
}

// findTables returns the descriptor of each statement's table, or nil if there is none.
func (e *Executor) findTables(ctx context.Context, statements []*Statement, needsCurrent bool) ([]*catalog.Table, error) {
	names := make([]string, len(statements))
	for i, statement := range statements {
		names[i] = statement.TableName
	}
	return e.service.FindTables(ctx, names, needsCurrent)
}
