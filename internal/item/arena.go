package item

// Arena holds the attributes of many decoded items in one reusable allocation.
// The zero Arena is ready to use, and a nil Arena allocates each item separately.
type Arena struct{ attributes Item }

// Reset invalidates the items that were decoded into a.
func (a *Arena) Reset() {
	clear(a.attributes)
	a.attributes = a.attributes[:0]
}

// allocateItem returns an empty, non-nil item with the given capacity.
func (a *Arena) allocateItem(capacity int) Item {
	if a == nil {
		return make(Item, 0, capacity)
	}
	if cap(a.attributes)-len(a.attributes) <= capacity {
		a.attributes = make(Item, 0, 2*max(capacity, cap(a.attributes)))
	}
	start := len(a.attributes)
	a.attributes = a.attributes[:start+capacity]
	return a.attributes[start : start : start+capacity]
}
