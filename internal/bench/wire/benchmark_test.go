package wire

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

func BenchmarkDecodeItem(b *testing.B) {
	item := []byte("{" + strings.Repeat(`"merchant_id":{"S":"merchant-0000123456789"},`, 13) + `"amount":{"N":"1999"}}`)
	b.ReportAllocs()
	for b.Loop() {
		decoder := NewDecoder(item)
		for range decoder.Members() {
			for range decoder.Members() {
				decoder.ReadString()
			}
		}
	}
}

// BenchmarkBuildMessage shows why the generator has its own signer.
func BenchmarkBuildMessage(b *testing.B) {
	request, now := NewRequest(GetItem, make([]byte, 100)), time.Now()
	b.Run("own", func(b *testing.B) {
		signer := signer{accessKey: "access", secretKey: "secret"}
		for b.Loop() {
			signer.buildMessage(&request, "localhost:8000", now)
		}
	})
	b.Run("SDK", func(b *testing.B) {
		signer, credentials := v4.NewSigner(), aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
		for b.Loop() {
			message, _ := http.NewRequest(http.MethodPost, "http://localhost:8000/", bytes.NewReader(request.Body))
			message.Header.Set("X-Amz-Target", string(request.Operation))
			_ = signer.SignHTTP(b.Context(), credentials, message, fmt.Sprintf("%x", sha256.Sum256(request.Body)), service, region, now)
			_ = message.Write(io.Discard)
		}
	})
}
