package partiql

import (
	"strings"

	"github.com/beacon-ledger/lamina/internal/expr"
	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// bound is one end of an interval. A missing value means that there is none.
type bound struct {
	value  item.Value
	isOpen bool
}

// interval is a range of the values of one key attribute. The zero interval has them all.
type interval struct{ low, high bound }

// newInterval returns the values that satisfy term.
func newInterval(term expr.KeyTerm) interval {
	closed, open := bound{value: term.Value}, bound{value: term.Value, isOpen: true}
	switch term.Operator {
	case expr.Less:
		return interval{high: open}
	case expr.LessOrEqual:
		return interval{high: closed}
	case expr.Greater:
		return interval{low: open}
	case expr.GreaterOrEqual:
		return interval{low: closed}
	case expr.Between:
		return interval{closed, bound{value: term.Upper}}
	case expr.BeginsWith:
		return interval{closed, bound{value: findPrefixEnd(term.Value), isOpen: true}}
	}
	return interval{closed, closed}
}

// findPrefixEnd returns the least value above all that begin with prefix, if any.
func findPrefixEnd(prefix item.Value) item.Value {
	switch end := kv.PrefixEnd([]byte(prefix.Text())); {
	case strings.Count(prefix.Text(), "\xff") == len(prefix.Text()):
		return item.Value{}
	case prefix.Type() == item.TypeString:
		return item.String(string(end))
	default:
		return item.Binary(end)
	}
}

// compareBounds orders two low bounds, or with sign -1 two high bounds, so that the
// one that allows fewer values is the greater.
func compareBounds(a, b bound, sign int) int {
	order, _ := item.Compare(a.value, b.value)
	switch {
	case a == b:
		return 0
	case a.value.IsMissing():
		return -1
	case b.value.IsMissing():
		return 1
	case order != 0:
		return sign * order
	case a.isOpen:
		return 1
	}
	return -1
}

func (i interval) intersect(other interval) interval {
	if compareBounds(other.low, i.low, 1) > 0 {
		i.low = other.low
	}
	if compareBounds(other.high, i.high, -1) > 0 {
		i.high = other.high
	}
	return i
}

func (i interval) isEmpty() bool {
	order, isBounded := item.Compare(i.low.value, i.high.value)
	return isBounded && (order > 0 || (order == 0 && (i.low.isOpen || i.high.isOpen)))
}

func (i interval) isPoint() bool { return !i.low.value.IsMissing() && i.low == i.high }

// appendKeyTerm appends the key condition that covers the non-empty interval, if it
// needs one. isExact is false if the condition also allows an open bound's value.
func (i interval) appendKeyTerm(terms []expr.KeyTerm, name string) (_ []expr.KeyTerm, isExact bool) {
	term := expr.KeyTerm{Name: name, Value: i.low.value}
	switch hasLow, hasHigh := !i.low.value.IsMissing(), !i.high.value.IsMissing(); {
	case i.isPoint():
		term.Operator = expr.Equal
	case hasLow && hasHigh:
		term.Operator, term.Upper = expr.Between, i.high.value
		return append(terms, term), !i.low.isOpen && !i.high.isOpen
	case hasLow && i.low.isOpen:
		term.Operator = expr.Greater
	case hasLow:
		term.Operator = expr.GreaterOrEqual
	case hasHigh && i.high.isOpen:
		term.Operator, term.Value = expr.Less, i.high.value
	case hasHigh:
		term.Operator, term.Value = expr.LessOrEqual, i.high.value
	default:
		return terms, true
	}
	return append(terms, term), true
}
