package keys

// classImport holds the record and the jobs of each ImportTable call.
const classImport = 0x07

// The second byte of a classImport key.
const (
	importRecord = 'r'
	importJob    = 'j'
)

// ImportRecord returns the key of an import's record, or the prefix of all with an empty id.
func ImportRecord(id string) []byte { return append([]byte{classImport, importRecord}, id...) }

// ImportJobPrefix returns the prefix of an import's jobs, or of all with an empty id.
// Ids have one length.
func ImportJobPrefix(id string) []byte { return append([]byte{classImport, importJob}, id...) }
