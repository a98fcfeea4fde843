package protocol

import (
	"strconv"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/write"
)

// MaxResponseBytes bounds the items in a response body. Pages and batches end
// well below it; a cancelled transaction can reach it with 100 full-size items.
const MaxResponseBytes = write.MaxResultJSONSize

const omittedItemSuffix = ". The item is omitted, because the response has reached its size limit"

// fitsInResponse reports whether value can follow dst, with room left for the codes and
// messages of a whole transaction.
func fitsInResponse(dst []byte, value item.Item) bool {
	const maxReasonsBytes = 1 << 20
	return len(value) == 0 || len(dst)+value.MeasureJSON() <= MaxResponseBytes-maxReasonsBytes
}

// appendReason appends why one action or statement failed.
func appendReason(dst []byte, reason table.CancellationReason) []byte {
	if !fitsInResponse(dst, reason.Item) {
		reason.Item = nil
		reason.Message += omittedItemSuffix
	}
	dst = appendStringMember(append(dst, '{'), "Code", string(reason.Code))
	if reason.Message != "" {
		dst = appendStringMember(dst, "Message", reason.Message)
	}
	return append(appendItemMember(dst, "Item", reason.Item), '}')
}

// growForItems makes room for items whose JSON has jsonSize bytes, and for the
// usual members around them, so that a large response is allocated once. dst is empty.
func growForItems(dst []byte, jsonSize int) []byte {
	return GrowBuffer(dst, jsonSize+jsonSize/64+256)
}

// appendSeparator appends a comma unless dst ends with the start of an object or array.
func appendSeparator(dst []byte) []byte {
	if last := dst[len(dst)-1]; last == '{' || last == '[' {
		return dst
	}
	return append(dst, ',')
}

// appendMemberName starts an object member. The name must need no escaping,
// which holds for validated table names, table ARNs, index names and placeholders.
func appendMemberName(dst []byte, name string) []byte {
	return append(append(append(appendSeparator(dst), '"'), name...), '"', ':')
}

func appendStringMember(dst []byte, name, value string) []byte {
	return item.AppendJSONString(appendMemberName(dst, name), value)
}

func appendIntegerMember(dst []byte, name string, value int64) []byte {
	return strconv.AppendInt(appendMemberName(dst, name), value, 10)
}

// appendItemMember omits the member if value has no attributes.
func appendItemMember(dst []byte, name string, value item.Item) []byte {
	if len(value) == 0 {
		return dst
	}
	return item.AppendJSON(appendMemberName(dst, name), value)
}

func appendItemsMember(dst []byte, name string, items []item.Item) []byte {
	dst = append(appendMemberName(dst, name), '[')
	for _, element := range items {
		dst = item.AppendJSON(appendSeparator(dst), element)
	}
	return append(dst, ']')
}

// appendGroups appends an object that maps each group name to an array of its
// elements. The elements of one group must be adjacent.
func appendGroups[T any](dst []byte, elements []T, getGroupName func(T) string, appendElement func([]byte, T) []byte) []byte {
	dst = append(dst, '{')
	for len(elements) > 0 {
		name := getGroupName(elements[0])
		dst = append(appendMemberName(dst, name), '[')
		for ; len(elements) > 0 && getGroupName(elements[0]) == name; elements = elements[1:] {
			dst = appendElement(appendSeparator(dst), elements[0])
		}
		dst = append(dst, ']')
	}
	return append(dst, '}')
}
