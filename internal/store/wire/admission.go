package wire

import "math/bits"

// Admission is the write budget that clients enforce, with the nodes that they avoid. Its zero value admits everything.
type Admission struct {
	// ShedPercent is the share of kv.PriorityDefault commits to refuse.
	ShedPercent uint8 `json:"shed_percent"`
	// ShedsBackground refuses every kv.PriorityBackground commit, and every bulk commit.
	ShedsBackground bool `json:"sheds_background"`

	// A range lags if MinLaggingReplicas of its replicas are in LaggingNodes. Of the commits that
	// write to such a range, RangeShedPercent are refused, and all background and bulk commits.
	LaggingNodes       NodeSet `json:"-"`
	MinLaggingReplicas uint8   `json:"-"`
	RangeShedPercent   uint8   `json:"range_shed_percent,omitempty"`

	// SlowNodes get reads and batches only if the other nodes cannot take them.
	SlowNodes NodeSet `json:"-"`
}

// IsRangeLagging reports whether a restricts the commits that write to r.
func (a *Admission) IsRangeLagging(r *KeyRange) bool {
	var count uint8
	for _, id := range r.Replicas {
		if a.LaggingNodes.Contains(id) {
			count++
		}
	}
	return count >= max(a.MinLaggingReplicas, 1)
}

func appendAdmission(buffer []byte, a *Admission) []byte {
	buffer = appendBool(appendUint(buffer, a.ShedPercent), a.ShedsBackground)
	buffer = appendUint(appendUint(appendBytes(buffer, a.LaggingNodes), a.MinLaggingReplicas), a.RangeShedPercent)
	return appendBytes(buffer, a.SlowNodes)
}

func (d *decoder) readAdmission() Admission {
	return Admission{
		uint8(d.readUint()), d.readBool(),
		NodeSet(d.readBytes()), uint8(d.readUint()), uint8(d.readUint()), NodeSet(d.readBytes()),
	}
}

// NodeSet is an immutable, comparable Bitmap of node ids. The empty set is "".
type NodeSet string

// With returns the union of s and id.
func (s NodeSet) With(id NodeID) NodeSet {
	bitmap := Bitmap(s)
	bitmap.Add(int(id))
	return NodeSet(bitmap)
}

// Contains reports whether id is in s.
func (s NodeSet) Contains(id NodeID) bool { return Bitmap(s).Contains(int(id)) }

// Count returns the size of s.
func (s NodeSet) Count() (count int) {
	for i := range len(s) {
		count += bits.OnesCount8(s[i])
	}
	return count
}
