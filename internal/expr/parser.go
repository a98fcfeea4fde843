package expr

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

const (
	maxOperators  = 300
	maxInOperands = 100
	// MaxNestingDepth bounds a parser's stack. It allows parentheses around each of maxOperators.
	MaxNestingDepth = maxOperators + 20
	// maxNameBytes bounds an expression's attribute names, counted at each use.
	// Sorting, hashing and comparing them takes time linear in that sum.
	maxNameBytes = 1 << 20
)

// parser is a recursive-descent parser; MaxNestingDepth bounds its depth. This
// file has the grammar that all expressions share:
//
//	operand = path | :value | function "(" operand {"," operand} ")" | "(" inner ")"
//	path    = name {"." name | "[" integer "]"}
//
// After a syntax error the current token stays tokenEnd, so every loop ends.
// Parsing continues after other errors, because a syntax error takes precedence.
type parser struct {
	parameter kind
	text      string
	names     map[string]string
	result    *template

	previous, current    token
	depth, negationDepth int
	operatorCount        int
	nameBytes            int
	syntaxError          error
	semanticError        error
}

func parseTemplate(parameter kind, text string, names map[string]string) (*template, error) {
	p := parser{parameter: parameter, text: text, names: names, result: &template{}, current: scanToken(text, 0)}
	if p.current.kind == tokenEnd {
		return nil, item.ValidationErrorf("The expression can not be empty;")
	}
	p.previous = p.current
	switch parameter {
	case kindUpdate:
		p.parseUpdate()
	case kindProjection:
		p.parseProjection()
	default:
		p.result.condition = p.requireCondition(p.parseDisjunction())
	}
	if p.current.kind != tokenEnd {
		p.reportSyntaxError()
	}
	if p.operatorCount > maxOperators {
		p.reportErrorf("The expression contains too many operators; operator count: %d", p.operatorCount)
	}
	if err := cmp.Or(p.syntaxError, p.semanticError); err != nil {
		return nil, err
	}
	p.result.analyzeTree()
	return p.result, nil
}

// consumeToken returns the current token's text and advances.
func (p *parser) consumeToken() string {
	p.previous, p.current = p.current, p.peekToken()
	return p.previous.text
}

func (p *parser) peekToken() token { return scanToken(p.text, p.current.getEnd()) }

// acceptToken consumes the current token if it is the given symbol or keyword.
func (p *parser) acceptToken(text string) bool {
	if !strings.EqualFold(p.current.text, text) {
		return false
	}
	p.consumeToken()
	return true
}

func (p *parser) expectToken(text string) {
	if !p.acceptToken(text) {
		p.reportSyntaxError()
	}
}

func (p *parser) reportSyntaxError() {
	if p.syntaxError == nil {
		p.syntaxError = item.ValidationErrorf(`Syntax error; token: "%s", near: "%s"`,
			cmp.Or(p.current.text, "<EOF>"), p.text[p.previous.start:p.peekToken().getEnd()])
	}
	p.current = token{kind: tokenEnd, start: len(p.text)}
}

func (p *parser) reportErrorf(format string, arguments ...any) {
	if p.semanticError == nil {
		p.semanticError = item.ValidationErrorf(format, arguments...)
	}
}

// addNode registers n for the checks that need the request's values.
func (p *parser) addNode(n *node) *node {
	p.result.bindOrder = append(p.result.bindOrder, n)
	return n
}

func (p *parser) addOperator(operator Operator, operands ...*node) *node {
	p.operatorCount++
	comparesPair := operator <= opNotEqual || operator == BeginsWith || operator == opContains
	if comparesPair && len(operands) == 2 && operands[0].operator == opPath && slices.Equal(operands[0].path, operands[1].path) {
		p.reportErrorf("The first operand must be distinct from the remaining operands for this operator or function; operator: %s, first operand: %s",
			operator, operands[0].path)
	}
	return p.addNode(&node{operator: operator, operands: operands})
}

func (p *parser) addTarget(leaf *node) {
	if p.syntaxError == nil && p.semanticError == nil {
		p.semanticError = p.result.targets.insertLeaf(leaf)
	}
}

func (p *parser) parseProjection() {
	for more := true; more; more = p.acceptToken(",") {
		p.addTarget(&node{operator: opPath, path: p.parsePath()})
	}
}

// parsePrimary returns an operand or a condition: after an opening parenthesis
// or a function name, either may follow.
func (p *parser) parsePrimary() *node {
	p.depth++
	defer func() { p.depth-- }()
	p.checkDepth()
	switch {
	case p.acceptToken("("):
		return p.parseParenthesized()
	case p.current.kind == tokenValue:
		return p.parseValue()
	case p.current.kind == tokenWord && !isKeyword(p.current.text) && p.peekToken().text == "(":
		return p.parseFunction()
	}
	return &node{operator: opPath, path: p.parsePath()}
}

