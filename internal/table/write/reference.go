package write

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// This file lets an update use the result of an earlier action of its transaction, through new_value.
//
// Invariant: the *source* of a reference is read as an ordinary item, never as a commit-time add, whose
// values only the sequencer would know. So the commit validates every referenced value.
//
// A reference needs no right of its own, because every action needs the right to read its table.

// maxReferencedSize bounds the bytes that one call copies by references. Its admission ticket covers
// only the request and the items that it reads.
const maxReferencedSize int = 64 << 10

// validateReferences checks the references of the action at actionIndex.
func validateReferences(request *Request, actionIndex int) error {
	for _, reference := range request.Actions[actionIndex].Update.ListReferences() {
		switch sourceIndex := reference.ActionIndex; {
		case request.Operation != TransactWriteItems:
			return item.ValidationErrorf("Invalid UpdateExpression: new_value is allowed only in TransactWriteItems")
		case sourceIndex >= actionIndex:
			return item.ValidationErrorf("Invalid UpdateExpression: new_value in action %d refers to action %d, "+
				"but must refer to an earlier one. Actions are numbered from 0", actionIndex, sourceIndex)
		case request.Actions[sourceIndex].Kind == ActionDelete:
			return item.ValidationErrorf("Invalid UpdateExpression: new_value in action %d refers to action %d, "+
				"which deletes its item", actionIndex, sourceIndex)
		}
	}
	return nil
}

// listSourceNames returns, by action index, the top-level attributes that later actions refer to. It
// returns nil if there is no reference. validateReferences has accepted actions.
func listSourceNames(actions []Action) (sourceNames [][]string) {
	for i := range actions {
		for _, reference := range actions[i].Update.ListReferences() {
			if sourceNames == nil {
				sourceNames = make([][]string, len(actions))
			}
			sourceNames[reference.ActionIndex] = append(sourceNames[reference.ActionIndex], reference.AttributeName())
		}
	}
	for i, names := range sourceNames {
		slices.Sort(names)
		sourceNames[i] = slices.Compact(names)
	}
	return sourceNames
}

// getSourceNames returns the attributes of the action's item that later actions refer to, or nil.
func (b *binding) getSourceNames(actionIndex int) []string {
	if b.sourceNames == nil {
		return nil
	}
	return b.sourceNames[actionIndex]
}

// referenceResolver follows one evaluation of a call's actions, in order.
type referenceResolver struct {
	// newItems holds the result of each action so far. It is nil for a call with no reference.
	newItems []item.Item
	size     int
}

func (b *binding) newReferenceResolver() referenceResolver {
	if b.sourceNames == nil {
		return referenceResolver{}
	}
	return referenceResolver{newItems: make([]item.Item, len(b.sourceNames))}
}

func (r *referenceResolver) setNewItem(actionIndex int, newItem item.Item) {
	if r.newItems != nil {
		r.newItems[actionIndex] = newItem
	}
}

// resolveAction returns action with the values of its references, or an *item.ValidationError.
func (r *referenceResolver) resolveAction(action *Action) (*Action, error) {
	if action.Update.ListReferences() == nil {
		return action, nil
	}
	update, size, err := action.Update.ResolveReferences(r.newItems)
	if err != nil {
		return nil, err
	}
	r.size += size
	if r.size > maxReferencedSize {
		return nil, item.ValidationErrorf("The values of new_value in one transaction exceed %d bytes", maxReferencedSize)
	}
	resolved := *action
	resolved.Update = update
	return &resolved, nil
}
