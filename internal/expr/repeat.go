package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// This file decides, from a request alone, whether applying it twice differs from
// applying it once.

// Accumulates reports whether the update adds to a number or appends to a list, so
// that each repetition changes the item again.
func (u *Update) Accumulates() bool {
	if u == nil {
		return false
	}
	return slices.ContainsFunc(u.template.targets.appendLeaves(nil), u.isAccumulation)
}

func (u *Update) isAccumulation(action *node) bool {
	switch action.operator {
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
	return c != nil && update != nil && c.isFalsified(c.template.condition, update, key)
}

func (c *Condition) isFalsified(n *node, update *Update, key item.Item) bool {
	isOperandFalsified := func(operand *node) bool { return c.isFalsified(operand, update, key) }
	switch n.operator {
	case opAnd:
		return slices.ContainsFunc(n.operands, isOperandFalsified)
	case opOr:
		return !slices.ContainsFunc(n.operands, func(operand *node) bool { return !isOperandFalsified(operand) })
	case opNotExists:
		return update.createsPath(n.operands[0].path, key)
	case Equal:
		return c.isChangedFrom(n.operands[0], n.operands[1], update) || c.isChangedFrom(n.operands[1], n.operands[0], update)
	default:
		return false
	}
}

// createsPath reports whether the item has a value at p after the update.
func (u *Update) createsPath(p path, key item.Item) bool {
	if !p.getValue(key, nil).IsMissing() {
		return u.CreatesItem()
	}
	target := u.template.targets.findOverlap(p)
	if target == nil || target.leaf == nil || len(target.leaf.path) != len(p) {
		return false
	}
	return target.leaf.operator == opSet || target.leaf.operator == opAdd
}

// isChangedFrom reports whether update changes subject, a path or its size, from the
// constant expected.
func (c *Condition) isChangedFrom(subject, expected *node, update *Update) bool {
	isSize := subject.operator == opSize
	if isSize {
		subject = subject.operands[0]
	}
	if subject.operator != opPath || expected.operator != opValue {
		return false
	}
	target := update.template.targets.findOverlap(subject.path)
	if target == nil || target.leaf == nil || len(target.leaf.path) != len(subject.path) {
		return false
	}
	switch action := target.leaf; {
	case action.operator == opRemove || update.isAccumulation(action):
		return true
	case action.operator == opSet && action.operands[0].operator == opValue && !isSize:
		return update.values[action.operands[0].slot] != c.values[expected.slot]
	default:
		return false
	}
}
