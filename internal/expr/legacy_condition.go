package expr

import (
	"slices"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

// maxKeyAttributes is the most that a key schema has: four HASH and four RANGE.
const maxKeyAttributes = 8

// LegacyCondition is one entry of KeyConditions, QueryFilter or ScanFilter.
type LegacyCondition struct {
	Name     string
	Operator string       // ComparisonOperator, such as "EQ".
	Values   []item.Value // AttributeValueList.
}

// ExpectedValue is one entry of Expected.
type ExpectedValue struct {
	Name     string
	Value    item.Value
	Exists   *bool
	Operator string       // ComparisonOperator, such as "EQ".
	Values   []item.Value // AttributeValueList.
}

const oneOrMoreValues = -1

var legacyComparisons = map[string]struct {
	operator   Operator
	valueCount int
}{
	"EQ": {Equal, 1}, "NE": {opNotEqual, 1},
	"LT": {Less, 1}, "LE": {LessOrEqual, 1}, "GT": {Greater, 1}, "GE": {GreaterOrEqual, 1},
	"NULL": {opNotExists, 0}, "NOT_NULL": {opExists, 0},
	"CONTAINS": {opContains, 1}, "NOT_CONTAINS": {opContains, 1}, "BEGINS_WITH": {BeginsWith, 1},
	"BETWEEN": {Between, 2}, "IN": {opIn, oneOrMoreValues},
}

func parseConditionalOperator(text string, conditionCount int) (Operator, error) {
	connective, known := findOperator(text, opAnd, opOr)
	switch {
	case text == "":
		return opAnd, nil
	case !known:
		return 0, newConstraintError(text, "conditionalOperator", "satisfy enum value set: [OR, AND]")
	case conditionCount < 2:
		return 0, item.ValidationErrorf("ConditionalOperator can only be used when Filter or Expected has two or more elements")
	}
	return connective, nil
}

func (b *treeBuilder) buildExpected(entries []ExpectedValue, connective Operator) (err error) {
	conditions := make([]LegacyCondition, len(entries))
	for i, entry := range entries {
		conditions[i], err = entry.toCondition()
		if err != nil {
			return err
		}
	}
	return b.buildCondition(conditions, connective)
}

func (e ExpectedValue) toCondition() (LegacyCondition, error) {
	condition := LegacyCondition{Name: e.Name, Operator: e.Operator, Values: e.Values}
	hasValue := !e.Value.IsMissing()
	if hasValue {
		condition.Values = []item.Value{e.Value}
	}
	var violation string
	switch expectsAbsence := e.Exists != nil && !*e.Exists; {
	case hasValue && e.Values != nil:
		violation = "Value and AttributeValueList cannot be used together"
	case e.Operator != "" && e.Exists != nil:
		violation = "Exists and ComparisonOperator cannot be used together"
	case e.Operator != "":
		if condition.Values == nil && legacyComparisons[e.Operator].valueCount != 0 {
			violation = "Value or AttributeValueList must be used with ComparisonOperator: " + e.Operator
		}
	case e.Values != nil:
		violation = "AttributeValueList can only be used with a ComparisonOperator"
	case expectsAbsence && hasValue:
		violation = "Value cannot be used when Exists is false"
	case expectsAbsence:
		condition.Operator = "NULL"
	case hasValue:
		condition.Operator = "EQ"
	case e.Exists == nil:
		violation = "Value must be provided when Exists is null"
	default:
		violation = "Value must be provided when Exists is true"
	}
	if violation != "" {
		return LegacyCondition{}, newParameterErrorf("%s for Attribute: %s", violation, e.Name)
	}
	return condition, nil
}

func (b *treeBuilder) buildKeyCondition(conditions []LegacyCondition) error {
	if len(conditions) > maxKeyAttributes {
		return item.ValidationErrorf("The number of query conditions (%d) exceeds the maximum number of key attributes (%d)", len(conditions), maxKeyAttributes)
	}
	if err := b.buildCondition(conditions, opAnd); err != nil {
		return err
	}
	for _, term := range b.result.condition.operands {
		if !term.operator.isKeyOperator() {
			return item.ValidationErrorf("Attempted conditional constraint is not an indexable operation")
		}
	}
	return nil
}

func (b *treeBuilder) buildCondition(conditions []LegacyCondition, connective Operator) error {
	root := &node{operator: connective}
	// Sorting makes the canonical form independent of the order of the JSON members.
	sorted := slices.SortedFunc(slices.Values(conditions), func(a, b LegacyCondition) int { return strings.Compare(a.Name, b.Name) })
	for _, condition := range sorted {
		operator, err := condition.selectOperator()
		if err != nil {
			return err
		}
		attribute := &node{operator: opPath, path: path{{name: condition.Name}}}
		term := &node{operator: operator, operands: []*node{attribute}}
		for _, value := range condition.Values {
			term.operands = append(term.operands, b.addValue(value))
		}
		b.indexCandidates(term)
		if condition.Operator == "NOT_CONTAINS" { // Unlike NOT contains(), it is false for a missing attribute.
			term = &node{operator: opAnd, operands: []*node{
				{operator: opExists, operands: []*node{attribute}},
				{operator: opNot, operands: []*node{term}},
			}}
		}
		root.operands = append(root.operands, term)
	}
	b.result.condition = root
	return nil
}

// selectOperator validates the condition and returns its operator.
func (c LegacyCondition) selectOperator() (Operator, error) {
	comparison, known := legacyComparisons[c.Operator]
	if !known {
		return 0, newConstraintError(c.Operator, "comparisonOperator",
			"satisfy enum value set: [IN, NULL, BETWEEN, LT, NOT_CONTAINS, EQ, GT, NOT_NULL, NE, LE, BEGINS_WITH, GE, CONTAINS]")
	}
	if len(c.Values) != comparison.valueCount && (comparison.valueCount != oneOrMoreValues || len(c.Values) == 0) {
		return 0, newParameterErrorf("Invalid number of argument(s) for the %s ComparisonOperator", c.Operator)
	}
	operator := comparison.operator
	needsScalar := operator == opContains || operator == opIn
	for _, value := range c.Values {
		isCollection := hasSize(value.Type()) && !isByteSequence(value.Type())
		if !operator.acceptsType(value.Type()) || (needsScalar && isCollection) {
			return 0, newParameterErrorf("ComparisonOperator %s is not valid for %s AttributeValue type", c.Operator, value.Type())
		}
		if value.Type() != c.Values[0].Type() {
			return 0, newParameterErrorf("AttributeValues inside AttributeValueList must be of same type")
		}
	}
	if operator == Between && compareValues(Greater, c.Values[0], c.Values[1]) {
		return 0, item.ValidationErrorf("The BETWEEN condition was provided a range where the lower bound is greater than the upper bound")
	}
	return operator, item.CheckName(c.Name)
}
