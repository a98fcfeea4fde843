package keys

import "encoding/binary"

// classExpiry is the first byte of every entry of a time-to-live index.
const classExpiry = 0x04

// expiryHeaderSize is the length of an expiry entry's key before the item key.
const expiryHeaderSize = 1 + 4 + 1 + 8

// ExpiryPrefix returns the prefix of all entries of a time-to-live index.
func ExpiryPrefix(indexID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{classExpiry}, indexID)
}

// ExpiryEntry returns the key that schedules the item at itemKey for deletion
// at epochSeconds, which must not be negative.
func ExpiryEntry(indexID uint32, bucket uint8, epochSeconds int64, itemKey []byte) []byte {
	key := append(make([]byte, 0, expiryHeaderSize+len(itemKey)), classExpiry)
	key = append(binary.BigEndian.AppendUint32(key, indexID), bucket)
	return append(binary.BigEndian.AppendUint64(key, uint64(epochSeconds)), itemKey...)
}

// GetExpiryItemKey returns the item key inside a key made by ExpiryEntry.
func GetExpiryItemKey(entryKey []byte) []byte {
	return entryKey[min(expiryHeaderSize, len(entryKey)):]
}