func (p *parser) checkDepth() {
	maxDepth := MaxNestingDepth
	if p.parameter == kindUpdate {
		maxDepth *= 2 // Its functions nest too, and each may be in parentheses.
	}
	if max(p.depth, p.negationDepth) > maxDepth && p.syntaxError == nil {
		p.reportSyntaxError()
		p.syntaxError = item.ValidationErrorf("The expression is nested more than %d levels deep", maxDepth)
	}
}

func (p *parser) parseParenthesized() *node {
	var inner *node
	if p.parameter == kindUpdate {
		inner = p.parseSum()
	} else {
		inner = p.parseDisjunction()
	}
	p.expectToken(")")
	if inner.parenthesized {
		p.reportErrorf("The expression has redundant parentheses;")
	}
	inner.parenthesized = true
	return inner
}

func (p *parser) parseOperand() *node { return p.requireOperand(p.parsePrimary()) }

func (p *parser) requireOperand(n *node) *node {
	if n.operator.isCondition() || n.operator == opPlus || n.operator == opMinus {
		p.reportMisuse(n)
	}
	return n
}

// reportMisuse reports a condition used as an operand, or the reverse.
func (p *parser) reportMisuse(n *node) {
	if n.operator.isFunction() {
		p.reportErrorf("The function is not allowed to be used this way in an expression; function: %s", n.operator)
	} else {
		p.reportSyntaxError()
	}
}

func (p *parser) parseOperandList() (operands []*node) {
	p.expectToken("(")
	for more := true; more; more = p.acceptToken(",") {
		operands = append(operands, p.parseOperand())
	}
	p.expectToken(")")
	return operands
}

func (p *parser) parseFunction() *node {
	name := p.consumeToken()
	if name == opNewValue.String() {
		return p.parseReference()
	}
	function, found := findOperator(name, BeginsWith, opListAppend)
	switch isUpdateFunction := function == opIfNotExists || function == opListAppend; {
	case !found:
		p.reportErrorf("Invalid function name; function: %s", name)
	case p.parameter == kindUpdate && !isUpdateFunction:
		p.reportErrorf("The function is not allowed in an update expression; function: %s", name)
	case p.parameter != kindUpdate && isUpdateFunction:
		p.reportErrorf("The function is not allowed in a condition expression; function: %s", name)
	}
	operands := p.parseOperandList()
	testsExistence := function == opExists || function == opNotExists
	expectedCount := 2
	if testsExistence || function == opSize {
		expectedCount = 1
	}
	if len(operands) != expectedCount {
		p.reportErrorf("Incorrect number of operands for operator or function; operator or function: %s, number of operands: %d", name, len(operands))
	}
	if (testsExistence || function == opIfNotExists) && operands[0].operator != opPath {
		p.reportErrorf("Operator or function requires a document path; operator or function: %s", name)
	}
	return p.addOperator(function, operands...)
}

func (p *parser) parseValue() *node {
	if p.current.kind != tokenValue {
		p.reportSyntaxError()
	}
	p.result.placeholders = append(p.result.placeholders, p.consumeToken())
	return p.addNode(&node{operator: opValue, slot: len(p.result.placeholders) - 1})
}

func (p *parser) parsePath() path {
	steps := path{{name: p.parseName()}}
	for p.current.text == "." || p.current.text == "[" {
		if p.consumeToken() == "." {
			steps = append(steps, step{name: p.parseName()})
		} else {
			steps = append(steps, step{index: p.parseIndex()})
			p.expectToken("]")
		}
	}
	if len(steps) > item.MaxDepth {
		p.reportErrorf("The document path has too many nesting levels; nesting levels: %d", len(steps))
	}
	return steps
}

func (p *parser) parseName() string {
	name := p.current.text
	switch {
	case p.current.kind == tokenName:
		name = p.names[name]
		if name == "" {
			p.reportErrorf("An expression attribute name used in the document path is not defined; attribute name: %s", p.current.text)
		}
	case p.current.kind != tokenWord || isKeyword(name):
		p.reportSyntaxError()
	case isReservedWord(name):
		p.reportErrorf("Attribute name is a reserved keyword; reserved keyword: %s", name)
	}
	p.nameBytes += len(name)
	if p.nameBytes > maxNameBytes {
		p.reportErrorf("The attribute names in the expression, counted at each use, exceed %d bytes", maxNameBytes)
	}
	p.consumeToken()
	return name
}

func (p *parser) parseIndex() int {
	if p.current.kind != tokenInteger {
		p.reportSyntaxError()
	}
	digits := p.consumeToken()
	index, err := strconv.ParseInt(digits, 10, 32)
	if err != nil {
		p.reportErrorf("List index is not within the allowable range; index: [%s]", digits)
	}
	return int(index)
}
