package expr

import (
	"encoding/binary"
	"slices"
	"strings"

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
		steps = append(steps, step{name: strings.Clone(next.Name), index: next.Index}) // A template may outlive the request.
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

// CountTerms returns the number of terms in t, itself included.
func (t *Term) CountTerms() int {
	count := 1
	for _, operand := range t.Operands {
		count += operand.CountTerms()
	}
	return count
}

// ToKeyTerm returns t as a comparison of one top-level attribute with constants.
func (t *Term) ToKeyTerm() (term KeyTerm, ok bool) {
	if !t.Operator.isKeyOperator() {
		return term, false
	}
	if len(t.Operands) == 2 && len(t.Operands[0].Path) == 1 && t.Operands[1].Operator == Constant {
		return KeyTerm{Name: t.Operands[0].Path[0].Name, Operator: t.Operator, Value: t.Operands[1].Value}, true
	}
	var builder treeBuilder
	root := builder.addTerm(t)
	term, err := newKeyTerm(root, builder.values)
	return term, err == nil
}

// CompileCondition is CompileFilter with the limits of a write's condition.
func (c *Cache) CompileCondition(terms ...*Term) (*Condition, error) {
	filter, err := c.CompileFilter(terms...)
	if filter == nil {
		return nil, err
	}
	return newCondition(filter.template, filter.values)
}

// CompileFilter returns the conjunction of terms, or nil if there is none.
func (c *Cache) CompileFilter(terms ...*Term) (*Condition, error) {
	if len(terms) == 0 {
		return nil, nil
	}
	compiled, values, err := c.compileTerms(And, terms)
	if err != nil {
		return nil, err
	}
	return newFilter(compiled, values), nil
}

// CompileUpdate returns the update that consists of actions.
func (c *Cache) CompileUpdate(actions []*Term) (*Update, error) {
	compiled, values, err := c.compileTerms(Set, actions)
	return &Update{compiled, values}, err
}

// termKeyPrefix starts the cache key of terms. No kind has this value.
const termKeyPrefix = 0xff

// compileTerms returns the template of conjuncts, if connective is And, or else of update actions.
func (c *Cache) compileTerms(connective Operator, terms []*Term) (*template, []item.Value, error) {
	key, values := appendShapes(append(make([]byte, 0, 512), termKeyPrefix, byte(connective)), nil, terms)
	if cached := c.templates.Get(key); cached != nil {
		return cached, values, cached.checkTerms(values)
	}
	var builder treeBuilder
	if connective == And {
		builder.result.condition = builder.addTerm(NewTerm(And, terms...))
	} else {
		for _, action := range terms {
			if err := builder.result.targets.insertLeaf(builder.addTerm(action)); err != nil {
				return nil, nil, err
			}
		}
	}
	err := builder.finishTree()
	holdsValues := slices.ContainsFunc(builder.result.bindOrder, func(n *node) bool { return n.candidates != nil })
	if err == nil && !holdsValues {
		builder.values = nil // The template keeps builder alive.
		c.templates.Put(key, &builder.result)
	}
	return &builder.result, values, err
}

// appendShapes appends terms to key, but their values to values, in the order of addTerm.
func appendShapes(key []byte, values []item.Value, terms []*Term) ([]byte, []item.Value) {
	for _, term := range terms {
		if term.Operator == Constant {
			values = append(values, term.Value)
		}
		key, values = appendShapes(term.appendNode(key), values, term.Operands)
	}
	return key, values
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

func (b *treeBuilder) finishTree() error {
	b.result.analyzeTree()
	return b.result.checkTerms(b.values)
}

// checkTerms checks the types of the operands in a template that was built from terms.
func (t *template) checkTerms(values []item.Value) error {
	for _, n := range t.bindOrder {
		if err := n.checkOperands(values); err != nil {
			return err
		}
	}
	return nil
}

// AppendCanonical appends bytes that identify t's meaning to dst.
// Stored format: they are part of fingerprints.
func (t *Term) AppendCanonical(dst []byte) []byte {
	dst = t.appendNode(dst)
	if t.Operator == Constant {
		return item.AppendValue(dst, t.Value)
	}
	for _, operand := range t.Operands {
		dst = operand.AppendCanonical(dst)
	}
	return dst
}

// appendNode appends t without its value and operands.
func (t *Term) appendNode(dst []byte) []byte {
	dst = item.AppendName(dst, t.Operator.String())
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(t.Operands))), uint64(len(t.Path)))
	for _, next := range t.Path {
		dst = binary.AppendUvarint(item.AppendName(dst, next.Name), uint64(next.Index))
	}
	return dst
}
