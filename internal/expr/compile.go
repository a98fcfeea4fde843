// Package expr implements DynamoDB's expression language: conditions and
// filters, updates, projections and key conditions, and the legacy parameters
// that preceded them. It does no I/O and knows no table schema.
//
// Cache.Compile makes every check that needs no stored item, and reports a
// failure as an *item.ValidationError with DynamoDB's message. Its results are
// immutable and safe for concurrent use. A nil *Condition, *Update or
// *Projection is an absent expression, and all their methods accept it.
package expr

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

const (
	maxPlaceholderLength = 255
	maxPlaceholderBytes  = 2 << 20
	namesParameter       = "ExpressionAttributeNames"
	valuesParameter      = "ExpressionAttributeValues"
)

// Input is the expression parameters of one request or transaction action. A nil
// field is an absent parameter, which differs from an empty one.
type Input struct {
	Condition    *string
	Filter       *string
	Update       *string
	Projection   *string
	KeyCondition *string
	Names        []Name    // ExpressionAttributeNames, in any order.
	Values       item.Item // ExpressionAttributeValues.
	Legacy       *Legacy
}

// Name is one entry of ExpressionAttributeNames.
type Name struct{ Placeholder, Attribute string }

// Expressions is a compiled Input. It refers to the input's values and legacy
// attribute names, but not to its expression texts or Names.
type Expressions struct {
	Condition    *Condition
	Filter       *Condition
	Update       *Update
	Projection   *Projection
	KeyCondition []KeyTerm // One term for each attribute.
}

// kind is an expression parameter. Errors are reported in this order.
type kind uint8

const (
	kindUpdate kind = iota
	kindCondition
	kindKeyCondition
	kindFilter
	kindProjection
	kindCount
)

func (k kind) String() string {
	return [kindCount]string{"Update", "Condition", "KeyCondition", "Filter", "Projection"}[k] + "Expression"
}

// wrapError names the parameter in which err was found.
func (k kind) wrapError(err error) error { return item.ValidationErrorf("Invalid %s: %v", k, err) }

func (input *Input) getTexts() [kindCount]*string {
	return [kindCount]*string{input.Update, input.Condition, input.KeyCondition, input.Filter, input.Projection}
}

// Compile parses and validates input, and binds its placeholders.
func (c *Cache) Compile(input *Input) (Expressions, error) {
	texts := input.getTexts()
	hasText := texts != [kindCount]*string{}
	if hasText {
		if err := input.Legacy.checkAbsent(texts); err != nil {
			return Expressions{}, err
		}
	}
	if err := input.checkPlaceholders(hasText); err != nil {
		return Expressions{}, err
	}
	if !hasText {
		return input.Legacy.compile()
	}
	compiled, err := c.compileTexts(input)
	if err != nil || input.Legacy == nil || input.Legacy.KeyConditions == nil {
		return compiled, err
	}
	legacy, err := input.Legacy.compile()
	compiled.KeyCondition = legacy.KeyCondition
	return compiled, err
}

func (c *Cache) compileTexts(input *Input) (Expressions, error) {
	names := make(item.Item, 0, 8)
	for _, name := range input.Names {
		names = append(names, item.Attribute{Name: name.Placeholder, Value: item.String(name.Attribute)})
	}
	names = item.New(names...)
	nameUses, valueUses := make(placeholderUses, len(names)), make(placeholderUses, len(input.Values))
	var compiled Expressions
	for i, text := range input.getTexts() {
		if text == nil {
			continue
		}
		parameter := kind(i)
		parsed, err := c.getTemplate(parameter, *text, names, nameUses)
		if err != nil {
			return Expressions{}, parameter.wrapError(err)
		}
		values, err := parsed.bindValues(parameter, input.Values, valueUses)
		if err != nil {
			return Expressions{}, parameter.wrapError(err)
		}
		if err := compiled.setExpression(parameter, parsed, values); err != nil {
			return Expressions{}, err
		}
	}
	if err := nameUses.checkAllUsed(namesParameter, names); err != nil {
		return Expressions{}, err
	}
	if err := valueUses.checkAllUsed(valuesParameter, input.Values); err != nil {
		return Expressions{}, err
	}
	return compiled, nil
}

