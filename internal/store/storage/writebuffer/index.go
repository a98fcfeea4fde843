package writebuffer

import (
	"bytes"
	"cmp"
	"encoding/binary"
)

const (
	nodeCapacity = 32
	nodesPerSlab = 64
	// slotsPerLine slots fit in a CPU cache line.
	slotsPerLine = 2
)

// keyPrefix is the first 16 bytes of a key, padded with zeros.
type keyPrefix struct{ high, low uint64 }

func newKeyPrefix(key []byte) keyPrefix {
	var padded [16]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

// slot refers to an entry. In a leaf it is the newest entry of its key.
type slot struct {
	keyPrefix
	offset int
}

// nodeID is 0 for no node.
type nodeID uint32

// node is part of a B+ tree from which nothing is removed.
type node struct {
	slotCount int
	// previous and next link the leaves.
	previous, next nodeID
	slots          [nodeCapacity]slot
	// In an inner node, slots[i] has the first key of children[i+1].
	children [nodeCapacity + 1]nodeID
}

// position is that of a slot in a leaf.
type position struct {
	leaf  *node // nil outside the tree
	index int
}

func (b *Buffer) getNode(id nodeID) *node { return &b.slabs[id/nodesPerSlab][id%nodesPerSlab] }

func (b *Buffer) addNode() (nodeID, *node) {
	if b.lastNodeID++; int(b.lastNodeID) >= len(b.slabs)*nodesPerSlab {
		b.slabs = append(b.slabs, make([]node, nodesPerSlab))
	}
	return b.lastNodeID, b.getNode(b.lastNodeID)
}

// searchNode returns the index of the first slot of n at or above key.
func (b *Buffer) searchNode(n *node, prefix keyPrefix, key []byte) (index int, isFound bool) {
	// A linear search lets the CPU fetch the node's cache lines in parallel.
	slots := n.slots[:n.slotCount]
	for index < len(slots) && slots[index].high < prefix.high {
		index++
	}
	end := index
	for end < len(slots) && slots[end].high == prefix.high && slots[end].low <= prefix.low {
		end++
	}
	// Keys with a long common prefix mostly arrive in order, so the last is compared first.
	for middle := end - 1; index < end; middle = (index + end) / 2 {
		order := cmp.Compare(slots[middle].low, prefix.low)
		if order == 0 {
			order = bytes.Compare(b.getEntry(slots[middle].offset).getKey(), key)
		}
		switch {
		case order < 0:
			index = middle + 1
		case order > 0:
			end = middle
		default:
			return middle, true
		}
	}
	return index, false
}

func (b *Buffer) findChild(n *node, prefix keyPrefix, key []byte) (index int, child *node) {
	index, isFound := b.searchNode(n, prefix, key)
	if isFound {
		index++
	}
	return index, b.getNode(n.children[index])
}

// searchKey returns the position at which key is or would be inserted. The tree must have a root.
func (b *Buffer) searchKey(key []byte) (at position, isFound bool) {
	n, prefix := b.getNode(b.root), newKeyPrefix(key)
	for range b.height {
		_, n = b.findChild(n, prefix, key)
	}
	index, isFound := b.searchNode(n, prefix, key)
	return position{n, index}, isFound
}

// movePosition adds a step of -1, 0 or 1 to at, and continues in the adjacent leaf if needed.
func (b *Buffer) movePosition(at position, step int) position {
	switch at.index += step; {
	case at.index >= 0 && at.index < at.leaf.slotCount:
		return at
	case at.index < 0 && at.leaf.previous != 0:
		previous := b.getNode(at.leaf.previous)
		return position{previous, previous.slotCount - 1}
	case at.index >= 0 && at.leaf.next != 0:
		return position{b.getNode(at.leaf.next), 0}
	default:
		return position{}
	}
}

// findLeafWithSpace returns the leaf of key, after splitting the full nodes on its path.
func (b *Buffer) findLeafWithSpace(prefix keyPrefix, key []byte) *node {
	if b.getNode(b.root).slotCount == nodeCapacity {
		id, root := b.addNode()
		root.children[0], b.root = b.root, id
		b.height++
	}
	n := b.getNode(b.root)
	for level := b.height; level > 0; level-- {
		index, child := b.findChild(n, prefix, key)
		if child.slotCount == nodeCapacity {
			b.splitChild(n, index, level == 1)
			_, child = b.findChild(n, prefix, key)
		}
		n = child
	}
	return n
}

func (b *Buffer) splitChild(parent *node, index int, isLeaf bool) {
	const middle = nodeCapacity / 2
	lower := b.getNode(parent.children[index])
	upperID, upper := b.addNode()
	b.moveCount++
	if lower.slotCount = middle; isLeaf {
		upper.slotCount = copy(upper.slots[:], lower.slots[middle:])
		upper.previous, upper.next, lower.next = parent.children[index], lower.next, upperID
		if upper.next != 0 {
			b.getNode(upper.next).previous = upperID
		}
	} else {
		upper.slotCount = copy(upper.slots[:], lower.slots[middle+1:])
		copy(upper.children[:], lower.children[middle+1:])
	}
	copy(parent.children[index+2:], parent.children[index+1:])
	parent.children[index+1] = upperID
	parent.insertSlot(index, lower.slots[middle])
}

func (n *node) insertSlot(index int, added slot) {
	copy(n.slots[index+1:], n.slots[index:n.slotCount])
	n.slots[index] = added
	n.slotCount++
}
