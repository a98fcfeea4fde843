package expr

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/item"
)

// The canonical form is self-delimiting input for a request fingerprint. It does
// not depend on placeholder names, spacing, keyword case, the order of update
// actions or the spelling of values. Fingerprints are stored, so a change to this
// form makes a retry across an upgrade look like a different request.
// Stored format: so are the spellings in operatorNames.
const (
	tagAbsent        = 0
	tagExpression    = 1
	tagValue         = 2
	tagRepeatedValue = 3
)

// A value of at least minRepeatedSize bytes is written once, however often it is
// used, so that the canonical form is never much larger than the request.
const minRepeatedSize = 128

// AppendCanonical appends bytes that identify the condition's meaning to dst.
func (c *Condition) AppendCanonical(dst []byte) []byte {
	if c == nil {
		return append(dst, tagAbsent)
	}
	return c.template.appendCanonical(dst, c.values)
}

// AppendCanonical appends bytes that identify the update's meaning to dst.
func (u *Update) AppendCanonical(dst []byte) []byte {
	if u == nil {
		return append(dst, tagAbsent)
	}
	return u.template.appendCanonical(dst, u.values)
}

func (t *template) appendCanonical(dst []byte, values []item.Value) []byte {
	dst = append(append(dst, tagExpression), t.digest[:]...)
	// Both map a large value to its number among the distinct ones. The first
	// saves hashing a placeholder's value at each of its uses.
	var numbersByAddress map[item.Address]int
	var numbersByValue map[item.Value]int
	for _, slot := range t.canonicalSlots {
		value := values[slot]
		if value.EncodedSize() >= minRepeatedSize {
			if numbersByValue == nil {
				numbersByAddress, numbersByValue = map[item.Address]int{}, map[item.Value]int{}
			}
			number, isRepeated := numbersByAddress[value.GetAddress()]
			if !isRepeated {
				number, isRepeated = numbersByValue[value]
			}
			if !isRepeated {
				number = len(numbersByValue)
				numbersByValue[value] = number
			}
			numbersByAddress[value.GetAddress()] = number
			if isRepeated {
				dst = binary.AppendUvarint(append(dst, tagRepeatedValue), uint64(number))
				continue
			}
		}
		dst = item.AppendValue(append(dst, tagValue), value)
	}
	return dst
}

func digestTrees(roots []*node) [sha256.Size]byte {
	hash := sha256.New()
	var encoded []byte
	for _, root := range roots {
		root.visitNodes(func(n *node) {
			encoded = item.AppendName(encoded[:0], n.operator.String())
			encoded = binary.AppendUvarint(encoded, uint64(len(n.operands)))
			steps := n.path
			if n.reference != nil {
				encoded, steps = binary.AppendUvarint(encoded, uint64(n.reference.ActionIndex)), n.reference.path
			}
			encoded = binary.AppendUvarint(encoded, uint64(len(steps)))
			for _, step := range steps {
				encoded = binary.AppendUvarint(item.AppendName(encoded, step.name), uint64(step.index))
			}
			hash.Write(encoded)
		})
	}
	return [sha256.Size]byte(hash.Sum(nil))
}
