package heartbeat

import (
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestHeartbeatsOfEachVersionAreDecoded(t *testing.T) {
	const storeTime = "\x00\x00\x00\x00\x00\x00\x00\x05"
	for value, expected := range map[string]Heartbeat{
		"\x01" + storeTime: {Age: 2},
		"\x02" + storeTime + `{"name":"api-1","zone":"a"}`: {Identity: Identity{Name: "api-1", Zone: "a"}, Age: 2},
		"\x03" + storeTime: {},
	} {
		actual, ok := decodeHeartbeat([]byte(value), 7)
		laminatest.RequireEqual(t, "heartbeat", actual, expected)
		laminatest.RequireEqual(t, "ok", ok, expected.Age != 0)
	}
}
