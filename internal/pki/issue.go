// Package pki creates and loads the certificates with which the nodes of one
// cluster authenticate each other.
//
// A certificate directory holds ca.crt (the trusted authorities), node.pem (the
// certificate and key that all nodes share) and, only where certificates are
// issued, ca.key (the current authority's certificate and key). The cluster id
// is the node certificate's DNS name, so every connection carries it.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
)

const (
	trustFile     = "ca.crt"
	authorityFile = "ca.key"
	nodeFile      = "node.pem"

	authorityYears = 10
	nodeYears      = 2
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = 48 * time.Hour
)

// Create writes the certificates of a new cluster into directory. It returns
// an error that matches os.ErrExist if directory already has certificates.
func Create(directory string) error {
	if _, err := os.Stat(filepath.Join(directory, nodeFile)); err == nil {
		return fmt.Errorf("certificate directory %s: %s: %w", directory, nodeFile, os.ErrExist)
	}
	if err := durable.MakeDirectory(vfs.Default, directory); err != nil {
		return err
	}
	clusterID := strings.ToLower(rand.Text()) + ".cluster.lamina"
	authority, err := issueCertificate(filepath.Join(directory, authorityFile), nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: clusterID, Organization: []string{"Lamina authority"}},
		NotAfter:              time.Now().AddDate(authorityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	})
	if err != nil {
		return err
	}
	if err := durable.WritePrivateFile(filepath.Join(directory, trustFile), authority); err != nil {
		return err
	}
	return Renew(directory)
}

// Renew replaces the node certificate in directory with a new one from the current authority.
func Renew(directory string) error {
	authority, err := loadKeyPair(directory, authorityFile)
	if err != nil {
		return err
	}
	clusterID := authority.Leaf.Subject.CommonName
	_, err = issueCertificate(filepath.Join(directory, nodeFile), &authority, &x509.Certificate{
		Subject:     pkix.Name{CommonName: clusterID},
		DNSNames:    []string{clusterID},
		NotAfter:    time.Now().AddDate(nodeYears, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	return err
}

// issueCertificate writes a new key and its certificate to path, and returns the
// certificate as PEM. With a nil issuer the certificate is self-signed.
func issueCertificate(path string, issuer *tls.Certificate, template *x509.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	return certificatePEM, durable.WritePrivateFile(path, append(keyPEM, certificatePEM...))
}

func loadKeyPair(directory, name string) (tls.Certificate, error) {
	path := filepath.Join(directory, name)
	content, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%w; `lamina certs create` writes this file", err)
	}
	pair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	return pair, nil
}
