package keys

// catalogFormat is the second byte of a catalog key.
const catalogFormat = 'f'

// DataFormat returns the key of the version that covers all of the table layer's rows.
func DataFormat() []byte { return []byte{classCatalog, catalogFormat} }
