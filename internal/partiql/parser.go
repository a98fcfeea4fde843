package partiql

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

// The grammar of statements:
//
//	statement = (select | EXISTS "(" select ")" | insert | update | delete) [";"]
//	select    = SELECT ("*" | expression {"," expression}) FROM source [where] [ORDER BY order {"," order}]
//	insert    = INSERT INTO source VALUE expression
//	update    = UPDATE source action {action} [where] [returning]
//	          | FROM source [where] action {action} [returning]
//	delete    = DELETE FROM source [where] [returning]
//	action    = SET path "=" expression {"," path "=" expression} | REMOVE path {"," path}
//	source    = name {"." name}
//	where     = WHERE expression
//	order     = expression [ASC | DESC]
//	returning = RETURNING (ALL | MODIFIED) (OLD | NEW) "*"

// statementSyntax is a statement as it was written.
type statementSyntax struct {
	parameterCount int

	kind      Kind
	source    []string
	hasAlias  bool
	columns   []*syntax
	where     *syntax
	orderBy   []orderSyntax
	value     *syntax
	actions   []actionSyntax
	returning string // Such as "ALL OLD".
}

type orderSyntax struct {
	key          *syntax
	isDescending bool
}

// actionSyntax is an assignment, or a removal if value is nil.
type actionSyntax struct{ target, value *syntax }

var returnValuesByClause = map[string]table.ReturnValues{
	"": table.ReturnNone, "ALL OLD": table.ReturnAllOld, "ALL NEW": table.ReturnAllNew,
	"MODIFIED OLD": table.ReturnUpdatedOld, "MODIFIED NEW": table.ReturnUpdatedNew,
}

// parser is a recursive-descent parser. After an error only the tokenEnd remains,
// so every loop ends.
type parser struct {
	tokens         []token // Those not consumed yet; never empty.
	parameterCount int
	depth          int
	negationDepth  int
	err            error
}

func (p *parser) peekToken() token { return p.tokens[0] }

func (p *parser) consumeToken() token {
	current := p.tokens[0]
	if current.kind != tokenEnd {
		p.tokens = p.tokens[1:]
	}
	return current
}

// acceptToken consumes the next token if it is the given symbol or word.
func (p *parser) acceptToken(text string) bool {
	if !p.peekToken().is(text) {
		return false
	}
	p.consumeToken()
	return true
}

func (p *parser) expectToken(text string) {
	if !p.acceptToken(text) {
		p.reportProblem("Expected " + text)
	}
}

func (p *parser) reportProblem(detail string) { p.reportError(newSyntaxError(detail)) }

func (p *parser) reportError(err error) {
	if p.err == nil {
		p.err = err
	}
	p.tokens = p.tokens[len(p.tokens)-1:]
}

func (p *parser) isAtEnd() bool { return p.peekToken().kind == tokenEnd || p.peekToken().is(";") }

const leftoverProblem = "Unexpected token after expression"

func (p *parser) parseStatement() *statementSyntax {
	s := new(statementSyntax)
	switch {
	case p.acceptToken("SELECT"):
		p.parseSelect(s)
	case p.acceptToken("EXISTS"):
		s.kind = Exists
		p.expectToken("(")
		p.expectToken("SELECT")
		p.parseSelect(s)
		p.expectToken(")")
	case p.acceptToken("INSERT"):
		p.parseInsert(s)
	case p.acceptToken("UPDATE"):
		s.kind = Update
		p.parseSource(s)
		p.parseActions(s)
		p.parseWhere(s)
		p.parseReturning(s)
	case p.acceptToken("FROM"):
		s.kind = Update
		p.parseSource(s)
		p.parseWhere(s)
		p.parseActions(s)
		p.parseReturning(s)
	case p.acceptToken("DELETE"):
		p.parseDelete(s)
	default:
		p.refuseBareExpression()
	}
	p.acceptToken(";")
	if p.peekToken().kind != tokenEnd {
		p.reportProblem(leftoverProblem)
	}
	return s
}

const expectedStatementProblem = "Expected data manipulation"