func (e *Expressions) setExpression(parameter kind, parsed *template, values []item.Value) (err error) {
	switch parameter {
	case kindUpdate:
		e.Update = &Update{parsed, values}
		err = e.Update.checkStatementSize()
	case kindCondition:
		e.Condition, err = newCondition(parsed, values)
	case kindKeyCondition:
		e.KeyCondition, err = appendKeyTerms(make([]KeyTerm, 0, len(parsed.attributeNames)), parsed.condition, values)
	case kindFilter:
		e.Filter = newFilter(parsed, values)
	case kindProjection:
		e.Projection = &Projection{parsed}
	}
	return err
}

func (input *Input) checkPlaceholders(hasText bool) error {
	if err := checkPlaceholderMap(namesParameter, input.Names != nil, len(input.Names), hasText); err != nil {
		return err
	}
	if err := checkPlaceholderMap(valuesParameter, input.Values != nil, len(input.Values), hasText); err != nil {
		return err
	}
	totalBytes := input.Values.Size()
	for _, name := range input.Names {
		if err := checkPlaceholder(namesParameter, name.Placeholder, '#'); err != nil {
			return err
		}
		if err := item.CheckName(name.Attribute); err != nil {
			return item.ValidationErrorf("%s contains invalid value: %v for key %s", namesParameter, err, name.Placeholder)
		}
		totalBytes += len(name.Placeholder) + len(name.Attribute)
	}
	for _, value := range input.Values {
		if err := checkPlaceholder(valuesParameter, value.Name, ':'); err != nil {
			return err
		}
	}
	if totalBytes > maxPlaceholderBytes {
		return item.ValidationErrorf("The combined size of %s and %s, %d bytes, has exceeded the maximum allowed size of %d bytes",
			namesParameter, valuesParameter, totalBytes, maxPlaceholderBytes)
	}
	return nil
}

func checkPlaceholderMap(parameter string, present bool, entryCount int, hasText bool) error {
	switch {
	case present && !hasText:
		return item.ValidationErrorf("%s can only be specified when using expressions", parameter)
	case present && entryCount == 0:
		return item.ValidationErrorf("%s must not be empty", parameter)
	}
	return nil
}

func checkPlaceholder(parameter, placeholder string, prefix byte) error {
	switch {
	case len(placeholder) > maxPlaceholderLength:
		return item.ValidationErrorf("%s contains invalid key: The expression attribute map contains a key that is too long; size of key: %d",
			parameter, len(placeholder))
	case len(placeholder) < 2 || placeholder[0] != prefix || findWordEnd(placeholder, 1) != len(placeholder):
		return item.ValidationErrorf(`%s contains invalid key: Syntax error; key: "%s"`, parameter, placeholder)
	}
	return nil
}

// placeholderUses holds, for each entry of a placeholder map, one bit for each
// kind of expression that uses it.
type placeholderUses []uint8

// markUsed reports whether this is the first use of the entry in parameter.
func (uses placeholderUses) markUsed(index int, parameter kind) (first bool) {
	first = uses[index]&(1<<parameter) == 0
	uses[index] |= 1 << parameter
	return first
}

func (uses placeholderUses) checkAllUsed(parameter string, entries item.Item) error {
	var unused strings.Builder
	for i, use := range uses {
		if use == 0 {
			unused.WriteString(", " + entries[i].Name)
		}
	}
	if unused.Len() == 0 {
		return nil
	}
	return item.ValidationErrorf("Value provided in %s unused in expressions: keys: {%s}", parameter, strings.TrimPrefix(unused.String(), ", "))
}
