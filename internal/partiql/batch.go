package partiql

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/bind"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/consumed"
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

	position int // In the batch.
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
	runnable, err := e.bindBatch(ctx, members, options)
	if err != nil || len(runnable) == 0 {
		return nil, err
	}
	if runnable[0].Statement.Kind == Select {
		return e.readBatch(ctx, runnable, options)
	}
	return e.writeBatch(ctx, runnable, options)
}

// bindBatch returns the members whose tables exist.
func (e *Executor) bindBatch(ctx context.Context, members []BatchMember, options Options) (runnable []*BatchMember, err error) {
	var statements []*Statement
	for i := range members {
		member := &members[i]
		member.position = i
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
	tables, err := e.findTables(ctx, statements, options, true)
	if err != nil {
		return nil, err
	}
	for i, member := range runnable {
		member.table = tables[i]
		if member.table == nil {
			member.Err = catalog.ErrTableNotFound
		}
	}
	return slices.DeleteFunc(runnable, hasFailed), nil
}

func hasFailed(member *BatchMember) bool { return member.Err != nil }

func (e *Executor) readBatch(ctx context.Context, members []*BatchMember, options Options) ([]table.ConsumedCapacity, error) {
	request := &table.ReadRequest{Operation: table.BatchGetItem, ReturnCapacity: options.ReturnCapacity}
	for _, member := range members {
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

func (e *Executor) writeBatch(ctx context.Context, members []*BatchMember, options Options) (capacity []table.ConsumedCapacity, err error) {
	if err := checkDistinctItems(members); err != nil {
		return nil, err
	}
	var writes sync.WaitGroup
	for _, member := range members {
		writes.Go(func() { e.writeMember(ctx, member, options) })
	}
	writes.Wait()
	for _, member := range members {
		switch refusal, isRefusal := errors.AsType[*table.Error](table.ConvertError(member.Err)); {
		case member.Err == nil:
			capacity = consumed.Merge(capacity, member.capacity)
		case !isRefusal || (refusal.IsRetryable() && len(members) == 1):
			return nil, member.Err
		case refusal.IsRetryable(): // Other statements may have committed.
			return nil, kv.ErrUnknownOutcome
		}
	}
	return capacity, nil
}

// checkDistinctItems refuses two writes to one item, whose order would be arbitrary.
func checkDistinctItems(members []*BatchMember) error {
	isSeen := map[string]bool{}
	for _, member := range members {
		key, _ := bindStatement(member.table, member.Statement).splitKey()
		identifier := string(item.Append(item.AppendName(nil, member.table.Name), key))
		if key != nil && isSeen[identifier] {
			return item.ValidationErrorf("Provided list of item keys contains duplicates")
		}
		isSeen[identifier] = true
	}
	return nil
}

func (e *Executor) writeMember(ctx context.Context, member *BatchMember, options Options) {
	defer func() { // The caller's recovery does not cover this goroutine.
		if value := recover(); value != nil {
			member.Err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	options.Identity = deriveIdentity(options.Identity, member.position)
	statement := bindStatement(member.table, member.Statement)
	result, err := e.executeWrite(ctx, &write{statements: []boundStatement{statement}}, options)
	_, isInvalid := errors.AsType[*item.ValidationError](err) // The service's refusals are a *table.Error.
	member.Err, member.HasRun, member.capacity = err, !isInvalid, result.Capacity
	if len(result.Items) > 0 {
		member.Item = result.Items[0]
	}
}

// deriveIdentity gives each statement of a batch a token of its own. The first keeps
// the call's, and the one at position n > 0 has the suffix "#n".
func deriveIdentity(identity idempotency.Identity, position int) idempotency.Identity {
	for _, field := range []*string{&identity.IdempotencyKey, &identity.InvocationID} {
		if *field != "" && position > 0 {
			*field += "#" + strconv.Itoa(position)
		}
	}
	return identity
}
