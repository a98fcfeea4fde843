package write

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

const tokenSources = "a ClientRequestToken, an Idempotency-Key header or an amz-sdk-invocation-id header"

// checkTokenPolicy returns an error if table does not accept action, which is part of
// request, from a client that sent no token. Such a client's retry is a new write.
func checkTokenPolicy(table *catalog.Table, request *Request, action *Action) error {
	switch policy := table.Settings.TokenPolicy; {
	case action.Kind == actionExpire || policy == catalog.TokenOptional:
		return nil
	case policy == catalog.TokenRequired:
		return item.ValidationErrorf("Table %s has the tag %s, so a write needs %s", table.Name, catalog.RequireTokenTag, tokenSources)
	case !action.Update.Accumulates() || slices.ContainsFunc(request.Actions, rejectsRepetition):
		return nil
	}
	return newRepetitionError(table)
}

// checkListAppend is the part of the token policy that depends on the stored item.
// updated is the result of action.
func (c *call) checkListAppend(table *catalog.Table, action *Action, updated item.Item) error {
	if c.token.Source != token.SourceGenerated || table.Settings.TokenPolicy == catalog.TokenOptional ||
		!action.Update.WritesPastListEnd(updated) || slices.ContainsFunc(c.request.Actions, rejectsRepetition) {
		return nil
	}
	return newRepetitionError(table)
}

func newRepetitionError(table *catalog.Table) error {
	return item.ValidationErrorf("This write adds to a number, appends to a list or removes a list element in table %s and has no idempotency token, so a retry would apply it twice. "+
		"Send %s (current AWS SDKs send the last), or add an equality condition on an attribute that the write changes, such as a version. "+
		"To accept such writes, tag the table with %s=false", table.Name, tokenSources, catalog.RequireTokenTag)
}

// rejectsRepetition reports whether the action's condition fails once the action has
// been applied. One such action cancels the repetition of its whole transaction.
func rejectsRepetition(action Action) bool {
	switch action.Kind {
	case ActionPut:
		return !action.Condition.Matches(action.Item)
	case ActionDelete:
		return !action.Condition.Matches(nil)
	case ActionUpdate:
		return action.Condition.RejectsRepetitionOf(action.Update, action.Item)
	default:
		return false
	}
}
