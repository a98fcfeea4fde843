package laminatest

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"testing"
	"time"
)

// WriteCertificate writes key and a self-signed certificate for 127.0.0.1, and returns a pool that trusts it.
func WriteCertificate(t *testing.T, key crypto.Signer, certificateFile, keyFile string) *x509.CertPool {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "test"}, NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	RequireNoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	RequireNoError(t, err)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	RequireNoError(t, os.WriteFile(certificateFile, certificatePEM, 0o600))
	RequireNoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificatePEM)
	return roots
}
