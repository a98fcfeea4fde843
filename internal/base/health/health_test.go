package health

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"
)

type signedCertificate struct {
	*x509.Certificate
	key ed25519.PrivateKey
}

// createCertificate makes a self-signed certificate if issuer is nil.
func createCertificate(t *testing.T, name string, expiryYear int, issuer *signedCertificate) *signedCertificate {
	t.Helper()
	publicKey, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Date(expiryYear, 1, 1, 0, 0, 0, 0, time.UTC), IsCA: true, BasicConstraintsValid: true}
	if issuer == nil {
		issuer = &signedCertificate{template, key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Certificate, publicKey, issuer.key)
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := x509.ParseCertificate(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return &signedCertificate{parsed, key}
}

func TestChainExpiresWithItsIssuerButNotWithACrossSignature(t *testing.T) {
	crossSignedRoot := createCertificate(t, "root", 2021, createCertificate(t, "former root", 2021, nil))
	for issuerYear, expectedYear := range map[int]int{2030: 2030, 2050: 2040} {
		issuer := createCertificate(t, "issuer", issuerYear, crossSignedRoot)
		leaf := createCertificate(t, "leaf", 2040, issuer)
		chain := &tls.Certificate{Leaf: leaf.Certificate, Certificate: [][]byte{leaf.Raw, issuer.Raw, crossSignedRoot.Raw}}
		if expiry := GetChainExpiry(chain); expiry.Year() != expectedYear {
			t.Errorf("with an issuer that expires in %d, the chain expires at %v, expected in %d", issuerYear, expiry, expectedYear)
		}
	}
}
