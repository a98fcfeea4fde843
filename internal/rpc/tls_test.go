package rpc

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/eventloop"
)

func newTLSConfig(t *testing.T) *tls.Config {
	t.Helper()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{DNSNames: []string{"server"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:      x509.NewCertPool(), ServerName: "server", SessionTicketsDisabled: true,
	}
	config.RootCAs.AddCert(certificate)
	return config
}

// A net.Pipe has no buffer, so it behaves like a socket whose send buffer is full.
func TestCloseDoesNotWaitForATLSPeerThatHasStoppedReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newTLSConfig(t)
		clientEnd, serverEnd := net.Pipe()
		defer serverEnd.Close()
		client := NewClient(func(context.Context, string) (net.Conn, error) {
			socket := tls.Client(clientEnd, config)
			return socket, socket.Handshake()
		})
		callError := make(chan error, 1)
		client.Start(serverAddress, methodEcho, nil, func(_ []byte, err error) { callError <- err })
		if _, err := io.ReadFull(tls.Server(serverEnd, config), make([]byte, len(preface)+headerSize)); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()

		startTime := time.Now()
		client.Close()
		if err, elapsed := <-callError, time.Since(startTime); err == nil || elapsed != 0 {
			t.Fatalf("the call ended after %v with error %v, expected an immediate error", elapsed, err)
		}
	})
}

// loopTLSListener puts an eventloop.Socket under TLS, as the listener of a node does.
type loopTLSListener struct {
	net.Listener
	config *tls.Config
}

func (l loopTLSListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tls.Server(eventloop.NewSocket(connection), l.config), nil
}

// The large payloads exceed the socket buffers, so TLS records are read and written in parts.
func TestTLSCallsOfEverySizeOnTheSystemPoller(t *testing.T) {
	loop, loopErr := eventloop.New()
	listener, listenErr := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(loopErr, listenErr); err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	config := newTLSConfig(t)
	server := NewServerOnLoop(loop, loopTLSListener{listener, config})
	defer server.Close()
	server.Handle(methodEcho, func(request []byte, reply Reply) { reply.Send(request) })
	client := NewClientOnLoop(loop, func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		encrypted := tls.Client(eventloop.NewSocket(connection), config)
		return encrypted, encrypted.Handshake()
	})
	defer client.Close()
	var callers sync.WaitGroup
	for exponent := range 23 {
		callers.Go(func() {
			request := make([]byte, 1<<exponent-1)
			_, _ = rand.Read(request)
			if response, err := client.Call(t.Context(), listener.Addr().String(), methodEcho, request); err != nil || !bytes.Equal(response, request) {
				t.Errorf("a request of %d bytes got %d other bytes, error %v", len(request), len(response), err)
			}
		})
	}
	callers.Wait()
}
