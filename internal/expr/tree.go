package expr

import (
	"crypto/sha256"
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// Operator is the operation of a node of an expression tree. Those exported
// here are the ones that a KeyTerm can have.
type Operator uint8

const (
	// Conditions.
	Equal Operator = iota
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
	opNotEqual
	Between
	opIn
	opAnd
	opOr
	opNot
	BeginsWith
	opContains
	opExists
	opNotExists
	opHasType

	// Operands.
	opSize
	opIfNotExists
	opListAppend
	opNewValue
	opPlus
	opMinus
	opPath
	opValue

	// Update actions.
	opSet
	opRemove
	opAdd
	opDelete
)

// operatorNames holds each operator's spelling. Stored fingerprints depend on it.
var operatorNames = [...]string{
	Equal: "=", Less: "<", LessOrEqual: "<=", Greater: ">", GreaterOrEqual: ">=", opNotEqual: "<>",
	Between: "BETWEEN", opIn: "IN", opAnd: "AND", opOr: "OR", opNot: "NOT",
	BeginsWith: "begins_with", opContains: "contains", opExists: "attribute_exists",
	opNotExists: "attribute_not_exists", opHasType: "attribute_type",
	opSize: "size", opIfNotExists: "if_not_exists", opListAppend: "list_append", opNewValue: "new_value",
	opPlus: "+", opMinus: "-", opPath: "path", opValue: "value",
	opSet: "SET", opRemove: "REMOVE", opAdd: "ADD", opDelete: "DELETE",
}

// String returns the operator as an expression spells it.
func (o Operator) String() string { return operatorNames[o] }

// findOperator returns the operator from first to last that is spelled name.
func findOperator(name string, first, last Operator) (Operator, bool) {
	index := slices.Index(operatorNames[first:last+1], name)
	return first + Operator(max(index, 0)), index >= 0
}

func (o Operator) isCondition() bool { return o <= opHasType }
func (o Operator) isFunction() bool  { return BeginsWith <= o && o <= opNewValue }

// node is a condition, an operand or an update action.
type node struct {
	operator      Operator
	parenthesized bool
	slot          int        // For opValue: the index in the bound values. For opNewValue: that in template.references.
	path          path       // For opPath, and the target of an action.
	reference     *Reference // For opNewValue.
	operands      []*node
	// candidates, for an opIn from a treeBuilder, is the set of operands[1:].
	// Such a tree is not shared between requests, so it may hold values.
	candidates map[item.Value]struct{}
}

// countSteps implements Condition.CountSteps.
func (n *node) countSteps() int {
	count, operands := max(1, len(n.path)), n.operands
	if n.candidates != nil {
		operands = operands[:1]
	}
	for _, operand := range operands {
		count += operand.countSteps()
	}
	return count
}

// visitNodes calls visit for n and its descendants, parents first.
func (n *node) visitNodes(visit func(*node)) {
	visit(n)
	for _, operand := range n.operands {
		operand.visitNodes(visit)
	}
}

// template is an immutable expression with its names resolved and a slot for
// each occurrence of a value.
type template struct {
	condition *node    // For a condition, filter or key condition.
	targets   pathTree // For an update or projection.

	placeholders []string    // By slot.
	bindOrder    []*node     // Values and operators in text order, operands first.
	references   []Reference // In text order.

	// Derived by analyzeTree.
	attributeNames  []string          // Top-level names, sorted: of a condition's paths, or of the targets.
	referencedNames []string          // Top-level names of all paths, sorted.
	digest          [sha256.Size]byte // Identifies the tree without its values.
	canonicalSlots  []int             // All slots, in the order that digest has them.
	storedSlots     []int             // The slots in SET and ADD actions.
	scannedSlots    []int             // The slots that an evaluation may read whole, once for each use.
	searchedPaths   []path            // The first operands of contains().
	stepCount       int               // The sum of countSteps over the trees.
	storedNameSize  int               // The bytes of the names in SET and ADD targets.
}

func (t *template) analyzeTree() {
	roots := []*node{t.condition}
	if t.condition == nil {
		roots = t.targets.appendLeaves(nil)
	}
	for _, root := range roots {
		t.stepCount += root.countSteps()
		storesValue := root.operator == opSet || root.operator == opAdd
		if storesValue {
			for _, step := range root.path {
				t.storedNameSize += len(step.name)
			}
		}
		root.visitNodes(func(n *node) {
			t.addScannedOperands(n)
			if n.path != nil && (t.condition != nil || n == root) {
				t.attributeNames = append(t.attributeNames, n.path[0].name)
			}
			if n.path != nil {
				t.referencedNames = append(t.referencedNames, n.path[0].name)
			}
			if n.operator == opValue {
				t.canonicalSlots = append(t.canonicalSlots, n.slot)
				if storesValue {
					t.storedSlots = append(t.storedSlots, n.slot)
				}
			}
		})
	}
	slices.Sort(t.attributeNames)
	t.attributeNames = slices.Clip(slices.Compact(t.attributeNames))
	slices.Sort(t.referencedNames)
	t.referencedNames = slices.Clip(slices.Compact(t.referencedNames))
	t.digest = digestTrees(roots)
}

// treeBuilder builds the tree of one request, from a legacy parameter or from terms.
type treeBuilder struct {
	result template
	values []item.Value
}

func (b *treeBuilder) addValue(value item.Value) *node {
	b.values = append(b.values, value)
	return &node{operator: opValue, slot: len(b.values) - 1}
}

// indexCandidates sets n.candidates if n is an IN over constants. Unlike one in an
// expression's text, it may have thousands of them.
func (b *treeBuilder) indexCandidates(n *node) {
	if n.operator != opIn || slices.ContainsFunc(n.operands[1:], func(operand *node) bool { return operand.operator != opValue }) {
		return
	}
	n.candidates = make(map[item.Value]struct{}, len(n.operands))
	for _, operand := range n.operands[1:] {
		n.candidates[b.values[operand.slot]] = struct{}{}
	}
}
