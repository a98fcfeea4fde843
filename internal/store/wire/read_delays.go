package wire

import "time"

// ReadDelays are the waits of a read message at a storage node. They follow the last
// ReadResult of a response, unless they are 0. An event loop reports the current wait of the node's workers.
type ReadDelays struct {
	// VersionWait is for the node to apply the version, and ExecutionWait for a free thread.
	VersionWait, ExecutionWait time.Duration
}

// Append adds d to a response that has all its results, unless d is zero.
func (d ReadDelays) Append(response []byte) []byte {
	if d == (ReadDelays{}) {
		return response
	}
	return appendUint(appendUint(response, uint64(d.VersionWait)), uint64(d.ExecutionWait))
}

// DecodeReadDelays decodes what follows the last result of a response. The delays are hints, and 0 if absent.
func DecodeReadDelays(input []byte) ReadDelays {
	d := decoder{input: input}
	return ReadDelays{time.Duration(d.readUint()), time.Duration(d.readUint())}
}
