package keys

// catalogGroupID is the second byte of a catalog key.
const catalogGroupID = 'G'

// GroupID returns the key of the id that the API nodes of an external store state to each other.
func GroupID() []byte { return []byte{classCatalog, catalogGroupID} }
