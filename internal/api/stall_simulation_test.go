package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// These are about ten times the real costs, so that a simulated second has few calls.
const (
	simulatedCallCost      = 500 * time.Microsecond
	simulatedHandshakeCost = 15 * time.Millisecond
	simulatedStoreLatency  = 5 * time.Millisecond
	simulatedCallTimeout   = 2 * time.Second
)

// simulatedNode is one core and a listen backlog, under the Gate's connection budget and the Server's batches.
type simulatedNode struct {
	gate                *admission.Gate
	core                chan struct{}
	backlog             chan simulatedDial
	callTime, totalTime atomic.Int64
	waitingCount        atomic.Int64
	tasks               sync.WaitGroup
}

// simulatedDial receives its connection when the handshake ends, or nil.
type simulatedDial struct {
	startTime time.Time
	result    chan net.Conn
}

func (n *simulatedNode) useCore(cost time.Duration) {
	n.waitingCount.Add(1)
	n.core <- struct{}{}
	n.waitingCount.Add(-1)
	time.Sleep(cost)
	<-n.core
}

func (n *simulatedNode) runHandshake() {
	n.useCore(simulatedHandshakeCost)
	n.totalTime.Add(int64(simulatedHandshakeCost))
	n.gate.RecordHandshake(simulatedHandshakeCost)
}

func (n *simulatedNode) newLoadMeter() func() admission.CPULoad {
	previous := time.Now()
	return func() admission.CPULoad {
		elapsed := float64(time.Since(previous))
		previous = time.Now()
		return admission.CPULoad{
			LoopThreadCount: float64(n.callTime.Swap(0)) / elapsed, ProcessThreadCount: float64(n.totalTime.Swap(0)) / elapsed,
			IsSaturated: time.Duration(n.waitingCount.Load())*simulatedCallCost >= maxQueueDelay,
		}
	}
}

// dial repeats a dropped SYN every second.
func (n *simulatedNode) dial(ctx context.Context) (net.Conn, error) {
	for len(n.backlog) >= chooseBacklog(n.gate.GetAcceptInterval()) {
		if !wait.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
	queued := simulatedDial{time.Now(), make(chan net.Conn, 1)}
	n.backlog <- queued
	select {
	case connection := <-queued.result:
		if connection != nil {
			return connection, nil
		}
	case <-ctx.Done():
	}
	return nil, io.EOF
}

func (n *simulatedNode) acceptConnections(ctx context.Context) {
	for n.gate.WaitToAccept(ctx) {
		for isAccepted := false; !isAccepted; {
			select {
			case <-ctx.Done():
				return
			case queued := <-n.backlog:
				n.useCore(0)
				backlogTime := time.Since(queued.startTime)
				isAccepted = backlogTime <= maxBacklogTime
				if isAccepted {
					n.tasks.Go(func() { n.serveConnection(ctx, queued, backlogTime) })
				} else {
					close(queued.result)
				}
			}
		}
	}
}

func (n *simulatedNode) serveConnection(ctx context.Context, queued simulatedDial, backlogTime time.Duration) {
	n.runHandshake()
	if backlogTime > longBacklogTime {
		time.Sleep(getBatchDelay(&net.TCPAddr{}, time.Now()))
	}
	client, server := net.Pipe()
	defer server.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	queued.result <- client
	for input := bufio.NewReader(server); ; {
		if _, err := http.ReadRequest(input); err != nil {
			return
		}
		n.useCore(simulatedCallCost)
		n.callTime.Add(int64(simulatedCallCost))
		n.totalTime.Add(int64(simulatedCallCost))
		time.Sleep(simulatedStoreLatency)
		_, _ = io.WriteString(server, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n") // The next read repeats an error.
	}
}

// simulateStall returns the share of calls that succeed within a second, of those sent in the sixth second after a stall.
func simulateStall(t *testing.T, capacityShare float64, stallDuration time.Duration) (successShare float64) {
	const warmupDuration, recoveryDuration = 3 * time.Second, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		node := &simulatedNode{core: make(chan struct{}, 1), backlog: make(chan simulatedDial, 2*maxBacklog)}
		node.gate = admission.NewGate(admission.Config{UsesTLS: true, MeasureCPULoad: node.newLoadMeter()})
		node.tasks.Go(func() { node.gate.Run(ctx) })
		node.tasks.Go(func() { node.acceptConnections(ctx) })
		time.AfterFunc(warmupDuration, func() { node.useCore(stallDuration) })
		transport := awshttp.NewBuildableClient().GetTransport()
		transport.Proxy, transport.DialContext = nil, func(context.Context, string, string) (net.Conn, error) { return node.dial(ctx) }

		var calls sync.WaitGroup
		var successCount atomic.Int64
		interval, measureTime := time.Duration(float64(simulatedCallCost)/capacityShare), time.Now().Add(warmupDuration+stallDuration+recoveryDuration)
		for ; time.Since(measureTime) < time.Second; time.Sleep(interval) {
			calls.Go(func() {
				startTime := time.Now()
				ctx, cancel := context.WithTimeout(ctx, simulatedCallTimeout)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://node.invalid/", nil) // The URL is valid.
				if response, err := transport.RoundTrip(request); err == nil {
					response.Body.Close()
					if !startTime.Before(measureTime) && time.Since(startTime) < time.Second {
						successCount.Add(1)
					}
				}
			})
		}
		calls.Wait()
		cancel()
		node.tasks.Wait()
		transport.CloseIdleConnections()
		successShare = float64(successCount.Load()) * interval.Seconds()
	})
	return successShare
}

func TestGoSDKPoolRecoversFromAStallNearCapacity(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	successShare := simulateStall(t, 0.7, 5*time.Second)
	laminatest.LogExpectedFailure(t, successShare < 0.9,
		fmt.Sprintf("at 70%% of the capacity, %.0f%% of the calls succeed 5 s after a stall of 5 s, expected at least 90%%", 100*successShare))
}
