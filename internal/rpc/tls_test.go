package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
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
