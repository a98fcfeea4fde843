package control

import (
	"context"
	"errors"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
	"github.com/beacon-ledger/lamina/internal/table/schema"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// Caller identifies who makes a schema or stream call.
type Caller struct {
	Account schema.Account
	Token   token.Identity
}

// convertSchemaError is ConvertError for the schema and stream calls.
func convertSchemaError(err error) error {
	if errors.Is(err, metadata.ErrValueTooLarge) {
		return apierror.Errorf(apierror.CodeValidation, "The table's definition or tags exceed %d bytes when stored. Use shorter names", kv.MaxValueSize)
	}
	return apierror.Convert(err)
}

// readSchema runs a read-only call at a fresh version. body may run several
// times, and must not use the transaction's At before its first read.
func readSchema[Response any](ctx context.Context, c *Controller, body func(*kv.Transaction) (*Response, error)) (response *Response, err error) {
	err = kv.ReadTransaction(ctx, c.config.Store, func(transaction *kv.Transaction) (err error) {
		response, err = body(transaction)
		return err
	})
	if err != nil {
		return nil, convertSchemaError(err)
	}
	return response, nil
}

// readTable is catalog.Read with the schema calls' message for a missing table.
func readTable(ctx context.Context, transaction *kv.Transaction, tableName string) (*catalog.Table, error) {
	table, err := catalog.Read(ctx, transaction, tableName)
	if errors.Is(err, catalog.ErrTableNotFound) {
		err = schema.NotFoundErrorf("Table: %s not found", tableName)
	}
	return table, err
}

// schemaOutcome is the result that a schema change records under its token.
type schemaOutcome[Response any] struct {
	Response *Response       `json:",omitempty"`
	Refusal  *apierror.Error `json:",omitempty"`
}

// settleRetryDelay separates the attempts to settle an unknown commit.
const settleRetryDelay = 50 * time.Millisecond

// changeSchema runs body at most once for the caller's token, and returns its
// first result, a refusal included, to every attempt. operation and request
// identify the call. body may be evaluated several times.
func changeSchema[Response any](ctx context.Context, c *Controller, caller Caller, operation string, request any, body func(*kv.Transaction) (*Response, error)) (*Response, error) {
	fingerprint, err := fingerprintRequest(caller.Account, operation, request)
	if err != nil {
		return nil, err
	}
	identity := caller.Token
	// Item writes record results in another format, so these tokens have their own namespace.
	for _, name := range []*string{&identity.ClientToken, &identity.IdempotencyKey} {
		if *name != "" {
			*name = "\xffschema" + *name
		}
	}
	callToken := c.config.Tokens.NewToken(identity, fingerprint)
	// Deleting a table frees space, so a full disk must not refuse it.
	priority := kv.PriorityDefault
	if operation == operationDeleteTable {
		priority = kv.PriorityCleanup
	}

	var recorded *schemaOutcome[Response]
	state := outcome.NewState(identity.IsRetry)
	for !state.IsFinal() {
		err = kv.RunTransaction(ctx, c.config.Store, priority, func(transaction *kv.Transaction) (err error) {
			recorded, err = applySchemaChange(ctx, c, transaction, &callToken, body)
			return err
		})
		state = outcome.Next(state, outcome.Classify(err))
		if !state.IsFinal() && !wait.Sleep(ctx, settleRetryDelay) {
			state = outcome.Next(state, outcome.Stop)
		}
	}
	switch {
	case state.Phase != outcome.Answered:
		return nil, convertSchemaError(state.ExplainError(err))
	case recorded.Refusal != nil:
		return nil, recorded.Refusal
	default:
		return recorded.Response, nil
	}
}

func isRetryable(err error) bool {
	converted, ok := errors.AsType[*apierror.Error](err)
	return ok && converted.IsRetryable()
}

// applySchemaChange returns the outcome recorded under callToken, or else runs
// body and records its outcome.
func applySchemaChange[Response any](ctx context.Context, c *Controller, transaction *kv.Transaction, callToken *token.Token, body func(*kv.Transaction) (*Response, error)) (*schemaOutcome[Response], error) {
	if err := callToken.Admit(transaction.At); err != nil {
		return nil, err
	}
	if err := c.config.Tokens.LoadRetention(ctx, transaction.Store, transaction.At); err != nil {
		return nil, err
	}
	tokenKeys := c.config.Tokens.GetKeys(callToken, new(keys.Arena), transaction.At)
	values, err := transaction.Store.Get(ctx, transaction.At.Version, tokenKeys.Lookup)
	if err != nil {
		return nil, err
	}
	commit := &transaction.Request
	writeRecord := func(mutation kv.Mutation) {
		commit.ReadKeys = append(commit.ReadKeys, tokenKeys.Conflicts...)
		commit.WriteKeys = append(commit.WriteKeys, tokenKeys.Conflicts...)
		transaction.Write(mutation)
	}
	found, err := callToken.FindRecord(&tokenKeys, values)
	if err != nil {
		return nil, err
	}
	if found != nil {
		if found.Copy.Key != nil {
			writeRecord(found.Copy)
		}
		return metadata.DecodeValue[schemaOutcome[Response]](found.Result)
	}

	response, err := body(transaction)
	recorded := &schemaOutcome[Response]{Response: response}
	if err != nil {
		refusal, ok := errors.AsType[*apierror.Error](convertSchemaError(err))
		if !ok || isRetryable(refusal) {
			return nil, err
		}
		recorded = &schemaOutcome[Response]{Refusal: refusal}
		commit.Mutations, commit.ChangesMetadata = nil, false
	}
	encoded, err := metadata.EncodeValue(recorded)
	value := append(callToken.AppendHeader(nil, token.Origin{Time: transaction.At.WallTime.Add(transaction.At.WallTimeLag), ReadVersion: transaction.At.Version}), encoded...)
	if len(value) > kv.MaxValueSize {
		err = metadata.ErrValueTooLarge
	}
	for _, key := range tokenKeys.GetRecordKeys() {
		writeRecord(kv.Set(key, value).WithoutConflict())
	}
	return recorded, err
}
