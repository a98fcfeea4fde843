package client

import (
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/peerhealth"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// A shared message has the reads of many callers, which must not wait for each other's disk reads. So a node
// answers at once what it has in memory, and defers the other operations. Those return to it in cold messages,
// one of point reads and one of scans, while its disk works. Data that is in memory needs no further message.

// sendColdReads sends operations, which the caller owns, to node, which is that of target.
func (c *Client) sendColdReads(target *readTarget, node *wire.Node, operations []*readOperation) {
	var pointReads, scans []*readOperation
	for _, operation := range operations {
		if operation.IsScan {
			scans = append(scans, operation)
		} else {
			pointReads = append(pointReads, operation)
		}
	}
	c.sendColdMessages(target, node, pointReads, &c.reads.coldPointPeers)
	c.sendColdMessages(target, node, scans, &c.reads.coldScanPeers)
}

func (c *Client) sendColdMessages(target *readTarget, node *wire.Node, operations []*readOperation, peers *peerhealth.Tracker) {
	for part := range slices.Chunk(operations, maxOperationsPerMessage) {
		peers.SetMinHedgeDelay(c.reads.peers.GetHedgeDelay())
		c.sendTimedMessage(target, node, part, peers, c.reads.isOverloadedForScans(node.ID, time.Now()))
	}
}

// hasSuspectDisk reports whether node is slow to answer cold messages.
func (q *readQueue) hasSuspectDisk(node *wire.Node, now time.Time) bool {
	return q.coldPointPeers.IsSuspect(node.Address, now) || q.coldScanPeers.IsSuspect(node.Address, now)
}
