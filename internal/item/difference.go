package item

import (
	"encoding/binary"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
)

// A difference is a list of edits in name order, ended by a zero byte. An edit
// is uvarint(skipCount<<2 | operation): copy skipCount attributes of the base,
// then apply the operation. Attributes of the base are named by position only.
// Stored format: the operations are in stream records.
const (
	editEnd     = 0 // Copy the rest of the base.
	editReplace = 1 // Followed by the new value of the base's next attribute.
	editRemove  = 2 // Drop the base's next attribute.
	editInsert  = 3 // Followed by a name and a value.
)

// AppendDifference appends the self-delimiting edits that turn base into target.
// A stream record passes the new image as base and the old image as target.
func AppendDifference(dst []byte, base, target Item) []byte {
	var skipCount uint64
	for len(base) > 0 || len(target) > 0 {
		switch {
		case len(base) > 0 && len(target) > 0 && base[0].Name == target[0].Name:
			baseValue, targetValue := base[0].Value, target[0].Value
			base, target = base[1:], target[1:]
			if baseValue == targetValue {
				skipCount++
				continue
			}
			dst = AppendValue(binary.AppendUvarint(dst, skipCount<<2|editReplace), targetValue)
		case len(target) == 0 || (len(base) > 0 && base[0].Name < target[0].Name):
			dst = binary.AppendUvarint(dst, skipCount<<2|editRemove)
			base = base[1:]
		default:
			dst = appendAttributes(binary.AppendUvarint(dst, skipCount<<2|editInsert), target[:1])
			target = target[1:]
		}
		skipCount = 0
	}
	return append(dst, editEnd)
}

// ApplyDifference applies the difference at the start of data to base, and
// returns the target and the bytes after the difference. The target refers to
// base and data. arena may be nil.
func ApplyDifference(arena *Arena, base Item, data []byte) (target Item, rest []byte, err error) {
	input := reader{rest: viewString(data)}
	target = arena.allocateItem(len(base))
	for edit := input.readUvarint(); edit != editEnd; edit = input.readUvarint() {
		skipCount, operation := edit>>2, edit&3
		if skipCount > uint64(len(base)) {
			return nil, nil, corruption.ErrCorrupt
		}
		target, base = append(target, base[:skipCount]...), base[skipCount:]
		var name string
		switch {
		case operation == editInsert:
			name = input.readName()
			if (len(target) > 0 && name <= target[len(target)-1].Name) || (len(base) > 0 && name >= base[0].Name) {
				return nil, nil, corruption.ErrCorrupt
			}
		case operation == editEnd || len(base) == 0:
			return nil, nil, corruption.ErrCorrupt
		default:
			name, base = base[0].Name, base[1:]
		}
		if operation != editRemove {
			value := input.readValue()
			if !value.isCanonical(MaxDepth) {
				return nil, nil, corruption.ErrCorrupt
			}
			target = append(target, Attribute{name, value})
		}
	}
	if input.failed {
		return nil, nil, corruption.ErrCorrupt
	}
	return append(target, base...), data[len(data)-len(input.rest):], nil
}
