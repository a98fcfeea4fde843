package kv

// The keys whose first byte is AppendClass form append sequences, each named by its
// first AppendPrefixSize bytes. The caller promises that a sequence mostly grows at
// its end and is cleared from its start, so a Store may keep its rows out of
// compaction. This changes speed, never results: every mutation is allowed there.
const (
	AppendClass      = 0x03
	AppendPrefixSize = 7
)
