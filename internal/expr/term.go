package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// This file compiles expressions that another parser, PartiQL's, has read.

// The other operators that a Term can have.
const (
	NotEqual  = opNotEqual
	In        = opIn
	And       = opAnd
	Or        = opOr
	Not       = opNot
	Contains  = opContains
	Exists    = opExists
	NotExists = opNotExists
	HasType   = opHasType

	Size        = opSize
	IfNotExists = opIfNotExists
	ListAppend  = opListAppend
	Plus        = opPlus
	Minus       = opMinus
	Attribute   = opPath
	Constant    = opValue

	Set    = opSet
	Remove = opRemove
	Add    = opAdd
	Delete = opDelete
)

// Step selects a map entry by Name or, if Name is empty, a list element by Index.
type Step struct {
	Name  string
	Index int
}

// Path is a document path. Its first step is a name.
type Path []Step

func (p Path) toSteps() path {
	var steps path
	for _, next := range p {
		steps = append(steps, step{name: next.Name, index: next.Index})
	}
	return steps
}

// Term is a node of an expression tree, with its values in place. It must have the
// operands that the expression grammar gives its Operator, except that And and Or
// take any number.
type Term struct {
	Operator Operator
	Path     Path       // For Attribute, and the target of an update action.
	Value    item.Value // For Constant.
	Operands []*Term
}

// NewTerm returns operator applied to operands.
func NewTerm(operator Operator, operands ...*Term) *Term {
	return &Term{Operator: operator, Operands: operands}
}

// NewAttribute returns the term for a top-level attribute.
func NewAttribute(name string) *Term { return &Term{Operator: Attribute, Path: Path{{Name: name}}} }

// NewConstant returns the term for value.
func NewConstant(value item.Value) *Term { return &Term{Operator: Constant, Value: value} }

// IsAttribute reports whether t is the top-level attribute name.
func (t *Term) IsAttribute(name string) bool {
	return t.Operator == Attribute && len(t.Path) == 1 && t.Path[0].Name == name
}

// RefersTo reports whether t or a term within it reads the top-level attribute name.
func (t *Term) RefersTo(name string) bool {
	return (t.Path != nil && t.Path[0].Name == name) || slices.ContainsFunc(t.Operands, func(operand *Term) bool { return operand.RefersTo(name) })
}

// ToKeyTerm returns t as a comparison of one top-level attribute with constants.
func (t *Term) ToKeyTerm() (term KeyTerm, ok bool) {
	if !t.Operator.isKeyOperator() {
		return term, false
	}
	var builder treeBuilder
	root := builder.addTerm(t)
	term, err := newKeyTerm(root, builder.values)
	return term, err == nil
}

// CompileCondition returns the conjunction of terms, or nil if there is none.
func CompileCondition(terms ...*Term) (*Condition, error) {
	if len(terms) == 0 {
		return nil, nil
	}
	var builder treeBuilder
	builder.result.condition = builder.addTerm(NewTerm(And, terms...))
	return &Condition{&builder.result, builder.values}, builder.finishTree()
}

// CompileUpdate returns the update that consists of actions.
func CompileUpdate(actions []*Term) (*Update, error) {
	var builder treeBuilder
	for _, action := range actions {
		if err := builder.result.targets.insertLeaf(builder.addTerm(action)); err != nil {
			return nil, err
		}
	}
	return &Update{&builder.result, builder.values}, builder.finishTree()
}

// CompileProjection returns the projection onto paths.
func CompileProjection(paths []Path) (*Projection, error) {
	var builder treeBuilder
	for _, projected := range paths {
		if err := builder.result.targets.insertLeaf(&node{operator: opPath, path: projected.toSteps()}); err != nil {
			return nil, err
		}
	}
	return &Projection{&builder.result}, builder.finishTree()
}

// GetValue returns the value at the path, or the zero Value.
func (p Path) GetValue(it item.Item, lookup *item.Lookup) item.Value {
	value, _ := it.Get(p[0].Name)
	for _, next := range p[1:] {
		value = step{name: next.Name, index: next.Index}.selectValue(value, lookup)
	}
	return value
}

func (b *treeBuilder) addTerm(term *Term) *node {
	if term.Operator == Constant {
		return b.addValue(term.Value)
	}
	n := &node{operator: term.Operator, path: term.Path.toSteps()}
	for _, operand := range term.Operands {
		n.operands = append(n.operands, b.addTerm(operand))
	}
	b.indexCandidates(n)
	b.result.bindOrder = append(b.result.bindOrder, n)
	return n
}

// finishTree checks the types of the operands of all added terms.
func (b *treeBuilder) finishTree() error {
	for _, n := range b.result.bindOrder {
		if err := n.checkOperands(b.values); err != nil {
			return err
		}
	}
	b.result.analyzeTree()
	return nil
}
