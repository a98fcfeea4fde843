package expr

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

// Condition is a compiled condition or filter.
type Condition struct {
	template  *template
	values    []item.Value
	stepCount int
}

// Matches evaluates the condition. Pass nil for an item that does not exist. A
// nil Condition matches every item.
func (c *Condition) Matches(it item.Item) bool {
	if c == nil {
		return true
	}
	e := evaluation{item: it, values: c.values}
	return e.evaluateCondition(c.template.condition)
}

// AttributeNames returns the sorted top-level names that the condition reads.
// The caller must not modify them.
func (c *Condition) AttributeNames() []string {
	if c == nil {
		return nil
	}
	return c.template.attributeNames
}

// evaluation is the state of evaluating one expression on one item.
type evaluation struct {
	item   item.Item
	values []item.Value
	lookup item.Lookup
}

func (e *evaluation) evaluateCondition(n *node) bool {
	switch n.operator {
	case opAnd, opOr:
		shortCircuit := n.operator == opOr
		for _, operand := range n.operands {
			if e.evaluateCondition(operand) == shortCircuit {
				return shortCircuit
			}
		}
		return !shortCircuit
	case opNot:
		return !e.evaluateCondition(n.operands[0])
	}
	left := e.evaluateOperand(n.operands[0])
	switch n.operator {
	case opExists:
		return !left.IsMissing()
	case opNotExists:
		return left.IsMissing()
	case Between:
		return compareValues(GreaterOrEqual, left, e.evaluateOperand(n.operands[1])) &&
			compareValues(LessOrEqual, left, e.evaluateOperand(n.operands[2]))
	case opIn:
		return e.evaluateIn(n, left)
	case opContains:
		return e.evaluateContains(left, e.evaluateOperand(n.operands[1]))
	}
	return compareValues(n.operator, left, e.evaluateOperand(n.operands[1]))
}

func (e *evaluation) evaluateIn(n *node, left item.Value) bool {
	if n.candidates != nil {
		_, found := n.candidates[left]
		return found
	}
	for _, candidate := range n.operands[1:] {
		if compareValues(Equal, left, e.evaluateOperand(candidate)) {
			return true
		}
	}
	return false
}

func (e *evaluation) evaluateContains(container, element item.Value) bool {
	if isByteSequence(container.Type()) {
		return container.Type() == element.Type() && strings.Contains(container.Text(), element.Text())
	}
	return e.lookup.HasElement(container, element)
}

func (e *evaluation) evaluateOperand(n *node) item.Value {
	switch n.operator {
	case opValue:
		return e.values[n.slot]
	case opSize:
		if value := e.evaluateOperand(n.operands[0]); hasSize(value.Type()) {
			return item.Int(int64(e.lookup.GetLength(value)))
		}
		return item.Value{}
	}
	return n.path.getValue(e.item, &e.lookup)
}

// compareValues evaluates a condition operator with two operands.
func compareValues(operator Operator, left, right item.Value) bool {
	if left.IsMissing() || right.IsMissing() {
		return operator == opNotEqual
	}
	switch operator {
	case Equal:
		return left == right
	case opNotEqual:
		return left != right
	case opHasType:
		return right == item.String(left.Type().String())
	case BeginsWith:
		return left.Type() == right.Type() && isByteSequence(left.Type()) && strings.HasPrefix(left.Text(), right.Text())
	}
	switch order, ordered := item.Compare(left, right); {
	case !ordered:
		return false
	case order < 0:
		return operator == Less || operator == LessOrEqual
	case order > 0:
		return operator == Greater || operator == GreaterOrEqual
	}
	return operator == LessOrEqual || operator == GreaterOrEqual
}
