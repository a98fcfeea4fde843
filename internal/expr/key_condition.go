package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// KeyTerm is the condition on one attribute in a key condition. The caller checks
// the name, the operator and the value types against the key schema.
type KeyTerm struct {
	Name     string
	Operator Operator   // With the attribute on the left.
	Value    item.Value // For Between, the lower bound.
	Upper    item.Value // For Between only. It has Value's type and is not less.
}

// IsLastMatch reports whether the term allows no value after value, which it
// matches, in the given direction.
func (t KeyTerm) IsLastMatch(value item.Value, isDescending bool) bool {
	switch t.Operator {
	case LessOrEqual:
		return !isDescending && value == t.Value
	case GreaterOrEqual, BeginsWith:
		return isDescending && value == t.Value
	case Between:
		return (isDescending && value == t.Value) || (!isDescending && value == t.Upper)
	}
	return t.Operator == Equal
}

func appendKeyTerms(terms []KeyTerm, n *node, values []item.Value) (_ []KeyTerm, err error) {
	if n.operator == opAnd {
		for _, operand := range n.operands {
			terms, err = appendKeyTerms(terms, operand, values)
			if err != nil {
				return nil, err
			}
		}
		return terms, nil
	}
	term, err := newKeyTerm(n, values)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(terms, func(other KeyTerm) bool { return other.Name == term.Name }) {
		return nil, item.ValidationErrorf("Invalid KeyConditionExpression: KeyConditionExpressions must only contain one condition per key")
	}
	return append(terms, term), nil
}

func (o Operator) isKeyOperator() bool { return o <= GreaterOrEqual || o == Between || o == BeginsWith }

// swappedComparators maps a comparator to its equivalent with swapped operands.
var swappedComparators = [...]Operator{Equal: Equal, Less: Greater, LessOrEqual: GreaterOrEqual, Greater: Less, GreaterOrEqual: LessOrEqual}

func newKeyTerm(n *node, values []item.Value) (KeyTerm, error) {
	if !n.operator.isKeyOperator() {
		return KeyTerm{}, item.ValidationErrorf("Invalid operator used in KeyConditionExpression: %s", n.operator)
	}
	const prefix = "Invalid condition in KeyConditionExpression: "
	term := KeyTerm{Operator: n.operator}
	for i, operand := range n.operands {
		switch {
		case operand.operator == opValue && term.Value.IsMissing():
			term.Value = values[operand.slot]
		case operand.operator == opValue:
			term.Upper = values[operand.slot]
		case operand.operator != opPath:
			return KeyTerm{}, item.ValidationErrorf("KeyConditionExpressions cannot contain nested operations")
		case len(operand.path) > 1:
			return KeyTerm{}, item.ValidationErrorf("KeyConditionExpressions cannot have conditions on nested attributes")
		case term.Name != "":
			return KeyTerm{}, item.ValidationErrorf(prefix + "Multiple attribute names used in one condition")
		case i == 0:
			term.Name = operand.path[0].name
		case n.operator == Between || n.operator == BeginsWith:
			return KeyTerm{}, item.ValidationErrorf(prefix+"%s operator must have the key attribute as its first operand", n.operator)
		default:
			term.Name, term.Operator = operand.path[0].name, swappedComparators[n.operator]
		}
	}
	if term.Name == "" {
		return KeyTerm{}, item.ValidationErrorf(prefix + "No key attribute specified")
	}
	return term, nil
}
