package partiql

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
	idempotency "github.com/beacon-ledger/lamina/internal/table/token"
)

// BatchMember is a statement of a batch, and its outcome.
type BatchMember struct {
	// Statement may be nil if Err is set. A member with an Err is not run.
	Statement *Statement
	Err       error
	// HasRun is true if the statement reached its table.
	HasRun bool
	// Item is the row of a SELECT or of RETURNING, or nil.
	Item item.Item

	index    uint8 // In the batch.
	table    *catalog.Table
	capacity []table.ConsumedCapacity
}

// ExecuteBatch runs SELECTs on one snapshot, or else other statements concurrently and
// independently. It stores each outcome in its member.
//
// If a statement can be retried, the whole call fails. The client's SDK then repeats it
// with the same token, so that the statements which have committed are replayed. An
// error in one member would instead lead the application to resend it with a new token.
func (e *Executor) ExecuteBatch(ctx context.Context, members []BatchMember, options Options) ([]table.ConsumedCapacity, error) {
	runnable, err := e.bindBatch(ctx, members)
	if err != nil || len(runnable) == 0 {
		return nil, err
	}
	if runnable[0].Statement.Kind == Select {
		return e.readBatch(ctx, runnable, options)
	}
	return e.writeBatch(ctx, members, runnable, options)
}

// bindBatch returns the members that are valid in themselves, and finds their tables.
func (e *Executor) bindBatch(ctx context.Context, members []BatchMember) (runnable []*BatchMember, err error) {
	var statements []*Statement
	for i := range members {
		member := &members[i]
		member.index = uint8(i)
		if member.Err == nil && member.Statement.Kind == Exists {
			member.Err = errMisplacedExists
		}
		if member.Err == nil {
			runnable, statements = append(runnable, member), append(statements, member.Statement)
		}
	}
	if statements == nil {
		return nil, nil
	}
	if slices.ContainsFunc(statements, func(other *Statement) bool { return other.Kind.ChangesItem() != statements[0].Kind.ChangesItem() }) {
		return nil, item.ValidationErrorf("Read and write requests together in the same batch is not supported.")
	}
	tables, err := e.findTables(ctx, statements, true)
	if err != nil {
		return nil, err
	}
	for i, member := range runnable {
		member.table = tables[i]
	}
	return runnable, nil
}

func hasFailed(member *BatchMember) bool { return member.Err != nil }

func (e *Executor) readBatch(ctx context.Context, members []*BatchMember, options Options) ([]table.ConsumedCapacity, error) {
	request := &table.ReadRequest{Operation: table.BatchGetItem, ReturnCapacity: options.ReturnCapacity}
	for _, member := range members {
		if member.table == nil {
			member.Err = catalog.ErrTableNotFound
			continue
		}
		get, err := e.bindGet(member.table, member.Statement, "BatchExecuteStatement")
		if err == nil {
			err = bind.ValidateKey(member.table, get.Key)
		}
		if err == nil {
			request.Gets = append(request.Gets, get)
		}
		member.Err = err
	}
	if request.Gets == nil {
		return nil, nil
	}
	response, err := e.service.Read(ctx, request)
	if err != nil {
		return nil, err
	}
	for i, member := range slices.DeleteFunc(members, hasFailed) {
		member.HasRun = true
		if i < len(response.Items) {
			member.Item = member.Statement.selectColumns(response.Items[i])
		} else {
			member.Err = table.Errorf(table.CodeThrottling, "The response has reached its size limit. Send this statement again.")
		}
	}
	return response.Capacity, nil
}

