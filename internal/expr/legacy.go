package expr

import (
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

// Legacy is the parameters that preceded expressions. Their attribute names are
// literal and top-level. A nil slice is an absent parameter; entries may be in
// any order.
type Legacy struct {
	Expected            []ExpectedValue
	AttributeUpdates    []AttributeUpdate
	KeyConditions       []LegacyCondition
	QueryFilter         []LegacyCondition
	ScanFilter          []LegacyCondition
	AttributesToGet     []string
	ConditionalOperator string // "AND", "OR" or absent.
}

// AttributeUpdate is one entry of AttributeUpdates.
type AttributeUpdate struct {
	Name   string
	Action string // "PUT" (the default), "ADD" or "DELETE".
	Value  item.Value
}

// checkAbsent refuses legacy parameters in a request that has expression texts.
// KeyConditions conflicts only with its own replacement: the Java SDK v1's mapper
// sends it beside FilterExpression and ProjectionExpression.
func (l *Legacy) checkAbsent(texts [kindCount]*string) error {
	if l == nil {
		return nil
	}
	var legacyNames, expressionNames []string
	for _, parameter := range []struct {
		name    string
		present bool
	}{
		{"AttributesToGet", l.AttributesToGet != nil},
		{"AttributeUpdates", l.AttributeUpdates != nil},
		{"Expected", l.Expected != nil},
		{"QueryFilter", l.QueryFilter != nil},
		{"ScanFilter", l.ScanFilter != nil},
		{"ConditionalOperator", l.ConditionalOperator != ""},
		{"KeyConditions", l.KeyConditions != nil && texts[kindKeyCondition] != nil},
	} {
		if parameter.present {
			legacyNames = append(legacyNames, parameter.name)
		}
	}
	if legacyNames == nil {
		return nil
	}
	for i, text := range texts {
		if text != nil {
			expressionNames = append(expressionNames, kind(i).String())
		}
	}
	return item.ValidationErrorf("Can not use both expression and non-expression parameters in the same request: "+
		"Non-expression parameters: {%s} Expression parameters: {%s}", strings.Join(legacyNames, ", "), strings.Join(expressionNames, ", "))
}

func (l *Legacy) compile() (Expressions, error) {
	var compiled Expressions
	if l == nil {
		return compiled, nil
	}
	filter := slices.Concat(l.QueryFilter, l.ScanFilter)
	connective, err := parseConditionalOperator(l.ConditionalOperator, len(l.Expected)+len(filter))
	if err != nil {
		return Expressions{}, err
	}
	entryCounts := [kindCount]int{
		kindUpdate: len(l.AttributeUpdates), kindCondition: len(l.Expected), kindKeyCondition: len(l.KeyConditions),
		kindFilter: len(filter), kindProjection: len(l.AttributesToGet),
	}
	if l.AttributesToGet != nil && len(l.AttributesToGet) == 0 {
		return Expressions{}, newConstraintError("[]", "attributesToGet", "have length greater than or equal to 1")
	}
	for parameter := range kindCount {
		if entryCounts[parameter] == 0 {
			continue
		}
		var builder treeBuilder
		switch parameter {
		case kindUpdate:
			err = builder.buildUpdate(l.AttributeUpdates)
		case kindCondition:
			err = builder.buildExpected(l.Expected, connective)
		case kindKeyCondition:
			err = builder.buildKeyCondition(l.KeyConditions)
		case kindFilter:
			err = builder.buildCondition(filter, connective)
		case kindProjection:
			err = builder.buildProjection(l.AttributesToGet)
		}
		if err != nil {
			return Expressions{}, err
		}
		builder.result.analyzeTree()
		if err := compiled.setExpression(parameter, &builder.result, builder.values); err != nil {
			return Expressions{}, err
		}
	}
	return compiled, nil
}

func (b *treeBuilder) buildProjection(names []string) error {
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err := item.CheckName(name); err != nil {
			return err
		}
		if b.result.targets.insertLeaf(&node{operator: opPath, path: path{{name: name}}}) != nil {
			return newParameterErrorf("Duplicate value in attribute name: %s", name)
		}
	}
	return nil
}

func (b *treeBuilder) buildUpdate(updates []AttributeUpdate) error {
	// No limit bounds the entry count, and in name order each insertion is an append.
	sorted := slices.SortedFunc(slices.Values(updates), func(a, b AttributeUpdate) int { return strings.Compare(a.Name, b.Name) })
	for _, update := range sorted {
		if err := item.CheckName(update.Name); err != nil {
			return err
		}
		operator, err := update.selectOperator()
		if err != nil {
			return err
		}
		action := &node{operator: operator, path: path{{name: update.Name}}}
		if operator != opRemove {
			action.operands = []*node{b.addValue(update.Value)}
		}
		if err := b.result.targets.insertLeaf(action); err != nil {
			return err
		}
	}
	return nil
}

var legacyActions = map[string]Operator{"": opSet, "PUT": opSet, "ADD": opAdd, "DELETE": opDelete}

func (u AttributeUpdate) selectOperator() (Operator, error) {
	operator, known := legacyActions[u.Action]
	switch {
	case !known:
		return 0, newConstraintError(u.Action, "attributeUpdates."+u.Name+".member.action", "satisfy enum value set: [ADD, PUT, DELETE]")
	case u.Value.IsMissing() && operator == opDelete:
		return opRemove, nil
	case u.Value.IsMissing():
		return 0, newParameterErrorf("Only DELETE action is allowed when no attribute value is specified")
	case operator == opAdd && u.Value.Type() == item.TypeList, operator.acceptsType(u.Value.Type()):
		return operator, nil
	case operator == opAdd:
		return 0, newParameterErrorf("ADD action is not supported for the type %s", u.Value.Type())
	}
	return 0, newParameterErrorf("DELETE action with value is not supported for the type %s", u.Value.Type())
}

func newParameterErrorf(format string, arguments ...any) error {
	return item.ValidationErrorf(item.InvalidParameterPrefix+format, arguments...)
}

func newConstraintError(value, member, constraint string) error {
	return item.ValidationErrorf("1 validation error detected: Value '%.255s' at '%s' failed to satisfy constraint: Member must %s", value, member, constraint)
}
