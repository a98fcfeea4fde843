package rpc

import (
	"bytes"
	"context"
	"errors"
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
// preface, sends its own unless that is empty, and closes.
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
	for otherPreface, peerVersion := range map[string]string{"LMNR\x63": "99", "": "4"} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			listener := network.NewHost("server").Listen(serverAddress)
			defer listener.Close()
			go serveOtherVersion(listener, otherPreface)
			var log bytes.Buffer
			client := NewClient(network.NewHost("client").Dial)
			client.LogMismatches(slog.New(slog.NewTextHandler(&log, nil)))
			for range 10 {
				_, err := client.Call(t.Context(), serverAddress, methodEcho, nil)
				if _, isMismatch := errors.AsType[*ProtocolError](err); !isMismatch || !strings.Contains(err.Error(), "version "+peerVersion) || !strings.HasSuffix(err.Error(), "version 6") {
					t.Errorf("call to a peer with version %s returned %v", peerVersion, err)
				}
				time.Sleep(time.Second)
			}
			client.Close()
			expected := "peer=server:1 peer_protocol=" + peerVersion + " protocol=6\n"
			if otherPreface == "" {
				expected = "peer=server:1 protocol=6\n"
			}
			if strings.Count(log.String(), expected) != 1 {
				t.Errorf("log is %q, expected one line that ends with %q", &log, expected)
			}
		})
	}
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
		if strings.Count(log.String(), "peer_protocol=4 protocol=6\n") != 1 {
			t.Errorf("log is %q, expected one line with both versions", &log)
		}
	})
}

// A real socket that is closed with unread requests is reset, which a writer can see first.
func TestResetDuringLargeRequestIsNamed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go serveOtherVersion(listener, "")
	client := NewClient(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	defer client.Close()
	_, err = client.Call(t.Context(), listener.Addr().String(), methodEcho, make([]byte, 16<<20))
	if _, isMismatch := errors.AsType[*ProtocolError](err); !isMismatch {
		t.Errorf("the call returned %v, expected a protocol mismatch", err)
	}
}
