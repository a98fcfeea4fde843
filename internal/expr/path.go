package expr

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/beacon-ledger/lamina/internal/item"
)

// step selects a map entry by name or, if name is empty, a list element by index.
type step struct {
	name  string
	index int
}

func (s step) isIndex() bool { return s.name == "" }

func (s step) selectValue(container item.Value, lookup *item.Lookup) item.Value {
	if s.isIndex() {
		return lookup.GetElement(container, s.index)
	}
	return lookup.GetEntry(container, s.name)
}

// path is a document path. Its first step is a name.
type path []step

// String formats the path as DynamoDB's messages do: a.b[1] is "[a, b, [1]]".
func (p path) String() string {
	texts := make([]string, len(p))
	for i, step := range p {
		texts[i] = cmp.Or(step.name, "["+strconv.Itoa(step.index)+"]")
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

// getValue returns the value at the path, or the zero Value.
func (p path) getValue(it item.Item, lookup *item.Lookup) item.Value {
	value, _ := it.Get(p[0].name)
	for _, step := range p[1:] {
		value = step.selectValue(value, lookup)
	}
	return value
}

// pathTree is a trie of paths that neither overlap nor conflict. A node has
// either a leaf or children, and its children are all names or all indexes.
type pathTree struct {
	step
	firstPath path        // The first path inserted through this node, for messages.
	leaf      *node       // The action or projected path that ends here.
	children  []*pathTree // Sorted by step.
}

// findChild returns the index that the child for next has, or would have.
func (t *pathTree) findChild(next step) (index int, found bool) {
	return slices.BinarySearchFunc(t.children, next, func(child *pathTree, next step) int {
		return cmp.Or(strings.Compare(child.name, next.name), cmp.Compare(child.index, next.index))
	})
}

// insertLeaf adds leaf at leaf.path.
func (t *pathTree) insertLeaf(leaf *node) error {
	for _, next := range leaf.path {
		if t.leaf != nil {
			break
		}
		if len(t.children) > 0 && t.children[0].isIndex() != next.isIndex() {
			return newPathPairError("conflict", t.firstPath, leaf.path)
		}
		index, found := t.findChild(next)
		if !found {
			t.children = slices.Insert(t.children, index, &pathTree{step: next, firstPath: leaf.path})
		}
		t = t.children[index]
	}
	if t.leaf != nil || len(t.children) > 0 {
		return newPathPairError("overlap", t.firstPath, leaf.path)
	}
	t.leaf = leaf
	return nil
}

// getContainerType returns the type of value that the node's children select from.
func (t *pathTree) getContainerType() item.Type {
	if t.children[0].isIndex() {
		return item.TypeList
	}
	return item.TypeMap
}

// appendLeaves appends the leaves in path order.
func (t *pathTree) appendLeaves(leaves []*node) []*node {
	if t.leaf != nil {
		return append(leaves, t.leaf)
	}
	for _, child := range t.children {
		leaves = child.appendLeaves(leaves)
	}
	return leaves
}

func newPathPairError(relation string, first, second path) error {
	return item.ValidationErrorf("Two document paths %s with each other; must remove or rewrite one of these paths; path one: %s, path two: %s",
		relation, first, second)
}
