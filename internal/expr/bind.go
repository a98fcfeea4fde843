package expr

import (
	"encoding/base64"

	"github.com/beacon-ledger/lamina/internal/item"
)

// bindValues returns the value of each slot, after checking every operand whose
// type the request determines.
func (t *template) bindValues(parameter kind, defined item.Item, uses placeholderUses) ([]item.Value, error) {
	values := make([]item.Value, len(t.placeholders))
	for _, n := range t.bindOrder {
		if n.operator != opValue {
			if err := n.checkOperands(values); err != nil {
				return nil, err
			}
			continue
		}
		index := defined.Index(t.placeholders[n.slot])
		if index < 0 {
			return nil, item.ValidationErrorf("An expression attribute value used in expression is not defined; attribute value: %s", t.placeholders[n.slot])
		}
		uses.markUsed(index, parameter)
		values[n.slot] = defined[index].Value
	}
	return values, nil
}

// getConstant returns the value of an opValue node, or else the zero Value.
func (n *node) getConstant(values []item.Value) item.Value {
	if n.operator == opValue {
		return values[n.slot]
	}
	return item.Value{}
}

func (n *node) checkOperands(values []item.Value) error {
	for _, operand := range n.operands {
		operandType := operand.getStaticType(values)
		if operandType != item.TypeMissing && !n.operator.acceptsType(operandType) {
			return newOperandTypeError(n.operator, operandType)
		}
	}
	switch n.operator {
	case Between:
		return checkBounds(n.operands[1].getConstant(values), n.operands[2].getConstant(values))
	case opHasType:
		return checkTypeCode(n.operands[1], values)
	}
	return nil
}

// getStaticType returns TypeMissing if the type depends on the stored item.
func (n *node) getStaticType(values []item.Value) item.Type {
	switch n.operator {
	case opSize:
		return item.TypeNumber
	case opListAppend:
		return item.TypeList
	}
	return n.getConstant(values).Type()
}

func (o Operator) acceptsType(operandType item.Type) bool {
	switch o {
	case Less, LessOrEqual, Greater, GreaterOrEqual, Between:
		return operandType.IsOrdered()
	case BeginsWith:
		return isByteSequence(operandType)
	case opSize:
		return hasSize(operandType)
	case opPlus, opMinus:
		return operandType == item.TypeNumber
	case opListAppend:
		return operandType == item.TypeList
	case opAdd:
		return operandType == item.TypeNumber || operandType.IsSet()
	case opDelete:
		return operandType.IsSet()
	}
	return true
}

func isByteSequence(t item.Type) bool { return t == item.TypeString || t == item.TypeBinary }

func hasSize(t item.Type) bool {
	return isByteSequence(t) || t == item.TypeList || t == item.TypeMap || t.IsSet()
}

const operandTypePrefix = "Incorrect operand type for operator or function; "

func newOperandTypeError(operator Operator, operandType item.Type) error {
	if operator != opAdd && operator != opDelete {
		return item.ValidationErrorf(operandTypePrefix+"operator or function: %s, operand type: %s", operator, operandType)
	}
	typeNames := map[item.Type]string{
		item.TypeString: "STRING", item.TypeNumber: "NUMBER", item.TypeBinary: "Binary", item.TypeBool: "BOOL",
		item.TypeNull: "NULL", item.TypeList: "LIST", item.TypeMap: "MAP",
	}
	return item.ValidationErrorf(operandTypePrefix+"operator: %[1]s, operand type: %[2]s, typeSet: ALLOWED_FOR_%[1]s_OPERAND", operator, typeNames[operandType])
}

func checkBounds(lower, upper item.Value) error {
	order, ordered := item.Compare(lower, upper)
	if lower.IsMissing() || upper.IsMissing() || (ordered && order <= 0) {
		return nil
	}
	requirement := "same data type for lower and upper bounds"
	if ordered {
		requirement = "upper bound to be greater than or equal to lower bound"
	}
	return item.ValidationErrorf("The BETWEEN operator requires %s; lower bound operand: %s, upper bound operand: %s",
		requirement, formatBound(lower), formatBound(upper))
}

func formatBound(bound item.Value) string {
	text := bound.Text()
	if bound.Type() == item.TypeBinary {
		text = base64.StdEncoding.EncodeToString([]byte(text))
	}
	return "AttributeValue: {" + bound.Type().String() + ":" + text + "}"
}

func checkTypeCode(operand *node, values []item.Value) error {
	operandType := operand.getStaticType(values)
	if operandType == item.TypeMissing { // A path, which can have any type.
		return item.ValidationErrorf(operandTypePrefix+"operator or function: %s, operand type: {NS,SS,L,BS,N,M,B,BOOL,NULL,S}", opHasType)
	}
	if operandType != item.TypeString {
		return newOperandTypeError(opHasType, operandType)
	}
	code := operand.getConstant(values).Text()
	if _, known := item.ParseType(code); !known {
		return item.ValidationErrorf("Invalid attribute type name found; type: %.255s, valid types: {B,NULL,SS,BOOL,L,BS,N,NS,S,M}", code)
	}
	return nil
}
