package token

import (
	"strconv"
	"strings"
)

// FormatBatchName returns the name by which a user looks up a statement of the batch callName.
func FormatBatchName(callName string, batchIndex uint8) string {
	if callName == "" || batchIndex == 0 {
		return callName
	}
	return callName + "#" + strconv.Itoa(int(batchIndex))
}

// ParseBatchName returns the identity of the statement after the first that name would stand for.
func ParseBatchName(name string) (identity Identity, ok bool) {
	separator := strings.LastIndexByte(name, '#')
	batchIndex, err := strconv.ParseUint(name[separator+1:], 10, 8)
	if separator <= 0 || err != nil || batchIndex == 0 {
		return identity, false
	}
	return Identity{IdempotencyKey: name[:separator], IsInBatch: true, BatchIndex: uint8(batchIndex)}, true
}
