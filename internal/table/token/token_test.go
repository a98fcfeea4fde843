package token

import (
	"reflect"
	"testing"

	"github.com/beacon-ledger/lamina/internal/kv"
)

func TestForwardedTokenKeepsEveryVersion2Digest(t *testing.T) {
	identity := Identity{InvocationID: "call", AccessKey: "NEW", ListAccessKeys: func() []string { return []string{"OLD", "NEW"} }}
	expected := new(Layout).NewToken(identity, Fingerprint{Version2Hash: 7})
	if err := expected.Admit(kv.ReadVersion{}); err != nil {
		t.Fatal(err)
	}
	message := expected.AppendForwarded(nil)
	actual, rest, ok := DecodeForwarded(append(message, "body"...))
	if !ok || string(rest) != "body" || len(actual.version2Digests) != 2 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("DecodeForwarded returned %+v, %q, %v; expected %+v", actual, rest, ok, expected)
	}
	if _, _, ok := DecodeForwarded(message[:len(message)-1]); ok {
		t.Error("DecodeForwarded accepted a truncated token")
	}
}
