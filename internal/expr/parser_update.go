package expr

import (
	"slices"
	"strings"
)

// parseUpdate parses one or more clauses, each at most once:
//
//	SET path "=" sum {"," path "=" sum}
//	REMOVE path {"," path}
//	ADD path :value {"," path :value}
//	DELETE path :value {"," path :value}
func (p *parser) parseUpdate() {
	var seenClauses []Operator
	for p.current.kind != tokenEnd {
		clause, found := findOperator(strings.ToUpper(p.current.text), opSet, opDelete)
		if !found {
			p.reportSyntaxError()
			return
		}
		if slices.Contains(seenClauses, clause) {
			p.reportErrorf(`The "%s" section can only be used once in an update expression;`, clause)
		}
		seenClauses = append(seenClauses, clause)
		p.consumeToken()
		for more := true; more; more = p.acceptToken(",") {
			p.addTarget(p.parseAction(clause))
		}
	}
}

func (p *parser) parseAction(clause Operator) *node {
	action := &node{operator: clause, path: p.parsePath()}
	switch clause {
	case opSet:
		p.expectToken("=")
		action.operands = []*node{p.parseSum()}
	case opAdd, opDelete:
		action.operands = []*node{p.parseValue()}
	}
	return p.addNode(action)
}

// parseSum parses: operand [("+" | "-") operand].
func (p *parser) parseSum() *node {
	left := p.parsePrimary()
	operator, found := findOperator(p.current.text, opPlus, opMinus)
	if !found {
		return left
	}
	p.requireOperand(left)
	p.consumeToken()
	return p.addOperator(operator, left, p.parseOperand())
}