// refuseBareExpression reports a text that starts with no statement's keyword.
// PartiQL allows a whole expression there, and DynamoDB names its operation.
func (p *parser) refuseBareExpression() {
	attempt := *p
	expression := attempt.parseExpression()
	if attempt.err != nil || !attempt.isAtEnd() {
		p.reportProblem(expectedStatementProblem)
		return
	}
	p.reportError(item.ValidationErrorf("Unsupported operation: %s", expression.describeKind()))
}

func (p *parser) parseSelect(s *statementSyntax) {
	if !p.acceptToken("*") {
		s.columns = p.parseExpressions()
	} else if p.peekToken().is(",") {
		p.reportProblem("Other expressions may not be present in the select list when '*' is used without dot notation.")
	}
	s.hasAlias = s.columns != nil && p.acceptAlias()
	p.expectToken("FROM")
	if p.isAtEnd() {
		p.reportProblem("Unexpected term")
	}
	p.parseSource(s)
	p.parseWhere(s)
	if p.acceptToken("ORDER") {
		p.expectToken("BY")
		for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
			order := orderSyntax{key: p.parseExpression()}
			order.isDescending = !p.acceptToken("ASC") && p.acceptToken("DESC")
			s.orderBy = append(s.orderBy, order)
		}
	}
	if p.peekToken().is("LIMIT") {
		p.reportError(item.ValidationErrorf("Unsupported clause: LIMIT. Use the request's Limit parameter"))
	}
}

func (p *parser) parseInsert(s *statementSyntax) {
	s.kind = Insert
	p.expectToken("INTO")
	p.parseSourcePath(s)
	if len(s.source) > 1 {
		p.reportError(item.ValidationErrorf("FROM clause may only contain a single table name"))
	}
	if !p.acceptToken("VALUE") {
		p.reportProblem(leftoverProblem)
	}
	s.value = p.parseExpression()
}

func (p *parser) parseDelete(s *statementSyntax) {
	s.kind = Delete
	if !p.acceptToken("FROM") {
		p.reportProblem(expectedFromProblem)
	}
	p.parseSource(s)
	p.parseWhere(s)
	p.parseReturning(s)
}

func (p *parser) parseSource(s *statementSyntax) {
	p.parseSourcePath(s)
	s.hasAlias = p.acceptAlias() || s.hasAlias
}

func (p *parser) parseSourcePath(s *statementSyntax) {
	for hasMore := true; hasMore; hasMore = p.acceptToken(".") {
		if !p.peekToken().isName() {
			p.reportProblem(expectedNameProblem)
		}
		s.source = append(s.source, p.consumeToken().text)
	}
}

func (p *parser) acceptAlias() bool {
	if !p.acceptToken("AS") && !p.peekToken().isName() {
		return false
	}
	p.consumeToken()
	return true
}

func (p *parser) parseWhere(s *statementSyntax) {
	if p.acceptToken("WHERE") {
		s.where = p.parseExpression()
	}
}

func (p *parser) parseActions(s *statementSyntax) {
	for p.peekToken().is("SET") || p.peekToken().is("REMOVE") {
		isAssignment := p.consumeToken().is("SET")
		for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
			if !p.peekToken().isName() {
				p.reportProblem(expectedNameProblem)
			}
			action := actionSyntax{target: p.parsePath()}
			if isAssignment {
				p.expectToken("=")
				action.value = p.parseExpression()
			}
			s.actions = append(s.actions, action)
		}
	}
	if s.actions == nil {
		p.reportProblem(expectedStatementProblem)
	}
}

func (p *parser) parseReturning(s *statementSyntax) {
	if !p.acceptToken("RETURNING") {
		return
	}
	scope, age := p.consumeToken(), p.consumeToken()
	s.returning = strings.ToUpper(scope.text + " " + age.text)
	if _, isKnown := returnValuesByClause[s.returning]; !isKnown || scope.kind != tokenWord || age.kind != tokenWord {
		p.reportProblem("Expected ALL OLD, ALL NEW, MODIFIED OLD or MODIFIED NEW after RETURNING")
	}
	p.expectToken("*")
}
