package partiql

import (
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/expr"
)

var (
	updateFunctions = map[string]function{
		"if_not_exists": {operator: expr.IfNotExists, operandCount: 2, needsPath: true},
		"list_append":   {operator: expr.ListAppend, operandCount: 2},
	}
	// setFunctions stand for a whole action.
	setFunctions = map[string]expr.Operator{"set_add": expr.Add, "set_delete": expr.Delete}
)

func (c *converter) convertActions(written []actionSyntax) (update *expr.Update) {
	actions := make([]*expr.Term, len(written))
	for i, action := range written {
		actions[i] = c.convertAction(action)
		actions[i].Path = action.target.path
	}
	if c.err == nil {
		update, c.err = c.expressions.CompileUpdate(actions)
	}
	return update
}

func (c *converter) convertAction(action actionSyntax) *expr.Term {
	if action.value == nil {
		return expr.NewTerm(expr.Remove)
	}
	operator, isSetFunction := setFunctions[action.value.text]
	if !isSetFunction || action.value.kind != syntaxCall {
		return expr.NewTerm(expr.Set, c.convertAssignedValue(action.value))
	}
	name, arguments := strings.ToUpper(action.value.text), action.value.children
	if len(arguments) != 2 {
		c.reportErrorAt(action.value, "%s must have exactly two arguments", name)
		return expr.NewTerm(operator)
	}
	if !slices.Equal(arguments[0].path, action.target.path) {
		c.reportErrorAt(action.value, "The first argument to %s must equal the assignment value", name)
	}
	members := c.convertValue(arguments[1])
	if !members.Type().IsSet() {
		c.reportErrorAt(arguments[0], "The second argument to %s must be a value with type SET", name)
	}
	return expr.NewTerm(operator, expr.NewConstant(members))
}

func (c *converter) convertAssignedValue(written *syntax) *expr.Term {
	switch {
	case written.kind == syntaxCall:
		return c.convertCall(written, updateFunctions, c.convertAssignedValue)
	case written.isOperator("+"):
		return convertOperands(expr.Plus, written.children, c.convertAssignedValue)
	case written.isOperator("-"):
		return convertOperands(expr.Minus, written.children, c.convertAssignedValue)
	}
	return c.convertOperand(written)
}
