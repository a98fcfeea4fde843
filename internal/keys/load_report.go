package keys

import "encoding/binary"

// LoadReportPrefix returns the prefix of the API nodes' reports for admission control.
func LoadReportPrefix() []byte { return []byte{classMaintenance, 'L'} }

// LoadReport returns the key of the report of the API process with a random id.
func LoadReport(processID uint64) []byte {
	return binary.BigEndian.AppendUint64(LoadReportPrefix(), processID)
}

// AbsentProbeKey returns a key that is never stored. It is among the tokens, whose ranges
// are spread over the storage nodes, so reads of such keys sample all of those nodes.
func AbsentProbeKey(random uint8) []byte { return []byte{classToken, random} }
