package expr

import "github.com/beacon-ledger/lamina/internal/item"

const (
	// MaxPageFilterSteps ends a page whose filter has taken about 0.1 s.
	MaxPageFilterSteps = 8 << 20
	// scannedBytesPerStep take about as long to search as one operator takes to evaluate.
	scannedBytesPerStep = 8
	// maxScannedConstantBytes bounds the work of one evaluation that no item's size bounds. A hot
	// item's conditions are evaluated in turn, so a slow one would delay every write to it.
	maxScannedConstantBytes = 2 << 20
)

func (t *template) countScannedBytes(values []item.Value) (byteCount int) {
	for _, slot := range t.scannedSlots {
		byteCount += values[slot].Size()
	}
	return byteCount
}

// newFilter has no limit on scanned constants: a filter delays no write, and its steps end its page.
func newFilter(parsed *template, values []item.Value) *Condition {
	return &Condition{parsed, values, parsed.stepCount + parsed.countScannedBytes(values)/scannedBytesPerStep}
}

// newCondition returns the condition of a write.
func newCondition(parsed *template, values []item.Value) (*Condition, error) {
	if parsed.countScannedBytes(values) > maxScannedConstantBytes {
		return nil, item.ValidationErrorf("The values that a condition searches, measures or compares with other values, "+
			"counted at each use, exceed %d bytes", maxScannedConstantBytes)
	}
	return newFilter(parsed, values), nil
}

// addScannedOperands records the first operand of n if evaluating n may read all of it.
func (t *template) addScannedOperands(n *node) {
	if len(n.operands) == 0 {
		return
	}
	switch first := n.operands[0]; {
	case first.operator == opPath && n.operator == opContains:
		t.searchedPaths = append(t.searchedPaths, first.path)
	case first.operator != opValue:
	case n.operator == opContains || n.operator == opSize:
		t.scannedSlots = append(t.scannedSlots, first.slot)
	default:
		for _, other := range n.operands[1:] {
			if other.operator == opValue { // A comparison reads no more than either side has.
				t.scannedSlots = append(t.scannedSlots, other.slot)
			}
		}
	}
}

// CountSteps returns the work of one evaluation that does not depend on the item: its operators,
// operands and path steps, and the constants that it scans. An evaluation's time is linear
// in the sum of that, CountSearchSteps and the item's size.
func (c *Condition) CountSteps() int {
	if c == nil {
		return 0
	}
	return c.stepCount
}

// CountSearchSteps returns the most work that contains() can do on the strings and binaries of it.
func (c *Condition) CountSearchSteps(it item.Item) int {
	if c == nil {
		return 0
	}
	var lookup item.Lookup
	byteCount := 0
	for _, searched := range c.template.searchedPaths {
		if container := searched.getValue(it, &lookup); isByteSequence(container.Type()) {
			byteCount += len(container.Text())
		}
	}
	return byteCount / scannedBytesPerStep
}
