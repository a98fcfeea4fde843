package expr

import (
	"strings"
	"unicode/utf16"

	"github.com/beacon-ledger/lamina/internal/item"
)

// Condition is a compiled condition or filter.
type Condition struct {
	template *template
	values   []item.Value
}

// Matches evaluates the condition. Pass nil for an item that does not exist. A
// nil Condition matches every item.
func (c *Condition) Matches(it item.Item) bool {
	return c == nil || c.evaluateCondition(c.template.condition, it)
}

// AttributeNames returns the sorted top-level names that the condition reads.
// The caller must not modify them.
func (c *Condition) AttributeNames() []string {
	if c == nil {
		return nil
	}
	return c.template.attributeNames
}

func (c *Condition) evaluateCondition(n *node, it item.Item) bool {
	switch n.operator {
	case opAnd, opOr:
		shortCircuit := n.operator == opOr
		for _, operand := range n.operands {
			if c.evaluateCondition(operand, it) == shortCircuit {
				return shortCircuit
			}
		}
		return !shortCircuit
	case opNot:
		return !c.evaluateCondition(n.operands[0], it)
	}
	left := c.evaluateOperand(n.operands[0], it)
	switch n.operator {
	case opExists:
		return !left.IsMissing()
	case opNotExists:
		return left.IsMissing()
	case Between:
		return compareValues(GreaterOrEqual, left, c.evaluateOperand(n.operands[1], it)) &&
			compareValues(LessOrEqual, left, c.evaluateOperand(n.operands[2], it))
	case opIn:
		for _, candidate := range n.operands[1:] {
			if compareValues(Equal, left, c.evaluateOperand(candidate, it)) {
				return true
			}
		}
		return false
	}
	return compareValues(n.operator, left, c.evaluateOperand(n.operands[1], it))
}

func (c *Condition) evaluateOperand(n *node, it item.Item) item.Value {
	switch n.operator {
	case opValue:
		return c.values[n.slot]
	case opSize:
		return evaluateSize(c.evaluateOperand(n.operands[0], it))
	}
	return n.path.getValue(it)
}

func evaluateSize(value item.Value) item.Value {
	size := 0
	switch {
	case value.Type() == item.TypeString:
		for _, character := range value.Text() {
			size += utf16.RuneLen(character)
		}
	case value.Type() == item.TypeBinary:
		size = len(value.Text())
	case hasSize(value.Type()):
		size = value.Len()
	default:
		return item.Value{}
	}
	return item.Int(int64(size))
}

// compareValues evaluates a condition operator with two operands.
func compareValues(operator Operator, left, right item.Value) bool {
	if left.IsMissing() || right.IsMissing() {
		return operator == opNotEqual
	}
	areByteSequences := left.Type() == right.Type() && isByteSequence(left.Type())
	switch operator {
	case Equal:
		return left == right
	case opNotEqual:
		return left != right
	case opHasType:
		return right == item.String(left.Type().String())
	case BeginsWith:
		return areByteSequences && strings.HasPrefix(left.Text(), right.Text())
	case opContains:
		for element := range left.Elements() {
			if element == right {
				return true
			}
		}
		return areByteSequences && strings.Contains(left.Text(), right.Text())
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
