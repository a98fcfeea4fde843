package wire

import (
	"net/http"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestConnectionsThatExpireTogetherAreRefreshedGradually(t *testing.T) {
	var endpoint Endpoint
	for range 1000 {
		endpoint.idle = append(endpoint.idle, &connection{lastUsed: time.Now().Add(-maxConnectionIdleTime)})
	}
	intervalCount := 0
	for expired := endpoint.takeExpiredConnections(); len(expired) > 0; expired = endpoint.takeExpiredConnections() {
		intervalCount++
		for range expired {
			endpoint.addSpareConnection(&connection{lastUsed: time.Now().Add(time.Hour)})
		}
	}
	if duration := time.Duration(intervalCount) * healthCheckInterval; duration < refreshDuration/2 || duration > refreshDuration {
		t.Errorf("the refresh took %d intervals, or %v, expected almost %v", intervalCount, duration, refreshDuration)
	}
}

func TestSpareConnectionsDoNotDisplaceTheActiveOne(t *testing.T) {
	client := newTestClient(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write([]byte(request.RemoteAddr))
	})
	getCallerAddress := func() string {
		response, err := client.AcquireCaller().Call(t.Context(), Request{Operation: GetItem})
		if err != nil {
			t.Fatal(err)
		}
		return string(response.Body)
	}
	activeAddress := getCallerAddress()
	client.ReserveConnections(3)
	laminatest.RequireEqual(t, "the address of the next call", getCallerAddress(), activeAddress)
}
