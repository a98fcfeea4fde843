package rpc

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"
)

// ProtocolVersion covers the framing and every message between nodes. Nodes with
// different versions refuse each other. The preface itself must never change.
const ProtocolVersion = 7

const (
	prefaceMagic = "LMNR"
	preface      = prefaceMagic + string(rune(ProtocolVersion))

	// silentProtocolVersion is that of release 0.1.0, whose servers send no preface
	// and close a connection with another version.
	silentProtocolVersion = 4
	// minSilentCloseCount tells such a server from one that stopped during a handshake.
	minSilentCloseCount = 3

	mismatchLogInterval = time.Minute
	maxMismatchPeers    = 1024
)

// ProtocolError means that a peer speaks another version of the protocol between nodes.
type ProtocolError struct {
	PeerVersion int
	// isInferred means that the peer closed the connection without a preface.
	isInferred bool
}

func (e *ProtocolError) Error() string {
	if e.isInferred {
		return fmt.Sprintf("protocol mismatch: the peer closed the connection without a preface, as protocol version %d (Lamina 0.1.0) does, and this program speaks version %d",
			e.PeerVersion, ProtocolVersion)
	}
	return fmt.Sprintf("protocol mismatch: the peer speaks protocol version %d, and this program speaks version %d", e.PeerVersion, ProtocolVersion)
}

// readPreface returns a *ProtocolError if the peer states another version.
func readPreface(reader io.Reader) error {
	var received [len(preface)]byte
	if _, err := io.ReadFull(reader, received[:]); err != nil {
		return err
	}
	if string(received[:len(prefaceMagic)]) != prefaceMagic {
		return fmt.Errorf("rpc: the peer is not a Lamina node: its preface is %q", received)
	}
	if version := int(received[len(prefaceMagic)]); version != ProtocolVersion {
		return &ProtocolError{PeerVersion: version}
	}
	return nil
}

// inferRefusal takes an error that preceded the server's preface. A close by the server is a refusal.
func inferRefusal(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		return &ProtocolError{PeerVersion: silentProtocolVersion, isInferred: true}
	}
	return err
}

// mismatchLog logs each peer with another protocol version once per mismatchLogInterval.
type mismatchLog struct {
	mu     sync.Mutex
	logger *slog.Logger
	peers  map[string]mismatchedPeer
}

type mismatchedPeer struct {
	consecutiveCount int
	lastLogTime      time.Time
}

// LogMismatches makes a Client or a Server log the peers that speak another protocol version.
func (l *mismatchLog) LogMismatches(logger *slog.Logger) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.logger, l.peers = logger, map[string]mismatchedPeer{}
}

// recordConnectionEnd takes the error that ended a connection with peer.
func (l *mismatchLog) recordConnectionEnd(peer string, err error) {
	mismatch, _ := errors.AsType[*ProtocolError](err)
	switch logger := l.countMismatch(peer, mismatch); {
	case logger == nil:
	case mismatch.isInferred:
		logger.Warn("a peer closes connections without stating its protocol version; it may be stopping, be down behind a proxy, or run Lamina 0.1.0",
			"peer", peer, "protocol", ProtocolVersion)
	default:
		logger.Error("a peer speaks another protocol version; run one release on every node, as in docs/operate/upgrades.md",
			"peer", peer, "peer_protocol", mismatch.PeerVersion, "protocol", ProtocolVersion)
	}
}

// countMismatch returns the logger if a log line is due. mismatch may be nil.
func (l *mismatchLog) countMismatch(peer string, mismatch *ProtocolError) *slog.Logger {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.logger == nil || mismatch == nil {
		delete(l.peers, peer)
		return nil
	}
	if len(l.peers) >= maxMismatchPeers {
		clear(l.peers)
	}
	state := l.peers[peer]
	state.consecutiveCount++
	isCertain := !mismatch.isInferred || state.consecutiveCount >= minSilentCloseCount
	isDue := isCertain && time.Since(state.lastLogTime) >= mismatchLogInterval
	if isDue {
		state.lastLogTime = time.Now()
	}
	l.peers[peer] = state
	if !isDue {
		return nil
	}
	return l.logger
}

// getRemoteHost omits the port, which differs for each connection from a client.
func getRemoteHost(socket net.Conn) string {
	address := fmt.Sprint(socket.RemoteAddr())
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}
