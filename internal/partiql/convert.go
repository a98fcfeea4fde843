package partiql

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/resource"
)

// converter turns syntax into terms and values. It keeps the first error, after
// which its results are incomplete and must not be compiled.
type converter struct {
	expressions *expr.Cache
	text        string
	parameters  []item.Value
	err         error
	// isComparingConditions is true inside a condition that convertComparison repeats.
	isComparingConditions bool
}

func (c *converter) reportError(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *converter) reportErrorf(format string, arguments ...any) {
	c.reportError(item.ValidationErrorf(format, arguments...))
}

// reportErrorAt appends the position of culprit to the message.
func (c *converter) reportErrorAt(culprit *syntax, format string, arguments ...any) {
	if c.err == nil {
		c.err = item.ValidationErrorf("%s at %s", fmt.Sprintf(format, arguments...), culprit.token.formatPosition(c.text))
	}
}

func (c *converter) convertStatement(written *statementSyntax) *Statement {
	s := &Statement{Kind: written.kind, text: c.text, parameters: c.parameters, expressions: c.expressions, returning: returnValuesByClause[written.returning]}
	c.convertSource(s, written)
	if written.where != nil {
		s.where = listOperands(c.convertCondition(written.where), expr.And)
	}
	if c.err == nil {
		_, c.err = c.expressions.CompileFilter(s.where...)
	}
	switch s.Kind {
	case Select, Exists:
		c.convertColumns(s, written.columns)
		c.convertOrder(s, written.orderBy)
	case Insert:
		s.inserted = c.convertItem(written.value)
	case Update:
		s.update = c.convertActions(written.actions)
	case Delete:
		if s.returning != table.ReturnNone && s.returning != table.ReturnAllOld {
			c.reportErrorf("Invalid returning clause: RETURNING %s *. Only RETURNING ALL OLD * is allowed in DELETE statements.", written.returning)
		}
	}
	return s
}

func (c *converter) convertSource(s *Statement, written *statementSyntax) {
	s.TableName = written.source[0]
	if len(written.source) > 1 {
		s.indexName = written.source[1]
	}
	switch {
	case written.hasAlias:
		c.reportErrorf("Aliasing is not supported")
	case len(written.source) > 2:
		c.reportErrorf("A path may contain at most 2 components in the FROM clause")
	case slices.Contains(written.source, ""):
		c.reportErrorf(emptyComponentMessage)
	case resource.CheckName(s.TableName) != nil:
		c.reportErrorf("Table name should be within the length [3, 255] and only contain 'a-z', 'A-Z', '0-9', '-', '_', '.'.")
	case s.indexName != "" && s.Kind.ChangesItem():
		c.reportErrorf("This operation is not supported on an index")
	}
}

func (c *converter) convertColumns(s *Statement, columns []*syntax) {
	var paths, topLevelPaths []expr.Path
	isSelected, isRead := map[string]bool{}, map[string]bool{}
	for _, written := range columns {
		if written.kind != syntaxPath {
			s.columnError = item.ValidationErrorf("Unexpected path component at %s", written.token.formatPosition(c.text))
			return
		}
		name := formatColumnName(written.path)
		if isSelected[name] {
			c.reportErrorf("Duplicate identifiers in select clause: %s", name)
		}
		if !isRead[written.path[0].Name] {
			topLevelPaths = append(topLevelPaths, written.path[:1])
		}
		isSelected[name], isRead[written.path[0].Name] = true, true
		s.columns, paths = append(s.columns, column{name, written.path}), append(paths, written.path)
	}
	if paths == nil || c.err != nil {
		return
	}
	slices.Reverse(paths) // DynamoDB names the later of two overlapping paths first.
	_, c.err = expr.CompileProjection(paths)
	if c.err == nil {
		// A projection would pack list elements, so whole attributes are read.
		s.projection, c.err = expr.CompileProjection(topLevelPaths)
	}
}

// formatColumnName returns the path's last name, and the indexes after it.
func formatColumnName(path expr.Path) (name string) {
	for _, step := range path {
		if step.Name == "" {
			name += "[" + strconv.Itoa(step.Index) + "]"
		} else {
			name = step.Name
		}
	}
	return name
}

func (c *converter) convertOrder(s *Statement, orderBy []orderSyntax) {
	for _, order := range orderBy {
		if len(order.key.path) != 1 {
			c.reportErrorAt(order.key, "ORDER BY supports only key attributes")
		}
		s.orderBy = append(s.orderBy, ordering{order.key.text, order.isDescending})
	}
}

// listOperands returns the terms that operator joins in term, at any nesting.
func listOperands(term *expr.Term, operator expr.Operator) []*expr.Term {
	if term.Operator == operator {
		return term.Operands
	}
	return []*expr.Term{term}
}
