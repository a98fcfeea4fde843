package writebuffer

import (
	"encoding/binary"
	"math"
	"sync"
)

const (
	// A node's arrays have one unused element, which lets a binary search take a fixed count of steps.
	nodeCapacity = 31
	nodesPerSlab = 64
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
	_              [16]byte // Each array starts a cache line.

	// Slot i is the keyPrefix {highs[i], lows[i]} of the entry at offsets[i]. In a leaf that is the newest entry of
	// its key. The arrays are separate because most searches need only highs, whose unused elements are MaxUint64.
	highs, lows [nodeCapacity + 1]uint64
	offsets     [nodeCapacity + 1]int
	// In an inner node, slot i has the first key of children[i+1].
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
	added := b.getNode(b.lastNodeID)
	added.truncateSlots(0)
	return b.lastNodeID, added
}

func (b *Buffer) findChild(n *node, prefix keyPrefix, key []byte) (index int, child *node) {
	s := b.searchNode(n, prefix, key)
	return s.getChildIndex(), b.getNode(n.children[s.getChildIndex()])
}

// lockLeaf returns the leaf of key with its read lock held. The tree must have a root.
func (b *Buffer) lockLeaf(prefix keyPrefix, key []byte) (nodeID, *node) {
	id, n := rootID, b.getNode(rootID)
	n.mu.RLock()
	for n.isInner {
		index, child := b.findChild(n, prefix, key)
		child.prefetchHighs()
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
		child.isInner, child.children = n.isInner, n.children
		child.copySlots(n, 0)
		n.mu.Lock()
		n.isInner, n.children[0] = true, id
		n.truncateSlots(0)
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
	upper.isInner = lower.isInner
	if !lower.isInner {
		upper.copySlots(lower, middle)
		upper.previous, upper.next, lower.next = parent.children[index], lower.next, upperID
		if upper.next != 0 {
			next := b.getNode(upper.next)
			next.mu.Lock()
			next.previous = upperID
			next.mu.Unlock()
		}
	} else {
		upper.copySlots(lower, middle+1)
		copy(upper.children[:], lower.children[middle+1:])
	}
	copy(parent.children[index+2:], parent.children[index+1:])
	parent.children[index+1] = upperID
	parent.insertSlot(index, keyPrefix{lower.highs[middle], lower.lows[middle]}, lower.offsets[middle])
	lower.truncateSlots(middle)
}

func (n *node) insertSlot(index int, prefix keyPrefix, offset int) {
	for i := n.slotCount; i > index; i-- {
		n.highs[i], n.lows[i], n.offsets[i] = n.highs[i-1], n.lows[i-1], n.offsets[i-1]
	}
	n.highs[index], n.lows[index], n.offsets[index] = prefix.high, prefix.low, offset
	n.slotCount++
}

// copySlots fills an empty node with the slots of source from firstIndex on.
func (n *node) copySlots(source *node, firstIndex int) {
	n.slotCount = source.slotCount - firstIndex
	copy(n.highs[:], source.highs[firstIndex:])
	copy(n.lows[:], source.lows[firstIndex:])
	copy(n.offsets[:], source.offsets[firstIndex:])
}

func (n *node) truncateSlots(slotCount int) {
	n.slotCount = slotCount
	for i := slotCount; i < len(n.highs); i++ {
		n.highs[i] = math.MaxUint64
	}
}
