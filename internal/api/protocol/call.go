package protocol

import (
	"cmp"
	"slices"
	"sync"

	"github.com/go-faster/jx"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const maxTableNameBytes = 255

// call is the pooled state of one request.
type call struct {
	*Handler
	request *Request
	input   jx.Decoder
	items   item.JSONDecoder

	root    parameters
	entries []parameters // The actions of a batch or transaction, or the tables of BatchGetItem.

	batchTables []batchTable
	// With allowsOtherRegion, an ARN may name another region than the request's. That sets hasOtherRegion.
	allowsOtherRegion, hasOtherRegion bool
}

var calls = sync.Pool{New: func() any { return new(call) }}

func acquireCall(handler *Handler, request *Request) *call {
	c := calls.Get().(*call)
	c.Handler, c.request = handler, request
	c.input.ResetBytes(request.Body)
	return c
}

func (c *call) release() {
	clear(c.entries)
	*c = call{items: c.items, entries: c.entries[:0]}
	calls.Put(c)
}

func (c *call) getIdentity() token.Identity {
	request := c.request
	identity := token.Identity{
		IdempotencyKey: request.IdempotencyKey,
		InvocationID:   request.InvocationID,
		AccessKey:      request.AccessKeyID,
		IsRetry:        request.IsRetry,
		RequestTime:    request.Time,
		IsUndated:      request.IsUndated,
	}
	if request.IsRetry && request.Credentials != nil {
		identity.ListAccessKeys = func() []string { return request.Credentials.ListKeyIDs(request.TableNames) }
	}
	return identity
}

func (c *call) checkRight(right auth.Right, tableName string) error {
	if names := &c.request.TableNames; !slices.Contains(*names, tableName) {
		*names = append(*names, tableName[:min(len(tableName), maxTableNameBytes)])
	}
	if c.request.Rights.Allows(right, tableName) {
		return nil
	}
	return table.Errorf(codeAccessDenied, "Access key %s is not authorized to perform %s: it lacks the %s right on table %.255s",
		c.request.AccessKeyID, c.request.Operation, right, tableName)
}

// isReadOnly reports whether the key may write none of the tables that have been authorized.
func (c *call) isReadOnly() bool {
	return !slices.ContainsFunc(c.request.TableNames, func(tableName string) bool { return c.request.Rights.Allows(auth.Write, tableName) })
}

// checkAccess authorizes the use of p's resolved table.
func (c *call) checkAccess(right auth.Right, p *parameters) error {
	if p.accountID != AccountID {
		return table.Errorf(codeAccessDenied, "Access is denied: the ARN names account %s, but all tables are in account %s", p.accountID, AccountID)
	}
	return c.checkRight(right, p.tableName)
}

// checkEntriesAccess authorizes every table of a batch or transaction.
func (c *call) checkEntriesAccess(right auth.Right) error {
	for index := range c.entries {
		if c.entries[index].accountID != c.entries[0].accountID {
			return item.ValidationErrorf("Invalid request! All tables in the request must be from a single account.")
		}
	}
	for index := range c.entries {
		entry, entryRight := &c.entries[index], right
		if entry.shape.actionKind == table.ActionConditionCheck {
			entryRight = auth.Read
		}
		if err := c.checkAccess(entryRight, entry); err != nil {
			return err
		}
	}
	return nil
}

// getTableSpelling returns the name or ARN by which the request first refers to a table.
func (c *call) getTableSpelling(tableName string) string {
	for index := range c.entries {
		if entry := &c.entries[index]; entry.tableName == tableName {
			return entry.strings[memberTableName]
		}
	}
	return cmp.Or(c.root.strings[memberTableName], tableName) // A statement has only the name.
}
