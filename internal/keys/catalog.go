package keys

import "encoding/binary"

// classCatalog is the first byte of every catalog key.
const classCatalog = 0x01

// The second byte of a catalog key.
const (
	catalogLastID        = 'i'
	catalogIDIncarnation = 'n'
	catalogTable         = 't'
	catalogTags          = 'g'
	catalogStatistics    = 'c'
	catalogStream        = 's'
	catalogShard         = 'h'
	catalogClockReset    = 'k'
)

// ClockResetPrefix returns the prefix of the copies of the store's clock resets.
func ClockResetPrefix() []byte { return []byte{classCatalog, catalogClockReset} }

// ClockReset returns the key of the clock reset at version.
func ClockReset(version uint64) []byte {
	return binary.BigEndian.AppendUint64(ClockResetPrefix(), version)
}

// LastID returns the key of the counter for table, index and stream ids.
func LastID() []byte {
	return []byte{classCatalog, catalogLastID}
}

// IDIncarnation returns the key of the number of the incarnation in which LastID was last written.
func IDIncarnation() []byte { return []byte{classCatalog, catalogIDIncarnation} }

// TableDescriptor returns the key of a table's descriptor. With an empty
// tableName it is the prefix of all descriptors, which sort by name.
func TableDescriptor(tableName string) []byte {
	return append([]byte{classCatalog, catalogTable}, tableName...)
}

// SchemaConflict returns the conflict key of a table's schema. It holds no data.
func SchemaConflict(tableID uint32) []byte { return appendPrefix(nil, classSchemaConflict, tableID) }

// TableTags returns the key of a table's tags.
func TableTags(tableID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{classCatalog, catalogTags}, tableID)
}

// TableStatistics returns the key of a table's item counts and sizes.
func TableStatistics(tableID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{classCatalog, catalogStatistics}, tableID)
}

// StreamDescriptorPrefix returns the prefix of the stream descriptors of
// tableName, or of all tables if tableName is empty.
func StreamDescriptorPrefix(tableName string) []byte {
	prefix := []byte{classCatalog, catalogStream}
	if tableName == "" {
		return prefix
	}
	return append(append(prefix, tableName...), 0)
}

// StreamDescriptor returns the key of a stream's descriptor. The label is
// inverted, so that a table's newest stream sorts first.
func StreamDescriptor(tableName, label string) []byte {
	key := StreamDescriptorPrefix(tableName)
	for i := range len(label) {
		key = append(key, ^label[i])
	}
	return key
}
