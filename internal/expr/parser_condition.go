package expr

// The grammar of conditions, filters and key conditions:
//
//	disjunction = conjunction {OR conjunction}
//	conjunction = negation {AND negation}
//	negation    = NOT negation | comparison
//	comparison  = operand comparator operand
//	            | operand BETWEEN operand AND operand
//	            | operand IN "(" operand {"," operand} ")"
//	            | function call | "(" disjunction ")"
//
// Each rule passes a lone operand upwards, since it may be inside parentheses.

func (p *parser) parseDisjunction() *node { return p.parseChain(opOr, p.parseConjunction) }
func (p *parser) parseConjunction() *node { return p.parseChain(opAnd, p.parseNegation) }

func (p *parser) parseChain(operator Operator, parseTerm func() *node) *node {
	left := parseTerm()
	for (left.operator.isCondition() || left.operator.isFunction()) && p.acceptToken(operator.String()) {
		left = p.addOperator(operator, p.requireCondition(left), p.requireCondition(parseTerm()))
	}
	return left
}

func (p *parser) parseNegation() *node {
	if p.acceptToken("NOT") {
		p.negationDepth++
		defer func() { p.negationDepth-- }()
		p.checkDepth()
		return p.addOperator(opNot, p.requireCondition(p.parseNegation()))
	}
	return p.parseComparison()
}

func (p *parser) parseComparison() *node {
	left := p.parsePrimary()
	if comparator, found := findOperator(p.current.text, Equal, opNotEqual); found {
		p.requireOperand(left)
		p.consumeToken()
		return p.addOperator(comparator, left, p.parseOperand())
	}
	switch {
	case p.acceptToken("BETWEEN"):
		lower := p.parseOperand()
		p.expectToken("AND")
		return p.addOperator(Between, p.requireOperand(left), lower, p.parseOperand())
	case p.acceptToken("IN"):
		candidates := p.parseOperandList()
		if len(candidates) > maxInOperands {
			p.reportErrorf("The IN operator is provided with too many operands; number of operands: %d", len(candidates))
		}
		return p.addOperator(opIn, append([]*node{p.requireOperand(left)}, candidates...)...)
	}
	return left
}

func (p *parser) requireCondition(n *node) *node {
	if !n.operator.isCondition() {
		p.reportMisuse(n)
	}
	return n
}
