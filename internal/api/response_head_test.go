package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
)

// boto3 and the Java SDK take a connection that ends inside a response's head for an empty success.
// A Read returns at most one TLS record, and each record is one write of the server.
func TestResponseHeadIsSentInOneWrite(t *testing.T) {
	directory := t.TempDir()
	config := Config{
		Handler:            handlerFunc(func(context.Context, *protocol.Request) []byte { return make([]byte, 1<<20) }),
		TLSCertificateFile: filepath.Join(directory, "api.crt"), TLSKeyFile: filepath.Join(directory, "api.key"),
	}
	tlsConfig := writeCertificate(t, config).Transport.(*http.Transport).TLSClientConfig
	server := startServer(t, config)
	for name, extraHeader := range map[string]string{"fast-path request": "", "fallback request": "Cookie: a=b\r\n"} {
		connection, err := tls.Dial("tcp", server.address, tlsConfig)
		requireSuccess(t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "POST / HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: 2\r\n%s\r\n{}", unverifiedAuthorization, extraHeader)
		received := make([]byte, 4<<10)
		byteCount, err := connection.Read(received)
		requireSuccess(t, err)
		if !bytes.Contains(received[:byteCount], []byte("Content-Length: 1048576\r\n")) || !bytes.Contains(received[:byteCount], []byte("\r\n\r\n")) {
			t.Errorf("%s: the first record is %.300q, expected the whole head", name, received[:byteCount])
		}
	}
}
