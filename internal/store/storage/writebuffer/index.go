package writebuffer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sync"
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

const rootID nodeID = 1

// node is part of a B+ tree from which nothing is removed. A split moves keys only
// to a new next node, so the lower bound of a node never changes.
type node struct {
	// mu is taken after the parent's. A reader holds at most one leaf's.
	mu        sync.RWMutex
	slotCount int
	isInner   bool
	// previous and next link the leaves.
	previous, next nodeID
	slots          [nodeCapacity]slot
	// In an inner node, slots[i] has the first key of children[i+1].
	children [nodeCapacity + 1]nodeID
}

func (b *Buffer) getNode(id nodeID) *node {
	return &b.slabs.getBlock(int(id / nodesPerSlab))[id%nodesPerSlab]
}

func (b *Buffer) addNode() (nodeID, *node) {
	b.lastNodeID++
	if int(b.lastNodeID) >= len(b.slabs.blocks)*nodesPerSlab {
		b.slabs.addBlock(nodesPerSlab)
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

// lockLeaf returns the leaf of key with its read lock held. The tree must have a root.
func (b *Buffer) lockLeaf(prefix keyPrefix, key []byte) (nodeID, *node) {
	id, n := rootID, b.getNode(rootID)
	n.mu.RLock()
	for n.isInner {
		index, child := b.findChild(n, prefix, key)
		child.mu.RLock()
		id = n.children[index]
		n.mu.RUnlock()
		n = child
	}
	return id, n
}

// findLeafWithSpace returns the leaf of key, after splitting the full nodes on its path.
func (b *Buffer) findLeafWithSpace(prefix keyPrefix, key []byte) *node {
	n := b.getNode(rootID)
	if n.slotCount == nodeCapacity {
		id, child := b.addNode()
		child.isInner, child.slotCount, child.slots, child.children = n.isInner, n.slotCount, n.slots, n.children
		n.mu.Lock()
		n.isInner, n.slotCount, n.children[0] = true, 0, id
		n.mu.Unlock()
		b.height++
	}
	for range b.height {
		index, child := b.findChild(n, prefix, key)
		if child.slotCount == nodeCapacity {
			b.splitChild(n, index)
			_, child = b.findChild(n, prefix, key)
		}
		n = child
	}
	return n
}

func (b *Buffer) splitChild(parent *node, index int) {
	const middle = nodeCapacity / 2
	lower := b.getNode(parent.children[index])
	upperID, upper := b.addNode()
	parent.mu.Lock()
	defer parent.mu.Unlock()
	lower.mu.Lock()
	defer lower.mu.Unlock()
	lower.slotCount, upper.isInner = middle, lower.isInner
	if !lower.isInner {
		upper.slotCount = copy(upper.slots[:], lower.slots[middle:])
		upper.previous, upper.next, lower.next = parent.children[index], lower.next, upperID
		if upper.next != 0 {
			next := b.getNode(upper.next)
			next.mu.Lock()
			next.previous = upperID
			next.mu.Unlock()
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
