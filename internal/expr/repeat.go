package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// This file decides, from a request alone, whether applying it twice differs from
// applying it once.

// Accumulates reports whether the update adds to a number, appends to a list or removes a
// list element, so that each repetition changes the item again.
func (u *Update) Accumulates() bool {
	if u == nil {
		return false
	}
	return slices.ContainsFunc(u.template.targets.appendLeaves(nil), u.isAccumulation)
}

func (u *Update) isAccumulation(action *node) bool {
	switch action.operator {
	case opRemove:
		return action.path[len(action.path)-1].isIndex()
	case opAdd:
		return !u.values[action.operands[0].slot].Type().IsSet()
	case opSet:
		var combines, readsTarget bool
		action.operands[0].visitNodes(func(n *node) {
			combines = combines || n.operator == opPlus || n.operator == opMinus || n.operator == opListAppend
			readsTarget = readsTarget || (n.operator == opPath && u.template.targets.findOverlap(n.path) != nil)
		})
		return combines && readsTarget
	default:
		return false
	}
}

// findOverlap returns the subtree of the paths that contain p or lie within it, or nil.
func (t *pathTree) findOverlap(p path) *pathTree {
	for _, next := range p {
		if t.leaf != nil {
			break
		}
		index := slices.IndexFunc(t.children, func(child *pathTree) bool { return child.step == next })
		if index < 0 {
			return nil
		}
		t = t.children[index]
	}
	return t
}

// RejectsRepetitionOf reports whether the condition, having held before update, fails
// after it: it requires a value of an attribute that update changes, or the absence of
// one that update creates. key is the item's key.
func (c *Condition) RejectsRepetitionOf(update *Update, key item.Item) bool {
	return c != nil && update != nil && c.isFalsified(c.template.condition, update, key, true)
}

// isFalsified reports whether n fails after update. hasHeld is false if n is one of several
// alternatives, which an accumulation can make true, as in "v = 1 OR v = 2".
func (c *Condition) isFalsified(n *node, update *Update, key item.Item, hasHeld bool) bool {
	isOperandFalsified := func(operand *node) bool { return c.isFalsified(operand, update, key, hasHeld) }
	switch n.operator {
	case opAnd:
		return slices.ContainsFunc(n.operands, isOperandFalsified)
	case opOr:
		// In "attribute_not_exists(v) OR v = :expected", the client has read :expected, so v existed.
		alternatives := slices.DeleteFunc(slices.Clone(n.operands), func(operand *node) bool { return operand.operator == opNotExists })
		hasHeld = hasHeld && len(alternatives) <= 1
		return !slices.ContainsFunc(n.operands, func(operand *node) bool { return !isOperandFalsified(operand) })
	case opNotExists:
		return update.createsPath(n.operands[0].path, key)
	case Equal:
		return c.isChangedFrom(n.operands[0], n.operands[1], update, hasHeld) || c.isChangedFrom(n.operands[1], n.operands[0], update, hasHeld)
	default:
		return false
	}
}

// findTargets returns the subtree of the targets at p, or an empty tree. It is also empty if the
// update removes an element of a list on p, since p may then select another element.
func (u *Update) findTargets(p path) *pathTree {
	isElementRemoval := func(child *pathTree) bool {
		return child.isIndex() && child.leaf != nil && child.leaf.operator == opRemove
	}
	tree := &u.template.targets
	for _, next := range p {
		index, isFound := tree.findChild(next)
		if !isFound || slices.ContainsFunc(tree.children, isElementRemoval) {
			return &pathTree{}
		}
		tree = tree.children[index]
	}
	return tree
}

// changesLength reports whether the actions on the elements of the list at t change its length from oldLength.
func (t *pathTree) changesLength(oldLength int64) bool {
	lengthChange := 0
	for _, child := range t.children {
		switch isPresent := int64(child.index) < oldLength; {
		case !child.isIndex() || child.leaf == nil:
		case child.leaf.operator == opDelete:
			return false // It removes the element only if that becomes an empty set.
		case child.leaf.operator == opRemove && isPresent:
			lengthChange--
		case child.leaf.operator != opRemove && !isPresent:
			lengthChange++
		}
	}
	return lengthChange != 0
}

// createsPath reports whether the item has a value at p after the update.
func (u *Update) createsPath(p path, key item.Item) bool {
	if len(p) == 1 && key.Index(p[0].name) >= 0 {
		return u.CreatesItem()
	}
	// An index past the end of a list appends, so the element may get a lower index.
	action := u.findTargets(p).leaf
	return action != nil && !p[len(p)-1].isIndex() && (action.operator == opSet || action.operator == opAdd)
}

// isChangedFrom reports whether subject, a path or its size, differs from the constant
// expected after update. hasHeld means that they were equal before it.
func (c *Condition) isChangedFrom(subject, expected *node, update *Update, hasHeld bool) bool {
	isSize := subject.operator == opSize
	if isSize {
		subject = subject.operands[0]
	}
	if subject.operator != opPath || expected.operator != opValue {
		return false
	}
	targets := update.findTargets(subject.path)
	switch action := targets.leaf; {
	case action == nil:
		size := c.values[expected.slot]
		if !isSize || !hasHeld || size.Type() != item.TypeNumber {
			return false
		}
		oldLength, isInteger := size.Int64()
		return isInteger && targets.changesLength(oldLength)
	case action.operator == opRemove:
		return true
	case action.operator == opSet && action.operands[0].operator == opValue:
		return !isSize && update.values[action.operands[0].slot] != c.values[expected.slot]
	default:
		increment := update.findIncrement(action)
		return hasHeld && (increment.Type() == item.TypeNumber || increment.Type() == item.TypeList) &&
			increment != item.Int(0) && increment != item.List()
	}
}

// findIncrement returns the constant that action adds to, subtracts from or concatenates
// with its own target, or the zero Value.
func (u *Update) findIncrement(action *node) item.Value {
	result := action.operands[0]
	if action.operator == opAdd {
		return u.values[result.slot]
	}
	if result.operator != opPlus && result.operator != opMinus && result.operator != opListAppend {
		return item.Value{}
	}
	base, increment := result.operands[0], result.operands[1]
	if base.operator == opValue && result.operator != opMinus {
		base, increment = increment, base
	}
	if base.operator == opIfNotExists {
		base = base.operands[0]
	}
	if base.operator != opPath || !slices.Equal(base.path, action.path) || increment.operator != opValue {
		return item.Value{}
	}
	return u.values[increment.slot]
}
