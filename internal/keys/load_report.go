package keys

import "encoding/binary"

// LoadReportPrefix returns the prefix of the API nodes' reports for admission control.
func LoadReportPrefix() []byte { return []byte{classMaintenance, 'L'} }

// LoadReport returns the key of the report of the API process with a random id.
func LoadReport(processID uint64) []byte {
	return binary.BigEndian.AppendUint64(LoadReportPrefix(), processID)
}
