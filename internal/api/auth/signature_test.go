package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/valyala/fasthttp"
)

const testSecret = "0123456789abcdef0123456789abcdef"

var signingTime = time.Date(2027, 1, 8, 23, 59, 0, 0, time.UTC)

// signedRequest is a request signed by the AWS SDK, and the state that verifies it.
type signedRequest struct {
	headers fasthttp.RequestHeader
	body    []byte
	key     *AccessKey
	now     time.Time
}

func signRequest(t testing.TB, body string, tokenHeaders ...string) *signedRequest {
	request, err := http.NewRequest(http.MethodPost, "http://localhost:8000/", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("X-Amz-Target", "DynamoDB_20120810.GetItem")
	for _, name := range tokenHeaders {
		request.Header.Set(name, "order,17")
	}
	request.Header["X-Repeated"] = []string{"a   b", "c"}
	digest := sha256.Sum256([]byte(body))
	credentials := aws.Credentials{AccessKeyID: "KEY", SecretAccessKey: testSecret}
	if err := v4.NewSigner().SignHTTP(t.Context(), credentials, request, hex.EncodeToString(digest[:]), "dynamodb", "eu-west-1", signingTime); err != nil {
		t.Fatal(err)
	}
	signed := &signedRequest{body: []byte(body), key: &AccessKey{secret: testSecret}, now: signingTime}
	signed.headers.SetHost(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			signed.headers.Add(name, value)
		}
	}
	return signed
}

func (r *signedRequest) verifySignature() error {
	signature, err := ParseSignature(string(r.headers.Peek("Authorization")))
	if err != nil {
		return err
	}
	_, err = r.key.Verify(&signature, &r.headers, r.body, r.now)
	return err
}

func replaceInHeader(name, old, replacement string) func(*signedRequest) {
	return func(r *signedRequest) {
		r.headers.Set(name, strings.ReplaceAll(string(r.headers.Peek(name)), old, replacement))
	}
}

func shiftClock(offset time.Duration) func(*signedRequest) {
	return func(r *signedRequest) { r.now = r.now.Add(offset) }
}

func TestVerify(t *testing.T) {
	const mismatch = "does not match the signature"
	for name, testCase := range map[string]struct {
		change        func(*signedRequest)
		expectedError string
	}{
		"no spaces after commas": {replaceInHeader("Authorization", ", ", ","), ""},
		"15 minutes old":         {shiftClock(15 * time.Minute), ""},
		"expired":                {shiftClock(16 * time.Minute), "Signature expired"},
		"from the future":        {shiftClock(-16 * time.Minute), "Signature not yet current"},
		"wrong secret":           {func(r *signedRequest) { r.key = &AccessKey{secret: "another"} }, mismatch},
		"changed body":           {func(r *signedRequest) { r.body = []byte(`{ }`) }, mismatch},
		"changed target":         {replaceInHeader("X-Amz-Target", "GetItem", "DeleteItem"), mismatch},
		"changed time":           {replaceInHeader("X-Amz-Date", "5900Z", "5901Z"), mismatch},
		"changed region":         {replaceInHeader("Authorization", "eu-west-1", "eu-west-2"), mismatch},
		"scope of another day":   {replaceInHeader("Authorization", "20270108", "20270107"), "Date in Credential scope"},
		"another service":        {replaceInHeader("Authorization", "dynamodb", "s3"), "should be scoped"},
		"unsigned target":        {replaceInHeader("Authorization", ";x-amz-target", ""), "must include"},
		"added Idempotency-Key":  {func(r *signedRequest) { r.headers.Set("Idempotency-Key", "copy") }, "must include 'idempotency-key'"},
		"tab signed as a space":  {func(r *signedRequest) { r.headers.Del("X-Repeated"); r.headers.Set("X-Repeated", "a\t b,c") }, ""},
		"repeated signed header": {replaceInHeader("Authorization", "host;", "host;host;"), "duplicates"},
		"another algorithm":      {replaceInHeader("Authorization", "SHA256", "SHA1"), "requires the algorithm"},
		"no date":                {func(r *signedRequest) { r.headers.Del("X-Amz-Date") }, "X-Amz-Date"},
		"unsigned":               {func(r *signedRequest) { r.headers.Del("Authorization") }, "MissingAuthenticationToken"},
	} {
		t.Run(name, func(t *testing.T) {
			request := signRequest(t, `{}`)
			if err := request.verifySignature(); err != nil { // This also caches the signing key.
				t.Fatalf("unchanged request: %v", err)
			}
			testCase.change(request)
			checkError(t, request.verifySignature(), testCase.expectedError)
		})
	}
}

func TestSignedTokenCannotBePaddedWithUnicodeSpace(t *testing.T) {
	for _, name := range []string{"Idempotency-Key", "Amz-Sdk-Invocation-Id"} {
		request := signRequest(t, `{}`, name)
		checkError(t, request.verifySignature(), "")
		for _, padded := range []string{"order,17\u00a0", "\u2003order,17"} {
			request.headers.Set(name, padded)
			checkError(t, request.verifySignature(), "must not start or end with white space")
		}
	}
}

func TestSignedTokenCannotBeSplitAtAComma(t *testing.T) {
	for _, name := range []string{"Idempotency-Key", "Amz-Sdk-Invocation-Id"} {
		request := signRequest(t, `{}`, name)
		checkError(t, request.verifySignature(), "")
		request.headers.Set(name, "order")
		request.headers.Add(name, "17")
		checkError(t, request.verifySignature(), "must be sent only once")
	}
}

func TestInnerUnicodeSpaceMayBeSignedAsASpace(t *testing.T) {
	for value, expectedError := range map[string]string{
		"a\u00a0b,c": "", "a\u202f\t\u3000b,c": "", "a\u200bb,c": "does not match the signature", "a\u00a0b\u00a0c": "does not match the signature",
	} {
		request := signRequest(t, `{}`)
		request.headers.Del("X-Repeated")
		request.headers.Set("X-Repeated", value)
		checkError(t, request.verifySignature(), expectedError)
	}
}

func TestTimestampParsingMatchesItsLayout(t *testing.T) {
	for _, valid := range []string{"20240229T235959Z", "20270110T000000Z", "20270110T101112.345Z"} {
		texts := []string{valid + "Z", valid[:len(valid)-1] + "+01:00"}
		for index := range len(valid) {
			texts = append(texts, valid[:index], valid[:index]+valid[index+1:])
			for _, character := range "0123456789TtZz:-+., " {
				texts = append(texts, valid[:index]+string(character)+valid[index+1:])
			}
		}
		for _, text := range texts {
			expected, err := time.Parse(timestampLayout, text)
			if actual, isValid := parseTimestamp(text); isValid != (err == nil) || (isValid && !actual.Equal(expected)) {
				t.Errorf("parseTimestamp(%q) = %v, %t; expected %v, %v", text, actual, isValid, expected, err)
			}
		}
	}
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func BenchmarkVerify2kB(b *testing.B) {
	request := signRequest(b, strings.Repeat("x", 2000))
	b.ReportAllocs()
	for b.Loop() {
		if err := request.verifySignature(); err != nil {
			b.Fatal(err)
		}
	}
}
