package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const fastPathCall = requestLine + "Host: localhost\r\nAuthorization: " + unverifiedAuthorization + "\r\nContent-Length: 2\r\n\r\n{}"

// scriptedListener returns the next of errs from each Accept.
type scriptedListener struct {
	net.Listener
	errs []error
}

func (l *scriptedListener) Accept() (net.Conn, error) {
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, err
}

func TestLackOfDescriptorsDoesNotEndTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exhausted := &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.EMFILE)}
		listener := &scriptedListener{addressOnlyListener{ip: "127.0.0.1"}, []error{exhausted, exhausted, net.ErrClosed}}
		server, err := NewServer(listener, Config{Handler: echoHandler})
		requireSuccess(t, err)
		requireSuccess(t, server.acceptConnections(t.Context()))
		if len(listener.errs) > 0 {
			t.Errorf("the server stopped accepting before %v", listener.errs)
		}
	})
}

func TestConnectionLimitClosesUnusedConnectionsAndKeepsWorkingOnes(t *testing.T) {
	for name, input := range map[string]string{"idle": "", "slow upload": requestLine + "Host: localhost\r\nContent-Length: 100\r\n\r\n{"} {
		t.Run(name, func(t *testing.T) {
			const limit = 8
			server := startServer(t, Config{Handler: echoHandler, MaxConnections: limit, TransferTimeout: time.Hour})
			working, receiveResponse := server.startUpload(0, "")
			receiveResponse().requireContent(t, 200, "")
			for range 4 * limit {
				unused, err := net.Dial("tcp", server.address)
				requireSuccess(t, err)
				defer unused.Close()
				fmt.Fprint(unused, input)
			}
			waitUntil(t, "a new client is served", func() bool { return server.sendCall("{}").status == 200 })
			if count := server.connections.countOpen(); count > limit {
				t.Errorf("%d connections are open, expected at most %d", count, limit)
			}
			fmt.Fprint(working, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
			receiveResponse().requireContent(t, 200, "healthy")
		})
	}
}

func TestConnectionThatWaitedTooLongInTheBacklogIsShed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the age of a connection")
	}
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	stale, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	defer stale.Close()
	time.Sleep(maxBacklogTime + 100*time.Millisecond)
	server := startServerOn(t, listener, Config{Handler: echoHandler})
	waitUntil(t, "it is shed", func() bool { return server.sumMetric("lamina_api_shed_connections_total", "overload") == 1 })
}

func TestConnectionsMoveBetweenLoopsAsTheLoadChanges(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a portable loop keeps its connections")
	}
	server := startServer(t, Config{Handler: echoHandler})
	_, receiveResponse := server.startUpload(0, "")
	receiveResponse().requireContent(t, 200, "")
	server.sendCall("{}").requireContent(t, 200, "{}")
	waitUntil(t, "the second connection uses the second loop", func() bool {
		server.loops.setActiveCount(2)
		server.sendCall("{}").requireContent(t, 200, "{}")
		return server.config.Loops[1].GetStatistics().JobCount > 0
	})
	laminatest.RequireEqual(t, "connection count", server.connections.countOpen(), 2)
}

func TestHandshakeBatchesAreSharedOnlyWithinAHost(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	getBatchTime := func(hostNumber byte, port int, offset time.Duration) time.Duration {
		return offset + getBatchDelay(&net.TCPAddr{IP: net.IPv4(127, 0, 0, hostNumber), Port: port}, start.Add(offset))
	}
	first, sameHost, otherHost := getBatchTime(1, 1000, 0), getBatchTime(1, 2000, time.Millisecond), getBatchTime(2, 1000, 0)
	if first != sameHost || first == otherHost || first > handshakeBatchInterval {
		t.Errorf("the batches are at %v, %v for the same host and %v for another", first, sameHost, otherHost)
	}
}

// The kernel reports no peer address for a connection that has been reset, and the audit log needs one.
func TestAuditedCallSurvivesAResetBeforeItsConnectionMoves(t *testing.T) {
	started, unblocked := make(chan struct{}), make(chan struct{})
	server := startServer(t, Config{Handler: echoHandler})
	server.sendCall("{}").requireContent(t, 200, "")
	connection, receiveResponse := server.startUpload(0, "") // The second connection, which moves to the second loop.
	receiveResponse().requireContent(t, 200, "")
	server.config.Loops[0].NewJob(eventloop.PriorityHigh, func() {
		close(started)
		<-unblocked
	}).Schedule()
	<-started
	fmt.Fprint(connection, requestLine+"Host: localhost\r\nX-Amz-Target: DynamoDB_20120810.DeleteTable\r\nContent-Length: 0\r\n\r\n")
	requireSuccess(t, errors.Join(connection.SetLinger(0), connection.Close()))
	server.loops.setActiveCount(2)
	close(unblocked)
	waitUntil(t, "the connection closes", func() bool { return server.connections.countOpen() == 1 })
	server.sendCall("{}").requireContent(t, 200, "")
}

func TestDrainWaitsForARequestThatIsArriving(t *testing.T) {
	for name, test := range map[string]struct {
		age           time.Duration
		receivedCount int
	}{"new connection": {0, 0}, "partial request": {2 * stallTimeout, 5}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				loop := eventloop.NewPortable()
				defer loop.Close()
				server, err := NewServer(addressOnlyListener{ip: "127.0.0.1"}, Config{Handler: echoHandler, Loops: []*eventloop.Loop{loop}})
				requireSuccess(t, err)
				client, accepted := net.Pipe()
				defer client.Close()
				server.newConnection(accepted).start(0)
				time.Sleep(test.age)
				if test.receivedCount > 0 { // Unlike TCP, a pipe delivers an empty write.
					fmt.Fprint(client, fastPathCall[:test.receivedCount])
				}
				synctest.Wait()
				server.isDraining.Store(true)
				drainResult := make(chan error, 1)
				go func() { drainResult <- server.drainConnections() }()
				time.Sleep(5 * connectionPollInterval)
				fmt.Fprint(client, fastPathCall[test.receivedCount:])
				response, err := http.ReadResponse(bufio.NewReader(client), nil)
				readResponse(t, response, err).requireContent(t, 200, "{}")
				requireSuccess(t, <-drainResult)
			})
		})
	}
}

func TestContextOfADetachedCallIsNotReused(t *testing.T) {
	contexts := make(chan context.Context, 2)
	server := startServer(t, Config{HandlerBlocks: true, Handler: handlerFunc(func(ctx context.Context, _ *protocol.Request) []byte {
		contexts <- ctx // as a goroutine that outlives the call would keep it
		return nil
	})})
	connection, receiveResponse := server.startUpload(0, "")
	receiveResponse().requireContent(t, 200, "")
	fmt.Fprint(connection, fastPathCall)
	receiveResponse().requireContent(t, 200, "")
	first, second := <-contexts, <-contexts
	if first == second {
		t.Error("two calls of one connection had the same context")
	}
}
