package simulation

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/base/invariants"
	"github.com/beacon-ledger/lamina/internal/eventloop"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/test/history"
)

const (
	methodForward  rpc.Method = 128
	methodSaveLog  rpc.Method = 129
	requestTimeout            = 5 * time.Second
	probeSize                 = 2
)

var errNodeStopped = errors.New("the API node is not running")

// apiNode is a host on which the parts of `lamina api` run, without HTTP.
type apiNode struct {
	name, zone   string
	cluster      *storetest.Cluster
	config       table.Config
	process      atomic.Pointer[apiProcess]
	forwardCount atomic.Int64
	// resumed is set while the process is paused, and closed afterwards.
	resumed atomic.Pointer[chan struct{}]
}

type apiProcess struct {
	ctx     context.Context // ends when the process is killed
	loop    *eventloop.Loop
	service *table.Service
	handler *protocol.Handler
	kill    func()
}

func (n *apiNode) startProcess() {
	if n.process.Load() != nil {
		return
	}
	host := n.cluster.Network.NewHost(n.name)
	loop := eventloop.NewPortable()
	connection := store.ConnectOnLoop(loop, host.Dial, n.cluster.Seeds, n.cluster.GetLocation(n.zone))
	n.cluster.ConfigureRelays(connection)
	config := n.config
	config.Store, config.DecodeWrite = connection, protocol.NewWriteDecoder()
	config.Logger, config.PeerAddress = n.cluster.Logger.With("node", n.name), n.name+":7000"
	config.Forward = func(ctx context.Context, address string, message []byte) ([]byte, error) {
		if len(message) > probeSize {
			n.forwardCount.Add(1)
		}
		return connection.Transport.Call(ctx, address, methodForward, message)
	}
	config.Identity.Region, config.GetLeaderRegion = n.cluster.GetLocation(n.zone).Region, connection.GetLeaderRegion
	config.Backup.Feed = connection.Feed
	config.Backup.CallPeer = func(ctx context.Context, address string, message []byte) ([]byte, error) {
		return connection.Transport.Call(ctx, address, methodSaveLog, message)
	}
	service := table.NewService(config)
	server := rpc.NewServerOnLoop(loop, host.Listen(config.PeerAddress))
	server.HandleBlocking(methodForward, service.HandleForward)
	if service.Backups != nil {
		server.HandleBlocking(methodSaveLog, service.Backups.HandleCall)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var background sync.WaitGroup
	background.Go(func() { service.Run(ctx) })
	n.process.Store(&apiProcess{ctx, loop, service, protocol.NewHandler(service), func() {
		if count := loop.GetStatistics().StallCount; count > 0 {
			invariants.Failf("%d jobs have blocked the event loop of %s", count, n.name)
		}
		host.Disconnect()
		cancel()
		go func() {
			background.Wait()
			server.Close()
			connection.Close()
			loop.Close()
		}()
	}})
}

func (n *apiNode) killProcess() {
	if process := n.process.Swap(nil); process != nil {
		process.kill()
	}
}

// sendRequest returns within requestTimeout. As over HTTP, the client cannot cancel the call.
func (n *apiNode) sendRequest(request history.Request, sendTime time.Time) (history.Response, error) {
	process := n.process.Load()
	if process == nil {
		return history.Response{}, errNodeStopped
	}
	ctx, cancel := context.WithTimeout(process.ctx, requestTimeout)
	defer cancel()
	responses := make(chan protocol.Response, 1)
	process.loop.Go(ctx, eventloop.PriorityNormal, func(ctx context.Context) {
		responses <- process.handler.Handle(ctx, &protocol.Request{
			Operation: request.Operation, Body: request.Body, AccessKeyID: "test", Region: "us-east-1", Rights: auth.GrantAll(),
			IdempotencyKey: request.IdempotencyKey, InvocationID: request.InvocationID, IsRetry: request.IsRetry, Time: sendTime,
		}, nil)
	})
	response := <-responses
	if n.process.Load() != process || n.resumed.Load() != nil {
		return history.Response{}, errNodeStopped
	}
	if response.InternalError != nil {
		n.cluster.Logger.Error("internal error", "node", n.name, "operation", request.Operation, "error", response.InternalError)
	}
	return history.Response{Status: response.Status, Body: response.Body, HasRetryAfter: response.RetryAfter > 0}, nil
}
