package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

const (
	invalidPathMessage      = "The document path provided in the update expression is invalid for update"
	wrongTypeMessage        = "An operand in the update expression has an incorrect data type"
	missingAttributeMessage = "The provided expression refers to an attribute that does not exist in the item"
	tooDeepMessage          = "Nesting Levels have exceeded supported limits"
	tooLargeMessage         = "Item size to update has exceeded the maximum allowed size"
)

// Update is a compiled update.
type Update struct {
	template *template
	values   []item.Value
}

// AttributeNames returns the sorted top-level names of the update's targets. The
// caller must not modify them.
func (u *Update) AttributeNames() []string {
	if u == nil {
		return nil
	}
	return u.template.attributeNames
}

// ReferencedNames returns the sorted top-level names of the update's targets and
// operands. The caller must not modify them.
func (u *Update) ReferencedNames() []string {
	if u == nil {
		return nil
	}
	return u.template.referencedNames
}

// CreatesItem reports whether the update creates an item that does not exist. If
// not, it has only REMOVE and DELETE actions, and must not be applied to a
// missing item: it succeeds there whatever its paths are.
func (u *Update) CreatesItem() bool { return u == nil || u.template.storedNameSize > 0 }

// ListEmptyAssignments returns the top-level attributes that the update sets to a
// constant empty string or binary, or nil. No index key may have such a value.
func (u *Update) ListEmptyAssignments() (assigned item.Item) {
	if u == nil {
		return nil
	}
	for _, target := range u.template.targets.children {
		if action := target.leaf; action != nil && action.operator == opSet && action.operands[0].operator == opValue {
			if value := u.values[action.operands[0].slot]; value == item.String("") || value == item.Binary(nil) {
				assigned = append(assigned, item.Attribute{Name: target.name, Value: value})
			}
		}
	}
	return assigned
}

// ProjectTargets returns the parts of it at the target paths: UPDATED_OLD of the
// old item, or UPDATED_NEW of the new one. An empty result is nil.
func (u *Update) ProjectTargets(it item.Item) item.Item {
	if u == nil {
		return nil
	}
	if projected := u.template.targets.projectAttributes(it); len(projected) > 0 {
		return projected
	}
	return nil
}

// Apply returns the updated item, or an *item.ValidationError. Every operand and
// list index refers to old, which is not modified. To create an item, pass its
// key attributes. The caller checks the size and index keys of the result.
func (u *Update) Apply(old item.Item) (item.Item, error) {
	if u == nil {
		return old, nil
	}
	evaluation := updateEvaluation{old: old, values: u.values, placeholderCount: len(u.template.placeholders)}
	return evaluation.updateAttributes(&u.template.targets, old)
}

// checkStatementSize limits the target names and values given to SET and ADD.
func (u *Update) checkStatementSize() error {
	size := u.template.storedNameSize
	for _, slot := range u.template.storedSlots {
		if size <= item.MaxSize {
			size += u.values[slot].Size()
		}
	}
	return checkUpdateSize(size)
}

func checkUpdateSize(size int) error {
	if size > item.MaxSize {
		return &item.ValidationError{Message: tooLargeMessage}
	}
	return nil
}

// updateEvaluation rebuilds each container on a target path once.
type updateEvaluation struct {
	old    item.Item
	values []item.Value
	lookup item.Lookup
	// placeholderCount is the index in values of the first referenced value.
	placeholderCount int

	// writtenSize is the size of the action results so far. Limiting it stops an
	// update that copies one large attribute to many paths before it allocates.
	writtenSize int
}

func (e *updateEvaluation) updateAttributes(targets *pathTree, current item.Item) (item.Item, error) {
	updated := make(item.Item, 0, len(current)+len(targets.children))
	for _, target := range targets.children {
		for len(current) > 0 && current[0].Name < target.name {
			updated, current = append(updated, current[0]), current[1:]
		}
		var previous item.Value
		if len(current) > 0 && current[0].Name == target.name {
			previous, current = current[0].Value, current[1:]
		}
		value, err := e.updateValue(target, previous)
		if err != nil {
			return nil, err
		}
		if !value.IsMissing() {
			updated = append(updated, item.Attribute{Name: target.name, Value: value})
		}
	}
	return append(updated, current...), nil
}

// updateElements updates elements in place.
func (e *updateEvaluation) updateElements(targets *pathTree, elements []item.Value) ([]item.Value, error) {
	oldLength := len(elements)
	for _, target := range targets.children {
		index := target.index
		if index >= oldLength {
			index = len(elements)
			elements = append(elements, item.Value{})
		}
		value, err := e.updateValue(target, elements[index])
		if err != nil {
			return nil, err
		}
		elements[index] = value
	}
	return slices.DeleteFunc(elements, item.Value.IsMissing), nil
}

