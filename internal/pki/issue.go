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
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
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
// an error that matches os.ErrExist if directory already has a key.
func Create(directory string) error {
	for _, name := range []string{nodeFile, authorityFile} {
		if _, err := os.Stat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("certificate directory %s: %s: %w; a new cluster needs a new directory", directory, name, os.ErrExist)
		}
	}
	if err := durable.MakeDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := addAuthority(directory, strings.ToLower(rand.Text())+".cluster.lamina", nil); err != nil {
		return err
	}
	return Renew(directory)
}

// CreateOrRenew returns a current identity for a cluster on one machine, which
// keeps its authority in directory.
func CreateOrRenew(directory string) (*Identity, error) {
	err := Create(directory)
	if errors.Is(err, os.ErrExist) {
		err = Renew(directory)
	}
	if err != nil {
		return nil, err
	}
	return Load(directory)
}

// RotateAuthority replaces the authority in directory with a new one for the same
// cluster. The previous authorities stay trusted, and the node certificate is unchanged.
func RotateAuthority(directory string) error {
	node, err := loadKeyPair(directory, nodeFile)
	if err != nil {
		return err
	}
	trusted, err := os.ReadFile(filepath.Join(directory, trustFile))
	if err != nil {
		return err
	}
	return addAuthority(directory, node.Leaf.Subject.CommonName, trusted)
}

// RetireAuthorities leaves only the current authority trusted. It refuses while
// the node certificate in directory is from a previous one.
func RetireAuthorities(directory string) error {
	authority, authorityErr := loadKeyPair(directory, authorityFile)
	node, nodeErr := loadKeyPair(directory, nodeFile)
	if err := errors.Join(authorityErr, nodeErr); err != nil {
		return err
	}
	if node.Leaf.CheckSignatureFrom(authority.Leaf) != nil {
		return fmt.Errorf("%s is from a previous authority; first run `lamina certs renew` and copy it to every node", filepath.Join(directory, nodeFile))
	}
	return durable.WritePrivateFile(filepath.Join(directory, trustFile), encodeCertificate(authority.Leaf.Raw))
}

// addAuthority writes trustFile first, so that a crash never leaves an untrusted current authority.
func addAuthority(directory, clusterID string, previouslyTrusted []byte) error {
	key, certificate, err := issueCertificate(nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: clusterID, Organization: []string{"Lamina authority"}},
		NotAfter:              time.Now().AddDate(authorityYears, 0, 0),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
	})
	if err != nil {
		return err
	}
	if err := durable.WritePrivateFile(filepath.Join(directory, trustFile), slices.Concat(certificate, previouslyTrusted)); err != nil {
		return err
	}
	return durable.WritePrivateFile(filepath.Join(directory, authorityFile), slices.Concat(key, certificate))
}

// Renew replaces the node certificate in directory with a new one from the current authority.
func Renew(directory string) error {
	authority, err := loadKeyPair(directory, authorityFile)
	if err != nil {
		return err
	}
	clusterID := authority.Leaf.Subject.CommonName
	key, certificate, err := issueCertificate(&authority, &x509.Certificate{
		Subject:     pkix.Name{CommonName: clusterID},
		DNSNames:    []string{clusterID},
		NotAfter:    time.Now().AddDate(nodeYears, 0, 0),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return err
	}
	return durable.WritePrivateFile(filepath.Join(directory, nodeFile), slices.Concat(key, certificate))
}

// issueCertificate returns a new key and its certificate.
// With a nil issuer the certificate is self-signed.
func issueCertificate(issuer *tls.Certificate, template *x509.Certificate) (keyPEM, certificatePEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), encodeCertificate(certificateDER), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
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
