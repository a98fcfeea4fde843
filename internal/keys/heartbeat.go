package keys

// Heartbeat returns the key under which the API node at address announces
// itself. With an empty address it is the prefix of all such keys.
func Heartbeat(address string) []byte { return append([]byte{classHeartbeat}, address...) }
