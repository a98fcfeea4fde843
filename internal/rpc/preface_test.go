package rpc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
)

// serveOtherVersion accepts connections as a node of another release does: it reads the
// preface, sends its own, and closes.
func serveOtherVersion(listener net.Listener, otherPreface string) {
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		_, _ = io.ReadFull(socket, make([]byte, len(preface)))
		_, _ = io.WriteString(socket, otherPreface)
		_ = socket.Close()
	}
}

func TestClientNamesBothProtocolVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New(1)
		listener := network.NewHost("server").Listen(serverAddress)
		defer listener.Close()
		go serveOtherVersion(listener, "LMNR\x63")
		var log bytes.Buffer
		client := NewClient(network.NewHost("client").Dial)
		client.LogMismatches(slog.New(slog.NewTextHandler(&log, nil)))
		expectedError := fmt.Sprint("version 99, and this program speaks version ", ProtocolVersion)
		for range 10 {
			_, err := client.Call(t.Context(), serverAddress, methodEcho, nil)
			if _, isMismatch := errors.AsType[*ProtocolError](err); !isMismatch || !strings.HasSuffix(err.Error(), expectedError) {
				t.Errorf("call to a peer with version 99 returned %v", err)
			}
			time.Sleep(time.Second)
		}
		client.Close()
		expected := fmt.Sprintf("peer=server:1 peer_protocol=99 protocol=%d\n", ProtocolVersion)
		if strings.Count(log.String(), expected) != 1 {
			t.Errorf("log is %q, expected one line that ends with %q", &log, expected)
		}
	})
}

func TestServerStatesItsVersionAndLogsTheClients(t *testing.T) {
	runWithServer(t, func(t *testing.T, network *simnet.Network, server *Server, _ *Client) {
		var log bytes.Buffer
		server.LogMismatches(slog.New(slog.NewTextHandler(&log, nil)))
		server.Handle(2, func([]byte, Reply) { t.Error("the server ran a request of another protocol version") })
		for range 3 {
			socket, err := network.NewHost("old").Dial(t.Context(), serverAddress)
			if err != nil {
				t.Fatal(err)
			}
			_, _ = socket.Write(appendFrame([]byte("LMNR\x04"), frame{method: 2, callID: 1}, false))
			if answer, _ := io.ReadAll(socket); string(answer) != preface {
				t.Errorf("the server sent %q, expected its preface %q", answer, preface)
			}
			_ = socket.Close()
		}
		server.Close()
		if strings.Count(log.String(), fmt.Sprintf("peer_protocol=4 protocol=%d\n", ProtocolVersion)) != 1 {
			t.Errorf("log is %q, expected one line with both versions", &log)
		}
	})
}
