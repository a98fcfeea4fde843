package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
)

// This file checks who is at the other end of a connection. A certificate cannot tell: all nodes
// have the same one, and two clusters can share it. An address can pass to any of their nodes.
//
// The first frame of each side has kindIdentity. Its payload is the sender's group id (8 bytes) and an
// address: the one that the client has dialed, or the one that the server advertises. A side that learns
// its group id later repeats the frame before its next one. So every frame is checked against
// the ids that its sender and its receiver had, and no request waits for a round trip.

const groupIDSize = 8

// Group holds the id of the cluster that a process belongs to. The id is 0 until it is known.
// Processes with different ids exchange nothing. A nil Group has the id 0.
type Group struct{ id atomic.Uint64 }

// GetID returns the id, or 0.
func (g *Group) GetID() uint64 {
	if g == nil {
		return 0
	}
	return g.id.Load()
}

// AdoptID sets the id unless g has one, and reports whether g now has id.
func (g *Group) AdoptID(id uint64) bool {
	return g.GetID() == id || g.id.CompareAndSwap(0, id) || g.GetID() == id
}

// SetID is for a process whose store may replace the id.
func (g *Group) SetID(id uint64) { g.id.Store(id) }

// Identity is what a Server states to its clients. The zero Identity serves every client.
type Identity struct {
	Group *Group
	// Address is the advertised one. A client that has dialed another gets only the methods of AllowAnyAddress.
	Address string
}

// GroupError means that a peer belongs to another cluster.
type GroupError struct {
	PeerID, OwnID uint64
}

func (e *GroupError) Error() string {
	return fmt.Sprintf("the peer belongs to a cluster that was initialized separately, with group id %d instead of %d; "+
		"to join that cluster, an API node needs a restart and a store node an empty data directory", e.PeerID, e.OwnID)
}

// handshake is the state of the identity frames at one end of a link.
type handshake struct {
	own Identity
	// sentGroupID is guarded by the link's mutex.
	sentGroupID uint64

	// The remaining fields belong to the link's reader.
	peerGroupID uint64
	peerAddress string
	// isMisaddressed means that the server advertises another address than the client has dialed.
	isMisaddressed bool
}

// appendIdentity appends the identity frame of this end to buffer.
func (h *handshake) appendIdentity(buffer []byte) []byte {
	h.sentGroupID = h.own.Group.GetID()
	payload := append(binary.LittleEndian.AppendUint64(nil, h.sentGroupID), h.own.Address...)
	return appendFrame(buffer, frame{kind: kindIdentity, payload: payload}, false)
}

// isIdentityOutdated reports whether this end has learned its group id since appendIdentity.
func (h *handshake) isIdentityOutdated() bool { return h.sentGroupID != h.own.Group.GetID() }

func (h *handshake) readIdentity(payload []byte) error {
	if len(payload) < groupIDSize {
		return errors.New("rpc: identity frame with no group id")
	}
	h.peerGroupID, h.peerAddress = binary.LittleEndian.Uint64(payload), string(payload[groupIDSize:])
	h.isMisaddressed = h.own.Address != "" && h.peerAddress != "" && h.peerAddress != h.own.Address
	return nil
}

// checkGroup returns a *GroupError if both ends know their group ids, and those differ.
func (h *handshake) checkGroup() error {
	if ownID := h.own.Group.GetID(); ownID != h.peerGroupID && ownID != 0 && h.peerGroupID != 0 {
		return &GroupError{PeerID: h.peerGroupID, OwnID: ownID}
	}
	return nil
}

// GetGroup returns the Group that c and its siblings state to their servers.
func (c *Client) GetGroup() *Group { return c.group }

// AllowAnyAddress serves method also to the clients that have not dialed the advertised address: a seed may be
// any name of any node. The method must be harmless on the wrong node. Call this before its handler is set.
func (s *Server) AllowAnyAddress(method Method) { s.allowsAnyAddress[method].Store(true) }

// checkCaller returns an error if the client of h must not call method.
func (s *Server) checkCaller(h *handshake, method Method) error {
	if h.isMisaddressed && !s.allowsAnyAddress[method].Load() {
		return fmt.Errorf("rpc: the address %s leads to the node that advertises %s", h.peerAddress, h.own.Address)
	}
	return h.checkGroup()
}
