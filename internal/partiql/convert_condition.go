package partiql

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
)

var (
	comparators = map[string]expr.Operator{
		"=": expr.Equal, "<>": expr.NotEqual, "!=": expr.NotEqual,
		"<": expr.Less, "<=": expr.LessOrEqual, ">": expr.Greater, ">=": expr.GreaterOrEqual,
	}
	connectives = map[string]expr.Operator{"AND": expr.And, "OR": expr.Or}

	conditionFunctions = map[string]function{
		"attribute_exists":     {operator: expr.Exists, operandCount: 1, needsPath: true},
		"attribute_not_exists": {operator: expr.NotExists, operandCount: 1, needsPath: true},
		"attribute_type":       {operator: expr.HasType, operandCount: 2},
		"begins_with":          {operator: expr.BeginsWith, operandCount: 2},
		"contains":             {operator: expr.Contains, operandCount: 2},
	}
	operandFunctions = map[string]function{"size": {operator: expr.Size, operandCount: 1}}
)

// function describes the calls of one function.
type function struct {
	operator     expr.Operator
	operandCount int
	needsPath    bool // As its first operand.
}

// convertCall converts a call of one of functions. convertOperand converts its operands.
func (c *converter) convertCall(call *syntax, functions map[string]function, convertOperand func(*syntax) *expr.Term) *expr.Term {
	called, isKnown := functions[call.text]
	switch {
	case !isKnown:
		c.reportErrorAt(call, "Unrecognized function: %s", call.text)
	case len(call.children) != called.operandCount:
		c.reportErrorf("Incorrect number of operands for operator or function; operator or function: %s, number of operands: %d", call.text, len(call.children))
	case called.needsPath && call.children[0].kind != syntaxPath:
		c.reportErrorf("Operator or function requires a document path; operator or function: %s", call.text)
	}
	return convertOperands(called.operator, call.children, convertOperand)
}

func convertOperands(operator expr.Operator, operands []*syntax, convertOperand func(*syntax) *expr.Term) *expr.Term {
	term := &expr.Term{Operator: operator, Operands: make([]*expr.Term, 0, len(operands))}
	for _, operand := range operands {
		term.Operands = append(term.Operands, convertOperand(operand))
	}
	return term
}

// convertCondition flattens nested uses of one connective.
func (c *converter) convertCondition(written *syntax) *expr.Term {
	connective, isConnective := connectives[written.text]
	switch {
	case written.kind == syntaxCall:
		return c.convertCall(written, conditionFunctions, c.convertOperand)
	case written.kind == syntaxTypeTest:
		return c.convertTypeTest(written)
	case written.kind == syntaxPath || c.isBoolConstant(written):
		return expr.NewTerm(expr.Equal, c.convertOperand(written), expr.NewConstant(item.Bool(true)))
	case written.kind != syntaxOperator:
	case isConnective:
		left, right := c.convertCondition(written.children[0]), c.convertCondition(written.children[1])
		return expr.NewTerm(connective, append(listOperands(left, connective), listOperands(right, connective)...)...)
	case isComparator(written.text):
		return c.convertComparison(comparators[written.text], written.children[0], written.children[1])
	case written.text == "NOT":
		return expr.NewTerm(expr.Not, c.convertCondition(written.children[0]))
	case written.text == "BETWEEN":
		return convertOperands(expr.Between, written.children, c.convertOperand)
	case written.text == "IN":
		return c.convertIn(written.children[0], written.children[1])
	}
	c.reportErrorAt(written, "Unsupported operator in Condition Expression. Operator: %s", written.describeKind())
	return expr.NewTerm(expr.Not)
}

func (c *converter) isBoolConstant(written *syntax) bool {
	return written.kind == syntaxBool || (written.kind == syntaxParameter && c.convertValue(written).Type() == item.TypeBool)
}

