package wire

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"strconv"
	"time"
)

const (
	region      = "us-east-1"
	service     = "dynamodb"
	contentType = "application/x-amz-json-1.0"
)

// signer builds SigV4-signed HTTP messages. It allocates only when the second changes.
type signer struct {
	accessKey string
	secretKey string

	unixSecond int64
	timestamp  string    // X-Amz-Date for unixSecond
	date       string    // the day that mac is keyed for
	mac        hash.Hash // keyed with the signing key
	scratch    []byte
	message    []byte
}

// Append appends each part to buffer.
func Append(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func (s *signer) setTime(now time.Time) {
	if now.Unix() == s.unixSecond {
		return
	}
	s.unixSecond = now.Unix()
	s.timestamp = now.UTC().Format("20060102T150405Z")
	if s.date == s.timestamp[:8] {
		return
	}
	s.date = s.timestamp[:8]
	s.mac = hmac.New(sha256.New, []byte("AWS4"+s.secretKey))
	for _, part := range []string{s.date, region, service, "aws4_request"} {
		s.mac.Write([]byte(part))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
}

// buildMessage returns the HTTP request, valid until the next call.
func (s *signer) buildMessage(request *Request, host string, now time.Time) []byte {
	const scopeSuffix = "/" + region + "/" + service + "/aws4_request"
	s.setTime(now)
	target := string(request.Operation)
	signedHeaders := "content-type;host;x-amz-date;x-amz-target"

	message := Append(s.message[:0], "POST / HTTP/1.1\r\nHost: ", host)
	text := Append(s.scratch[:0], "POST\n/\n\ncontent-type:"+contentType+"\nhost:", host)
	if len(request.IdempotencyKey) > 0 {
		signedHeaders = "content-type;host;idempotency-key;x-amz-date;x-amz-target"
		text = append(append(text, "\nidempotency-key:"...), request.IdempotencyKey...)
		message = append(append(message, "\r\nIdempotency-Key: "...), request.IdempotencyKey...)
	}
	text = Append(text, "\nx-amz-date:", s.timestamp, "\nx-amz-target:", target, "\n\n", signedHeaders, "\n")
	bodyHash := sha256.Sum256(request.Body)
	text = hex.AppendEncode(text, bodyHash[:])
	canonicalHash := sha256.Sum256(text)

	text = Append(text[:0], "AWS4-HMAC-SHA256\n", s.timestamp, "\n", s.date, scopeSuffix+"\n")
	text = hex.AppendEncode(text, canonicalHash[:])
	s.mac.Reset()
	s.mac.Write(text)
	s.scratch = s.mac.Sum(text[:0])

	message = Append(message, "\r\nContent-Type: "+contentType+"\r\nX-Amz-Date: ", s.timestamp, "\r\nX-Amz-Target: ", target,
		"\r\nAuthorization: AWS4-HMAC-SHA256 Credential=", s.accessKey, "/", s.date, scopeSuffix+", SignedHeaders=", signedHeaders, ", Signature=")
	message = hex.AppendEncode(message, s.scratch)
	if request.HasLowPriority {
		message = append(message, "\r\nLamina-Priority: low"...)
	}
	if request.AcceptsGzip {
		message = append(message, "\r\nAccept-Encoding: gzip"...)
	}
	message = strconv.AppendInt(append(message, "\r\nContent-Length: "...), int64(len(request.Body)), 10)
	s.message = append(append(message, "\r\n\r\n"...), request.Body...)
	return s.message
}