// writeBatch runs the runnable ones of members.
//
// Invariant: under an explicit token, no other statement starts until the first has a
// record with the fingerprint of the whole batch. So a different batch applies nothing.
func (e *Executor) writeBatch(ctx context.Context, members []BatchMember, runnable []*BatchMember, options Options) (capacity []table.ConsumedCapacity, err error) {
	if err := checkDistinctItems(runnable); err != nil {
		// Another attempt may run under another key schema.
		return nil, outcome.Next(outcome.NewState(options.Identity.IsRetry), outcome.Stop).ExplainError(err)
	}
	statements := make([]*Statement, len(members))
	for i := range members {
		statements[i] = members[i].Statement
	}
	options.Identity.IsInBatch = true
	fingerprint, concurrent := fingerprintStatements(batchCall, statements, options), runnable
	if options.Identity.IsExplicit() {
		if err := e.claimToken(ctx, &members[0], fingerprint, options); err != nil {
			return nil, err
		}
		if runnable[0].index == 0 {
			concurrent = runnable[1:]
		}
	}
	var writes sync.WaitGroup
	for _, member := range concurrent {
		writes.Go(func() { e.writeMember(ctx, member, fingerprint, options) })
	}
	writes.Wait()
	for _, member := range runnable {
		if failsBatch(member.Err) {
			hasOtherWrites := slices.ContainsFunc(runnable, func(other *BatchMember) bool { return other != member && !wasRefusedUnwritten(other.Err) })
			return nil, outcome.Next(outcome.NewState(hasOtherWrites), outcome.Stop).ExplainError(member.Err)
		}
		capacity = consumed.Merge(capacity, member.capacity)
	}
	return capacity, nil
}

// wasRefusedUnwritten reports whether err, which may be nil, is a retryable error of a statement that wrote nothing.
func wasRefusedUnwritten(err error) bool {
	refusal, isRefusal := errors.AsType[*table.Error](err)
	return isRefusal && refusal.IsRetryable() && refusal.Code != table.CodeOutcomeUnknown
}

// failsBatch reports whether err, which may be nil, is not the final answer of one statement.
func failsBatch(err error) bool {
	refusal, isRefusal := errors.AsType[*table.Error](table.ConvertError(err))
	return err != nil && (!isRefusal || refusal.IsRetryable() || refusal.Code == table.CodeTokenMismatch)
}

// claimToken runs the batch's first member, or records its error if it is invalid in itself.
func (e *Executor) claimToken(ctx context.Context, first *BatchMember, fingerprint idempotency.RequestHash, options Options) (err error) {
	if first.Err == nil {
		e.writeMember(ctx, first, fingerprint, options)
		err = first.Err
	} else {
		_, err = e.service.Write(ctx, &table.WriteRequest{Actions: make([]table.Action, 1), Identity: options.Identity, StatementFingerprint: fingerprint, Refusal: first.Err})
	}
	if failsBatch(err) {
		return err
	}
	return nil
}

// checkDistinctItems refuses two writes to one item, whose order would be arbitrary.
func checkDistinctItems(members []*BatchMember) error {
	isSeen := map[string]bool{}
	for _, member := range members {
		if member.table == nil {
			continue
		}
		key, _ := bindStatement(member.table, member.Statement).splitKey()
		identifier := string(item.Append(item.AppendName(nil, member.table.Name), key))
		if key != nil && isSeen[identifier] {
			return item.ValidationErrorf("Provided list of item keys contains duplicates")
		}
		isSeen[identifier] = true
	}
	return nil
}

func (e *Executor) writeMember(ctx context.Context, member *BatchMember, fingerprint idempotency.RequestHash, options Options) {
	defer func() { // The caller's recovery does not cover this goroutine.
		if value := recover(); value != nil {
			member.Err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	options.Identity.BatchIndex = member.index
	options.Identity.InvocationID = idempotency.FormatBatchName(options.Identity.InvocationID, member.index)
	statement := bindStatement(member.table, member.Statement)
	result, err := e.executeWrite(ctx, &write{statements: []boundStatement{statement}, fingerprint: fingerprint}, options)
	member.Err, member.HasRun, member.capacity = err, result.hasRun, result.Capacity
	if len(result.Items) > 0 {
		member.Item = result.Items[0]
	}
}
