package partiql

import (
	"slices"
	"strconv"
	"strings"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
)

// The grammar of expressions:
//
//	expression  = conjunction {OR conjunction}
//	conjunction = negation {AND negation}
//	negation    = NOT negation | comparison
//	comparison  = sum [comparator sum | IS [NOT] type | [NOT] (BETWEEN sum AND sum | IN sum | LIKE sum)]
//	sum         = term {("+" | "-" | "*" | "/" | "%" | "||") term}
//	term        = literal | "?" | path | word "(" [list] ")" | "(" list ")"
//	            | "[" [list] "]" | "<<" [list] ">>" | "{" [expression ":" expression {"," ...}] "}"
//	list        = expression {"," expression}
//	path        = name {"." name | "[" (integer | string) "]"}
//
// DynamoDB supports only "+" and "-" in a sum, so its operators share one precedence.

type syntaxKind uint8

const (
	syntaxString syntaxKind = iota
	syntaxNumber
	syntaxBool
	syntaxNull
	syntaxMissing
	syntaxParameter
	syntaxPath
	syntaxList
	syntaxBag
	syntaxTuple // Its children are keys and values in turn.
	syntaxCall
	syntaxOperator
	syntaxTypeTest
)

// syntax is an expression as it was written.
type syntax struct {
	kind syntaxKind
	// token locates the expression in messages: its operator, or else its first token.
	token token
	// text is a literal's text, an operator in upper case, or a function's name in lower case.
	text     string
	children []*syntax

	path           expr.Path
	parameterIndex int
	testedType     item.Type
}

// describeKind returns the name that DynamoDB's messages give to this kind of expression.
func (s *syntax) describeKind() string {
	switch {
	case s.kind == syntaxPath && len(s.path) == 1:
		return "Id"
	case s.kind == syntaxNumber && !strings.ContainsAny(s.text, ".eE"):
		return "INT"
	case s.kind == syntaxCall || s.kind == syntaxOperator:
		return s.text
	}
	return map[syntaxKind]string{
		syntaxString: "STRING", syntaxNumber: "DECIMAL", syntaxBool: "BOOL", syntaxNull: "NULL", syntaxMissing: "Missing",
		syntaxParameter: "Parameter", syntaxPath: "Path", syntaxList: "List", syntaxBag: "Bag", syntaxTuple: "Struct", syntaxTypeTest: "IsType",
	}[s.kind]
}

func (s *syntax) isOperator(text string) bool { return s.kind == syntaxOperator && s.text == text }

func newOperator(operator token, operands ...*syntax) *syntax {
	return &syntax{kind: syntaxOperator, token: operator, text: strings.ToUpper(operator.text), children: operands}
}

func (p *parser) parseExpressions() (expressions []*syntax) {
	for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
		expressions = append(expressions, p.parseExpression())
	}
	return expressions
}

func (p *parser) parseExpression() *syntax  { return p.parseChain(p.parseConjunction, "OR") }
func (p *parser) parseConjunction() *syntax { return p.parseChain(p.parseNegation, "AND") }
func (p *parser) parseSum() *syntax {
	return p.parseChain(p.parseTerm, "+", "-", "*", "/", "%", "||")
}

// parseChain parses operands joined by left-associative operators.
func (p *parser) parseChain(parseOperand func() *syntax, operators ...string) *syntax {
	left := parseOperand()
	for slices.ContainsFunc(operators, p.peekToken().is) {
		left = p.parseRightSide(left, parseOperand)
	}
	return left
}

// parseRightSide consumes an infix operator and its right operand.
func (p *parser) parseRightSide(left *syntax, parseOperand func() *syntax) *syntax {
	operator := p.consumeToken()
	if p.isAtEnd() {
		p.reportProblem("Missing right-hand side expression of infix operator")
	}
	return newOperator(operator, left, parseOperand())
}

// parseNegation is part of every recursion in the grammar, so it limits the depth.
func (p *parser) parseNegation() *syntax {
	depth := &p.depth
	if p.peekToken().is("NOT") {
		depth = &p.negationDepth // NOT and the parentheses of its operand are one level.
	}
	*depth++
	defer func() { *depth-- }()
	if *depth > expr.MaxNestingDepth {
		p.reportError(item.ValidationErrorf("The statement is nested more than %d levels deep", expr.MaxNestingDepth))
	}
	if p.peekToken().is("NOT") {
		operator := p.consumeToken()
		return newOperator(operator, p.parseNegation())
	}
	return p.parseComparison()
}

func (p *parser) parseComparison() *syntax {
	left := p.parseSum()
	switch next := p.peekToken(); {
	case next.kind == tokenSymbol && isComparator(next.text):
		return p.parseRightSide(left, p.parseSum)
	case next.is("IS"):
		return p.parseTypeTest(left)
	case next.is("NOT") && isMembershipOperator(p.tokens[1]):
		p.consumeToken()
		return newOperator(next, p.parseMembership(left))
	case isMembershipOperator(next):
		return p.parseMembership(left)
	}
	return left
}

func isComparator(text string) bool {
	_, found := comparators[text]
	return found
}

func isMembershipOperator(t token) bool { return t.is("BETWEEN") || t.is("IN") || t.is("LIKE") }

func (p *parser) parseMembership(left *syntax) *syntax {
	if p.peekToken().is("IN") && p.tokens[1].is("(") { // Here one value in parentheses is a list.
		operator := p.consumeToken()
		return newOperator(operator, left, p.parseCollection(syntaxList, ")"))
	}
	test := p.parseRightSide(left, p.parseSum)
	if test.isOperator("BETWEEN") {
		p.expectToken("AND")
		test.children = append(test.children, p.parseSum())
	}
	return test
}

