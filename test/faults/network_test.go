package faults

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"

	"github.com/beacon-ledger/lamina/internal/pki"
)

// link is one direction of the traffic between two nodes.
type link struct{ source, destination *node }

// network puts a proxy in front of each node. A proxy terminates TLS, and
// identifies the connecting node by its certificate. A blocked link holds its
// bytes and delivers them late, as TCP does across a partition.
type network struct {
	ctx      context.Context
	identity *pki.Identity
	workers  sync.WaitGroup

	mu                 sync.Mutex
	nodesByCertificate map[string]*node
	blockedLinks       map[link]chan struct{} // closed on healing
}

func newNetwork(t *testing.T, identity *pki.Identity) *network {
	ctx, cancel := context.WithCancel(context.Background())
	n := &network{ctx: ctx, identity: identity, nodesByCertificate: map[string]*node{}, blockedLinks: map[link]chan struct{}{}}
	t.Cleanup(n.workers.Wait)
	t.Cleanup(cancel)
	return n
}

// blockTraffic stops the bytes that sources send to destinations.
func (c *cluster) blockTraffic(sources, destinations []*node) {
	c.logEvent("block traffic from %v to %v", sources, destinations)
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for _, source := range sources {
		for _, destination := range excludeNodes(destinations, source) {
			if key := (link{source, destination}); c.network.blockedLinks[key] == nil {
				c.network.blockedLinks[key] = make(chan struct{})
			}
		}
	}
}

func (c *cluster) partitionNodes(side, otherSide []*node) {
	c.blockTraffic(side, otherSide)
	c.blockTraffic(otherSide, side)
}

func (c *cluster) isolateNodes(nodes ...*node) {
	c.partitionNodes(nodes, excludeNodes(c.listNodes(), nodes...))
}

func (c *cluster) healNetwork() {
	c.logEvent("heal the network")
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for _, healed := range c.network.blockedLinks {
		close(healed)
	}
	clear(c.network.blockedLinks)
}

func (n *network) addProxy(destination *node, listenAddress, certificatePath string) error {
	certificate, err := tls.LoadX509KeyPair(certificatePath, certificatePath)
	if err != nil {
		return err
	}
	n.mu.Lock()
	n.nodesByCertificate[string(certificate.Leaf.Raw)] = destination
	n.mu.Unlock()
	listener, err := n.identity.Listen(destination.peerAddress)
	if err != nil {
		return err
	}
	n.workers.Go(func() {
		<-n.ctx.Done()
		listener.Close()
	})
	n.workers.Go(func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			n.workers.Go(func() { n.forwardConnection(incoming.(*tls.Conn), destination, listenAddress) })
		}
	})
	return nil
}

func (n *network) forwardConnection(incoming *tls.Conn, destination *node, listenAddress string) {
	defer incoming.Close()
	if incoming.HandshakeContext(n.ctx) != nil {
		return
	}
	n.mu.Lock()
	source := n.nodesByCertificate[string(incoming.ConnectionState().PeerCertificates[0].Raw)] // nil for admin commands
	n.mu.Unlock()
	outgoing, err := n.identity.Dial(n.ctx, listenAddress)
	if err != nil {
		return
	}
	defer outgoing.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	n.workers.Go(func() {
		defer cancel()
		n.copyBytes(outgoing, incoming, link{source, destination})
	})
	n.workers.Go(func() {
		defer cancel()
		n.copyBytes(incoming, outgoing, link{destination, source})
	})
	<-ctx.Done()
}

// copyBytes copies until reader ends. It ignores write errors, so that a closed
// peer does not discard the bytes held in the opposite direction.
func (n *network) copyBytes(writer, reader net.Conn, direction link) {
	buffer := make([]byte, 32<<10)
	for {
		count, err := reader.Read(buffer)
		n.mu.Lock()
		healed := n.blockedLinks[direction]
		n.mu.Unlock()
		if healed != nil {
			select {
			case <-healed:
			case <-n.ctx.Done():
			}
		}
		_, _ = writer.Write(buffer[:count])
		if err != nil {
			return
		}
	}
}
