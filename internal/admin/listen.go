package admin

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/beacon-ledger/lamina/internal/platform/loopback"
)

// Access says where the endpoints listen and how they are protected.
type Access struct {
	Address string
	// TokenFile, if set, holds the accepted tokens, one per line. It is read for each request.
	TokenFile string
	// TLSCertificateFile and TLSKeyFile are PEM files that turn on HTTPS. They are read for each connection.
	TLSCertificateFile, TLSKeyFile string
	// AllowsPlainHTTP permits an address other than loopback without TLS.
	AllowsPlainHTTP bool
}

// Validate returns an error that names the flag to change. An empty Address is valid.
func (a *Access) Validate() error {
	if a.TokenFile != "" {
		if _, err := readTokens(a.TokenFile); err != nil {
			return fmt.Errorf("--admin-token-file: %w", err)
		}
	}
	if a.UsesTLS() {
		if _, err := a.loadCertificate(nil); err != nil {
			return fmt.Errorf("--admin-tls-cert and --admin-tls-key: %w", err)
		}
	}
	switch {
	case a.Address == "" || loopback.IsHost(a.Address):
	case a.TokenFile == "":
		return fmt.Errorf("--admin-listen %s is not a loopback address: pass --admin-token-file, or listen on 127.0.0.1", a.Address)
	case !a.UsesTLS() && !a.AllowsPlainHTTP:
		return errors.New("--admin-listen " + a.Address + " is not a loopback address, and plain HTTP would expose the token: " +
			"pass --admin-tls-cert and --admin-tls-key, or --allow-plain-http if the network itself is encrypted")
	}
	return nil
}

// UsesTLS reports whether the endpoints are served over HTTPS.
func (a *Access) UsesTLS() bool { return a.TLSCertificateFile != "" || a.TLSKeyFile != "" }

func (a *Access) loadCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(a.TLSCertificateFile, a.TLSKeyFile)
	return &certificate, err
}

func (a *Access) listen() (net.Listener, error) {
	if err := a.Validate(); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", a.Address)
	if err != nil {
		return nil, fmt.Errorf("--admin-listen: %w", err)
	}
	if a.UsesTLS() {
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: a.loadCertificate})
	}
	return listener, nil
}