// isCondition reports whether s is true or false, and is not a path or a value.
func (s *syntax) isCondition() bool {
	switch s.kind {
	case syntaxCall:
		return conditionFunctions[s.text] != function{}
	case syntaxOperator:
		return isComparator(s.text) || slices.Contains([]string{"AND", "OR", "NOT", "BETWEEN", "IN"}, s.text)
	}
	return s.kind == syntaxTypeTest
}

// convertComparison also converts one with the result of a condition, as in "ok = (amount > 60)".
func (c *converter) convertComparison(comparator expr.Operator, left, right *syntax) *expr.Term {
	if (comparator != expr.Equal && comparator != expr.NotEqual) || (!left.isCondition() && !right.isCondition()) {
		return expr.NewTerm(comparator, c.convertOperand(left), c.convertOperand(right))
	}
	if !left.isCondition() {
		left, right = right, left
	}
	if c.isBoolConstant(right) {
		return negateUnless(c.convertValue(right).Bool() == (comparator == expr.Equal), c.convertCondition(left))
	}
	// The result has each side twice, so nesting would make its size exponential.
	if c.isComparingConditions {
		c.reportErrorAt(left, "A condition that is compared with a path or a condition cannot contain another such comparison")
		return expr.NewTerm(expr.Not)
	}
	c.isComparingConditions = true
	defer func() { c.isComparingConditions = false }()
	alternatives, test := expr.NewTerm(expr.Or), c.convertCondition(left)
	for _, result := range []bool{true, false} {
		var comparison *expr.Term
		switch {
		case right.isCondition():
			comparison = negateUnless(result == (comparator == expr.Equal), c.convertCondition(right))
		case right.kind == syntaxPath:
			comparison = expr.NewTerm(comparator, c.convertOperand(right), expr.NewConstant(item.Bool(result)))
		default:
			c.reportErrorAt(right, "The result of %s can be compared only with true, false, a path or a condition", left.describeKind())
			return test
		}
		alternatives.Operands = append(alternatives.Operands, expr.NewTerm(expr.And, negateUnless(result, test), comparison))
	}
	return alternatives
}

// isConditionComparison reports whether alternatives is an OR that convertComparison built. No
// written one has the same term in two places.
func isConditionComparison(alternatives *expr.Term) bool {
	if len(alternatives.Operands) != 2 || alternatives.Operands[0].Operator != expr.And || alternatives.Operands[1].Operator != expr.And {
		return false
	}
	test, negated := alternatives.Operands[0].Operands[0], alternatives.Operands[1].Operands[0]
	return negated.Operator == expr.Not && negated.Operands[0] == test
}

func negateUnless(isKept bool, test *expr.Term) *expr.Term {
	if isKept {
		return test
	}
	return expr.NewTerm(expr.Not, test)
}

func (c *converter) convertTypeTest(test *syntax) *expr.Term {
	operand := c.convertOperand(test.children[0])
	switch {
	case operand.Operator != expr.Attribute:
		c.reportErrorf("Operator or function requires a document path; operator or function: IS")
	case test.testedType == item.TypeMissing:
		return expr.NewTerm(expr.NotExists, operand)
	}
	return expr.NewTerm(expr.HasType, operand, expr.NewConstant(item.String(test.testedType.String())))
}

func (c *converter) convertIn(subject, candidates *syntax) *expr.Term {
	term := expr.NewTerm(expr.In, c.convertOperand(subject))
	if candidates.kind != syntaxList || len(candidates.children) == 0 {
		c.reportErrorAt(candidates, "IN needs a list of one or more values, such as [?, ?],")
	}
	for _, candidate := range candidates.children {
		term.Operands = append(term.Operands, c.convertOperand(candidate))
	}
	return term
}

func (c *converter) convertOperand(written *syntax) *expr.Term {
	switch written.kind {
	case syntaxPath:
		return &expr.Term{Operator: expr.Attribute, Path: written.path}
	case syntaxCall:
		return c.convertCall(written, operandFunctions, c.convertOperand)
	}
	return expr.NewConstant(c.convertValue(written))
}
