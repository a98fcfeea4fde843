package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// This file has the function new_value(action index, path), which DynamoDB lacks. It lets
// an update in a transaction use an attribute as an earlier action leaves it.

// Reference is one use of new_value.
type Reference struct {
	// ActionIndex counts from 0. The caller checks that it names an earlier action.
	ActionIndex int
	path        path
}

// AttributeName returns the top-level name of the referenced path.
func (r Reference) AttributeName() string { return r.path[0].name }

// parseReference parses what follows the name new_value: "(" integer "," path ")".
func (p *parser) parseReference() *node {
	if p.parameter != kindUpdate {
		p.reportErrorf("The function is not allowed in a condition expression; function: %s", opNewValue)
	}
	p.expectToken("(")
	if p.current.kind != tokenInteger && p.syntaxError == nil {
		p.reportSyntaxError()
		p.syntaxError = item.ValidationErrorf(
			"The first operand of %[1]s must be the index of an earlier action, as in %[1]s(0, balance)", opNewValue)
	}
	reference := Reference{ActionIndex: p.parseIndex()}
	p.expectToken(",")
	reference.path = p.parsePath()
	p.expectToken(")")
	n := p.addOperator(opNewValue)
	n.reference, n.slot = &reference, len(p.result.references)
	p.result.references = append(p.result.references, reference)
	return n
}

// ListReferences returns the update's uses of new_value, or nil. The caller must not modify them.
func (u *Update) ListReferences() []Reference {
	if u == nil {
		return nil
	}
	return u.template.references
}

// ResolveReferences returns the update with the values of its references, and their total size.
// newItems holds, by action index, the item that each earlier action leaves, or nil if it leaves none.
// A path that such an item lacks is an *item.ValidationError.
func (u *Update) ResolveReferences(newItems []item.Item) (resolved *Update, size int, err error) {
	references := u.ListReferences()
	if references == nil {
		return u, 0, nil
	}
	resolved = &Update{template: u.template, values: slices.Grow(slices.Clip(u.values), len(references))}
	var lookup item.Lookup
	for _, reference := range references {
		value := reference.path.getValue(newItems[reference.ActionIndex], &lookup)
		if value.IsMissing() {
			return nil, 0, item.ValidationErrorf("%s refers to an attribute that the item of action %d does not have; path: %.255s",
				opNewValue, reference.ActionIndex, reference.path)
		}
		resolved.values = append(resolved.values, value)
		size += value.Size()
	}
	return resolved, size, nil
}

// getReferencedValue evaluates an opNewValue node. ResolveReferences has put its value after those of the placeholders.
func (e *updateEvaluation) getReferencedValue(n *node) (item.Value, error) {
	if index := e.placeholderCount + n.slot; index < len(e.values) {
		return e.values[index], nil
	}
	return item.Value{}, item.ValidationErrorf("%s is allowed only in TransactWriteItems", opNewValue)
}
