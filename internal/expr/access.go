package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// This file tells which paths an expression uses, and how, so that calls conflict only where they must.

// AccessKind is how an expression depends on the value at a path, or changes it.
type AccessKind uint8

const (
	// AccessRead depends on the whole value.
	AccessRead AccessKind = iota
	// AccessExists depends only on whether there is a value.
	AccessExists
	// AccessCompare compares the value with constants. See Condition.FindBounds.
	AccessCompare
	// AccessKeep is SET path = if_not_exists(path, ...), which keeps a value that exists.
	AccessKeep
	// AccessAdd adds a constant to the value, given that it is a number.
	AccessAdd
	// AccessSet replaces the value.
	AccessSet
)

// Access is one use of a path.
type Access struct {
	// Names has an attribute's name, and then those of map entries. A use of
	// a list's element is an AccessRead of the list. The caller must not modify it.
	Names      []string
	Kind       AccessKind
	comparison *node
}

// IsTarget reports whether the access is the target of an update's action.
func (a *Access) IsTarget() bool { return a.Kind >= AccessKeep }

// GetValue returns the value at the path, or the zero Value.
func (a *Access) GetValue(it item.Item) item.Value {
	value, _ := it.Get(a.Names[0])
	for _, name := range a.Names[1:] {
		value = value.GetEntry(name)
	}
	return value
}

// maxAccessCount bounds the work of those who use accesses, which may be quadratic.
const maxAccessCount int = 256

// accessList has every use of a path in one expression.
type accessList struct {
	accesses []Access
	// isComplete is false for too many accesses, or for an update that removes something or sets a list's element.
	isComplete bool
}

func listAccesses(roots []*node) accessList {
	list := accessList{isComplete: true}
	for _, root := range roots {
		if root.operator.isCondition() {
			list.addReads(root)
		} else {
			list.addAction(root)
		}
	}
	if !list.isComplete {
		return accessList{}
	}
	return list
}

func (l *accessList) addAccess(p path, kind AccessKind, comparison *node) {
	if len(l.accesses) == maxAccessCount {
		l.isComplete = false
		return
	}
	if end := slices.IndexFunc(p, step.isIndex); end >= 0 {
		p, kind = p[:end], AccessRead
	}
	names := make([]string, len(p))
	for i := range p {
		names[i] = p[i].name
	}
	l.accesses = append(l.accesses, Access{names, kind, comparison})
}

// addReads adds the paths of a condition or an operand.
func (l *accessList) addReads(n *node) {
	isVariable := func(operand *node) bool { return operand.operator != opValue }
	switch {
	case n.operator == opPath:
		l.addAccess(n.path, AccessRead, nil)
	case (n.operator == opExists || n.operator == opNotExists) && n.operands[0].operator == opPath:
		l.addAccess(n.operands[0].path, AccessExists, nil)
	case n.operator <= opIn && n.operands[0].operator == opPath && !slices.ContainsFunc(n.operands[1:], isVariable):
		l.addAccess(n.operands[0].path, AccessCompare, n)
	default:
		for _, operand := range n.operands {
			l.addReads(operand)
		}
	}
}

func (l *accessList) addAction(action *node) {
	if (action.operator != opSet && action.operator != opAdd) || slices.ContainsFunc(action.path, step.isIndex) {
		l.isComplete = false
		return
	}
	switch operand := action.operands[0]; {
	case action.operator == opAdd:
		l.addAccess(action.path, AccessAdd, nil)
	case operand.operator == opIfNotExists && operand.yieldsPath(action.path):
		l.addAccess(action.path, AccessKeep, nil)
	case (operand.operator == opPlus || operand.operator == opMinus) && operand.operands[0].yieldsPath(action.path) &&
		operand.operands[1].operator == opValue,
		operand.operator == opPlus && operand.operands[1].yieldsPath(action.path) && operand.operands[0].operator == opValue:
		l.addAccess(action.path, AccessAdd, nil)
	default:
		l.addAccess(action.path, AccessSet, nil)
		l.addReads(operand)
	}
}

// yieldsPath reports whether the operand is the value at p, given that it exists.
func (n *node) yieldsPath(p path) bool {
	if n.operator == opIfNotExists {
		n = n.operands[0]
	}
	return n.operator == opPath && slices.Equal(n.path, p)
}

// ListAccesses returns every use of a path on an item that has all the update's targets. ok is false if the
// update removes something, sets a list's element or is very long. The caller must not modify accesses.
func (u *Update) ListAccesses() (accesses []Access, ok bool) {
	if u == nil {
		return nil, true
	}
	return u.template.accesses, u.template.isComplete
}

// ListAccesses returns every use of a path. ok is false if there are very many. The caller must not modify accesses.
func (c *Condition) ListAccesses() (accesses []Access, ok bool) {
	if c == nil {
		return nil, true
	}
	return c.template.accesses, c.template.isComplete
}

// ReadsTargets reports whether the update has an AccessRead in an attribute that it changes.
func (u *Update) ReadsTargets() bool {
	accesses, _ := u.ListAccesses()
	return slices.ContainsFunc(accesses, func(access Access) bool {
		return access.Kind == AccessRead && slices.Contains(u.AttributeNames(), access.Names[0])
	})
}

// FindBounds returns an interval around counter, the fixed-point value at the path of one of the condition's
// accesses, in which that comparison keeps its result. ok is false unless its constants are fixed-point numbers.
func (c *Condition) FindBounds(access *Access, counter int64) (low, high int64, ok bool) {
	low, high = -item.MaxFixedPoint, item.MaxFixedPoint
	for _, operand := range access.comparison.operands[1:] {
		switch bound, isFixedPoint := c.values[operand.slot].ToFixedPoint(); {
		case !isFixedPoint:
			return 0, 0, false
		case bound < counter:
			low = max(low, bound+1)
		case bound > counter:
			high = min(high, bound-1)
		default:
			low, high = counter, counter
		}
	}
	return low, high, true
}
