package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// IsAdditive reports whether the update adds a constant to at least one top-level
// attribute, its counters, and otherwise only sets top-level attributes to constants.
func (u *Update) IsAdditive() bool {
	if u == nil {
		return false
	}
	hasCounter := false
	for i, target := range u.template.targets.children {
		action := target.leaf
		if u.IsCounter(i) {
			hasCounter = true
		} else if action == nil || action.operator != opSet || action.operands[0].operator != opValue {
			return false
		}
	}
	return hasCounter
}

// IsCounter reports whether the update adds a constant to AttributeNames()[index],
// given that the attribute is a number.
func (u *Update) IsCounter(index int) bool {
	target := u.template.targets.children[index]
	if target.leaf == nil || target.leaf.operator != opSet {
		return target.leaf != nil && target.leaf.operator == opAdd
	}
	sum := target.leaf.operands[0]
	if sum.operator != opPlus && sum.operator != opMinus {
		return false
	}
	left := sum.operands[0]
	if left.operator == opIfNotExists {
		left = left.operands[0]
	}
	return left.isAttribute(target.name) && sum.operands[1].operator == opValue
}

func (n *node) isAttribute(name string) bool {
	return n.operator == opPath && len(n.path) == 1 && n.path[0].name == name
}

// FindBounds returns an interval around counter, the fixed-point value of the
// attribute name, in which the condition's result does not depend on that attribute.
// ok is false if the condition uses it other than to compare it with constants.
func (c *Condition) FindBounds(name string, counter int64) (low, high int64, ok bool) {
	low, high = -item.MaxFixedPoint, item.MaxFixedPoint
	if !slices.Contains(c.AttributeNames(), name) {
		return low, high, true
	}
	unboundedUseCount := 0
	c.template.condition.visitNodes(func(n *node) {
		if n.operator == opPath && n.path[0].name == name {
			unboundedUseCount++
		}
		if (n.operator > opIn && n.operator != opExists && n.operator != opNotExists) || !n.operands[0].isAttribute(name) {
			return
		}
		for _, operand := range n.operands[1:] {
			if operand.operator != opValue {
				return
			}
			switch bound, isFixedPoint := c.values[operand.slot].ToFixedPoint(); {
			case !isFixedPoint:
				return
			case bound < counter:
				low = max(low, bound+1)
			case bound > counter:
				high = min(high, bound-1)
			default:
				low, high = counter, counter
			}
		}
		unboundedUseCount--
	})
	return low, high, unboundedUseCount == 0
}