// updateValue returns the replacement of current, or the zero Value to remove it.
func (e *updateEvaluation) updateValue(target *pathTree, current item.Value) (item.Value, error) {
	switch {
	case target.leaf != nil:
		value, err := e.applyAction(target.leaf, current)
		if err != nil {
			return item.Value{}, err
		}
		if value.CheckDepth(len(target.leaf.path)) != nil {
			return item.Value{}, &item.ValidationError{Message: tooDeepMessage}
		}
		e.writtenSize += value.Size()
		return value, checkUpdateSize(e.writtenSize)
	case current.Type() != target.getContainerType():
		return item.Value{}, &item.ValidationError{Message: invalidPathMessage}
	case current.Type() == item.TypeList:
		elements, err := e.updateElements(target, slices.Collect(current.Elements()))
		return item.List(elements...), err
	}
	entries, err := e.updateAttributes(target, slices.Collect(current.Entries()))
	return item.Map(entries), err
}

func (e *updateEvaluation) applyAction(action *node, current item.Value) (item.Value, error) {
	if action.operator == opRemove || (action.operator == opDelete && current.IsMissing()) {
		return item.Value{}, nil
	}
	operand, err := e.evaluateOperand(action.operands[0])
	switch {
	case err != nil || action.operator == opSet || current.IsMissing():
		return operand, err
	case current.Type() != operand.Type():
		return item.Value{}, &item.ValidationError{Message: wrongTypeMessage}
	case action.operator == opDelete:
		return item.SubtractSets(current, operand), nil
	case operand.Type() == item.TypeList: // Only AttributeUpdates can ADD to a list.
		return item.ConcatLists(current, operand), nil
	case operand.Type().IsSet():
		return item.UnionSets(current, operand), nil
	}
	return item.AddNumbers(current, operand)
}

func (e *updateEvaluation) evaluateOperand(n *node) (item.Value, error) {
	switch n.operator {
	case opValue:
		return e.values[n.slot], nil
	case opPath:
		if value := n.path.getValue(e.old, &e.lookup); !value.IsMissing() {
			return value, nil
		}
		return item.Value{}, &item.ValidationError{Message: missingAttributeMessage}
	case opIfNotExists:
		if value := n.operands[0].path.getValue(e.old, &e.lookup); !value.IsMissing() {
			return value, nil
		}
		return e.evaluateOperand(n.operands[1])
	case opListAppend:
		return e.evaluateListAppend(n)
	case opNewValue:
		return e.getReferencedValue(n)
	}
	left, err := e.evaluateOperand(n.operands[0])
	if err != nil {
		return item.Value{}, err
	}
	right, err := e.evaluateOperand(n.operands[1])
	if err != nil {
		return item.Value{}, err
	}
	return combineValues(n.operator, left, right)
}

// evaluateListAppend copies each list once, however deeply the calls nest.
func (e *updateEvaluation) evaluateListAppend(n *node) (item.Value, error) {
	lists, err := e.appendListOperands(make([]item.Value, 0, 2), n)
	if err != nil {
		return item.Value{}, err
	}
	size := 0
	for _, list := range lists {
		size += list.Size() - item.List().Size()
		if err := checkUpdateSize(size); err != nil {
			return item.Value{}, err
		}
	}
	return item.ConcatLists(lists...), nil
}

// appendListOperands appends the lists that n concatenates.
func (e *updateEvaluation) appendListOperands(lists []item.Value, n *node) (_ []item.Value, err error) {
	switch {
	case n.operator == opListAppend:
		lists, err = e.appendListOperands(lists, n.operands[0])
		if err != nil {
			return nil, err
		}
		return e.appendListOperands(lists, n.operands[1])
	case n.operator == opIfNotExists && n.operands[0].path.getValue(e.old, &e.lookup).IsMissing():
		return e.appendListOperands(lists, n.operands[1])
	}
	list, err := e.evaluateOperand(n)
	if err == nil && list.Type() != item.TypeList {
		err = &item.ValidationError{Message: wrongTypeMessage}
	}
	return append(lists, list), err
}

// combineValues evaluates + or -.
func combineValues(operator Operator, left, right item.Value) (item.Value, error) {
	switch {
	case !operator.acceptsType(left.Type()) || !operator.acceptsType(right.Type()):
		return item.Value{}, &item.ValidationError{Message: wrongTypeMessage}
	case operator == opPlus:
		return item.AddNumbers(left, right)
	}
	return item.SubtractNumbers(left, right)
}
