package expr

import (
	"slices"

	"github.com/beacon-ledger/lamina/internal/item"
)

// Projection is a compiled projection.
type Projection struct{ template *template }

// Apply returns the projected parts of it, which is empty but not nil if no path
// matches. A nil Projection, or a nil item, returns it unchanged.
func (p *Projection) Apply(it item.Item) item.Item {
	if p == nil || it == nil {
		return it
	}
	return p.template.targets.projectAttributes(it)
}

// AttributeNames returns the sorted top-level names that the projection reads.
// The caller must not modify them.
func (p *Projection) AttributeNames() []string {
	if p == nil {
		return nil
	}
	return p.template.attributeNames
}

func (t *pathTree) projectAttributes(attributes item.Item) item.Item {
	projected := make(item.Item, 0, min(len(t.children), len(attributes)))
	children := t.children
	if len(children) > len(attributes) {
		children = t.selectChildren(attributes)
	}
	for _, child := range children {
		value, _ := attributes.Get(child.name)
		value = child.projectValue(value)
		if !value.IsMissing() {
			projected = append(projected, item.Attribute{Name: child.name, Value: value})
		}
	}
	return projected
}

// selectChildren returns the children that name one of attributes, in a time that
// hardly depends on the number of children.
func (t *pathTree) selectChildren(attributes item.Item) (selected []*pathTree) {
	for _, attribute := range attributes {
		if index, found := t.findChild(step{name: attribute.Name}); found {
			selected = append(selected, t.children[index])
		}
	}
	return selected
}

func (t *pathTree) projectElements(elements []item.Value) (projected []item.Value) {
	for _, child := range t.children {
		if child.index >= len(elements) {
			break
		}
		if value := child.projectValue(elements[child.index]); !value.IsMissing() {
			projected = append(projected, value)
		}
	}
	return projected
}

// projectValue returns the zero Value if no path under t matches.
func (t *pathTree) projectValue(value item.Value) item.Value {
	switch {
	case t.leaf != nil:
		return value
	case value.Type() != t.getContainerType():
	case value.Type() == item.TypeList:
		if elements := t.projectElements(slices.Collect(value.Elements())); len(elements) > 0 {
			return item.List(elements...)
		}
	default:
		if entries := t.projectAttributes(slices.Collect(value.Entries())); len(entries) > 0 {
			return item.Map(entries)
		}
	}
	return item.Value{}
}