func (p *parser) parseTypeTest(operand *syntax) *syntax {
	test := &syntax{kind: syntaxTypeTest, token: p.consumeToken(), children: []*syntax{operand}}
	negation := p.peekToken()
	isNegated := p.acceptToken("NOT")
	word := p.consumeToken()
	name := word.text
	if p.peekToken().is("PRECISION") || p.peekToken().is("VARYING") {
		name += " " + p.consumeToken().text
	}
	testedType, isKnown := typesByName[strings.ToUpper(name)]
	if !isKnown || word.kind != tokenWord {
		p.reportProblem("Expected type name")
	}
	test.testedType = testedType
	if isNegated {
		return newOperator(negation, test)
	}
	return test
}

func (p *parser) parseTerm() *syntax {
	switch next := p.peekToken(); {
	case p.isCall():
		return p.parseCall()
	case next.isName():
		return p.parsePath()
	case next.is("("):
		inner := p.parseCollection(syntaxList, ")")
		if len(inner.children) == 1 {
			return inner.children[0]
		}
		return inner
	case next.is("["):
		return p.parseCollection(syntaxList, "]")
	case next.is("<<"):
		return p.parseCollection(syntaxBag, ">>")
	case next.is("{"):
		return p.parseTuple()
	}
	return p.parseScalar()
}

func (p *parser) parseScalar() *syntax {
	first := p.consumeToken()
	scalar := &syntax{token: first, text: first.text}
	switch {
	case first.kind == tokenString:
		scalar.kind = syntaxString
	case first.kind == tokenNumber:
		scalar.kind = syntaxNumber
	case (first.is("-") || first.is("+")) && p.peekToken().kind == tokenNumber:
		scalar.kind = syntaxNumber
		scalar.text += p.consumeToken().text
	case first.is("TRUE") || first.is("FALSE"):
		scalar.kind = syntaxBool
	case first.is("NULL"):
		scalar.kind = syntaxNull
	case first.is("MISSING"):
		scalar.kind = syntaxMissing
	case first.is("?"):
		scalar.kind = syntaxParameter
		scalar.parameterIndex = p.parameterCount
		p.parameterCount++
	case first.kind == tokenWord:
		p.reportProblem(keywordProblems[strings.ToUpper(first.text)])
	default:
		p.reportProblem("Unexpected term")
	}
	return scalar
}

// isCall is true for a word before "(". The keywords that can precede one name functions.
func (p *parser) isCall() bool {
	name := p.peekToken()
	return name.kind == tokenWord && p.tokens[1].is("(") && (name.isName() || name.is("SIZE") || name.is("EXISTS") || name.is("COUNT"))
}

func (p *parser) parseCall() *syntax {
	name := p.consumeToken()
	call := &syntax{kind: syntaxCall, token: name, text: strings.ToLower(name.text)}
	if name.is("COUNT") && p.tokens[1].is("*") {
		p.tokens = p.tokens[2:]
		p.expectToken(")")
		return call
	}
	call.children = p.parseCollection(syntaxList, ")").children
	return call
}

// parseCollection consumes an opening bracket, a list that may be empty, and closer.
func (p *parser) parseCollection(kind syntaxKind, closer string) *syntax {
	collection := &syntax{kind: kind, token: p.consumeToken()}
	if !p.acceptToken(closer) {
		collection.children = p.parseExpressions()
		p.expectToken(closer)
	}
	return collection
}

func (p *parser) parseTuple() *syntax {
	tuple := &syntax{kind: syntaxTuple, token: p.consumeToken()}
	if p.acceptToken("}") {
		return tuple
	}
	for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
		key := p.parseExpression()
		p.expectToken(":")
		tuple.children = append(tuple.children, key, p.parseExpression())
	}
	p.expectToken("}")
	return tuple
}

func (p *parser) parsePath() *syntax {
	first := p.peekToken()
	steps := expr.Path{p.parseNameStep()}
	for p.peekToken().is(".") || p.peekToken().is("[") {
		if p.consumeToken().is("[") {
			steps = append(steps, p.parseSubscript())
		} else if p.peekToken().isName() {
			steps = append(steps, p.parseNameStep())
		} else {
			p.reportProblem("Invalid path dot component")
		}
	}
	if len(steps) > item.MaxDepth {
		p.reportError(item.ValidationErrorf("The document path has too many nesting levels; nesting levels: %d", len(steps)))
	}
	return &syntax{kind: syntaxPath, token: first, text: first.text, path: steps}
}

const emptyComponentMessage = "Path component cannot be an empty string"

func (p *parser) parseNameStep() expr.Step {
	name := p.consumeToken().text
	if name == "" {
		p.reportError(item.ValidationErrorf(emptyComponentMessage))
	}
	return expr.Step{Name: name}
}

func (p *parser) parseSubscript() (step expr.Step) {
	if p.peekToken().kind == tokenString {
		step = p.parseNameStep()
	} else {
		subscript := p.consumeToken()
		index, err := strconv.ParseInt(subscript.text, 10, 32)
		if err != nil || subscript.kind != tokenNumber {
			p.reportProblem("Expected a list index from 0 to 2147483647, or a string, after [")
		}
		step.Index = int(index)
	}
	p.expectToken("]")
	return step
}
