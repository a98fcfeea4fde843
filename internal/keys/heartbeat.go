package keys

import "encoding/binary"

// Heartbeat returns the key under which the API node at address announces
// itself. With an empty address it is the prefix of all such keys.
func Heartbeat(address string) []byte { return append([]byte{classHeartbeat}, address...) }

// LoadSummary returns the key of the summary of all heartbeats. It is also the prefix of AnonymousHeartbeat.
func LoadSummary() []byte { return []byte{classMaintenance, 'L'} }

// AnonymousHeartbeat is Heartbeat for a process with no address and a random id.
func AnonymousHeartbeat(processID uint64) []byte {
	return binary.BigEndian.AppendUint64(LoadSummary(), processID)
}
