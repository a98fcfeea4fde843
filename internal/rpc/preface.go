package rpc

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"
)

// ProtocolVersion covers the framing and every message between nodes. Nodes with
// different versions refuse each other. The preface itself must never change.
const ProtocolVersion = 8

const (
	prefaceMagic = "LMNR"
	preface      = prefaceMagic + string(rune(ProtocolVersion))

	mismatchLogInterval = time.Minute
	maxMismatchPeers    = 1024
)

// ProtocolError means that a peer speaks another version of the protocol between nodes.
type ProtocolError struct {
	PeerVersion int
}

func (e *ProtocolError) Error() string {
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

// mismatchLog logs each peer with another protocol version or group id once per mismatchLogInterval.
type mismatchLog struct {
	mu       sync.Mutex
	logger   *slog.Logger
	logTimes map[string]time.Time // by peer
}

// LogMismatches makes a Client or a Server log the peers that speak another protocol version.
// A Client also logs those of another cluster.
func (l *mismatchLog) LogMismatches(logger *slog.Logger) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.logger, l.logTimes = logger, map[string]time.Time{}
}

// recordConnectionEnd takes the error that ended a connection with peer.
func (l *mismatchLog) recordConnectionEnd(peer string, err error) {
	if mismatch, isMismatch := errors.AsType[*GroupError](err); isMismatch {
		if logger := l.takeLogger(peer); logger != nil {
			logger.Error("an address leads to a node of another cluster with the same certificates", "peer", peer, "peer_group_id", mismatch.PeerID, "group_id", mismatch.OwnID)
		}
	}
	mismatch, isMismatch := errors.AsType[*ProtocolError](err)
	if !isMismatch {
		return
	}
	if logger := l.takeLogger(peer); logger != nil {
		logger.Error("a peer speaks another protocol version; run one release on every node, as in docs/operate/upgrades.md",
			"peer", peer, "peer_protocol", mismatch.PeerVersion, "protocol", ProtocolVersion)
	}
}

// takeLogger returns the logger if a log line about peer is due, or else nil.
func (l *mismatchLog) takeLogger(peer string) *slog.Logger {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.logger == nil || time.Since(l.logTimes[peer]) < mismatchLogInterval {
		return nil
	}
	if len(l.logTimes) >= maxMismatchPeers {
		clear(l.logTimes)
	}
	l.logTimes[peer] = time.Now()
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
