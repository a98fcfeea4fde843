// Package partiql runs DynamoDB's subset of PartiQL on a table.Service.
//
// A statement passes through three stages. The lexer and the parser turn its text
// into a syntax tree. Parse checks that tree and converts it, with the parameters
// in place, into the terms of package expr; it needs no table. An Executor then
// uses the table's key schema to turn the Statement into the requests that the
// item calls make, so tokens, limits and consistency are theirs:
//
//	SELECT   GetItem, BatchGetItem, Query or Scan; one snapshot for each page
//	INSERT   PutItem, on the condition that the item does not exist
//	UPDATE   UpdateItem, on the condition that it exists
//	DELETE   DeleteItem
//	EXISTS   a transaction's ConditionCheck
//
// A refused statement is an *item.ValidationError with DynamoDB's message.
package partiql

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/base/parsecache"
	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
)

// MaxStatementLength is the most characters in a statement. The caller enforces
// it. It bounds the parser's recursion and the size of every tree.
const MaxStatementLength = 8192

// Kind is the kind of a statement.
type Kind uint8

// The kinds of statements.
// Stored format: the values are part of fingerprints.
const (
	Select Kind = 0
	Exists Kind = 1
	Insert Kind = 2
	Update Kind = 3
	Delete Kind = 4
)

// ChangesItem reports whether statements of this kind need the write right.
func (k Kind) ChangesItem() bool { return k >= Insert }

// Statement is a parsed statement with its parameters bound. It is immutable.
type Statement struct {
	Kind      Kind
	TableName string
	// ConsistentRead and ReturnOldOnFailure are request members, which the caller sets.
	ConsistentRead, ReturnOldOnFailure bool

	text        string
	parameters  []item.Value
	expressions *expr.Cache

	indexName string
	// where is the conjuncts of the WHERE clause.
	where []*expr.Term

	// For a SELECT. columns and projection are nil for "*".
	columns    []column
	projection *expr.Projection
	orderBy    []ordering
	// columnError is reported after the faults that depend on the table, as DynamoDB does.
	columnError error

	inserted  item.Item
	update    *expr.Update
	returning table.ReturnValues
}

// column is an entry of a select list. name is the attribute's name in the result.
type column struct {
	name string
	path expr.Path
}

// ordering is an entry of ORDER BY.
type ordering struct {
	name         string
	isDescending bool
}

// Parser parses statements, and caches what does not depend on their parameters. Its zero
// value is ready, and it is safe for concurrent use.
type Parser struct {
	syntaxTrees parsecache.Cache[statementSyntax]
	expressions expr.Cache
}

func (p *Parser) getSyntax(text string) (*statementSyntax, error) {
	if cached := p.syntaxTrees.Get([]byte(text)); cached != nil {
		return cached, nil
	}
	tokens, err := scanTokens(strings.Clone(text)) // The tree outlives the request's buffer.
	if err != nil {
		return nil, err
	}
	grammar := parser{tokens: tokens}
	syntax := grammar.parseStatement()
	if grammar.err != nil {
		return nil, grammar.err
	}
	syntax.parameterCount = grammar.parameterCount
	p.syntaxTrees.Put([]byte(text), syntax)
	return syntax, nil
}

// Parse parses and validates text, in which the nth "?" stands for parameters[n].
// The result refers to text.
func (p *Parser) Parse(text string, parameters []item.Value) (*Statement, error) {
	syntax, err := p.getSyntax(text)
	if err != nil {
		return nil, err
	}
	if syntax.parameterCount != len(parameters) {
		return nil, item.ValidationErrorf("Number of parameters in request and statement don't match.")
	}
	c := converter{expressions: &p.expressions, text: text, parameters: parameters}
	statement := c.convertStatement(syntax)
	if c.err != nil {
		return nil, c.err
	}
	return statement, nil
}

// selectColumns returns the row for an item that a SELECT has read.
func (s *Statement) selectColumns(it item.Item) item.Item {
	if s.columns == nil || it == nil {
		return it
	}
	var lookup item.Lookup
	row := item.Item{}
	for _, selected := range s.columns {
		if value := selected.path.GetValue(it, &lookup); !value.IsMissing() {
			row = append(row, item.Attribute{Name: selected.name, Value: value})
		}
	}
	return item.New(row...)
}
