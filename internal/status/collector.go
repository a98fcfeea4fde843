package status

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// maxSchemaAge keeps a page that polls every second from reading every descriptor as often.
	maxSchemaAge      = 5 * time.Second
	directoryInterval = 10 * time.Second
	// maxNodeTimeout bounds the wait for nodes, of which the dead ones always use it up.
	maxNodeTimeout = 2 * time.Second
)

// Check reports on a part of the cluster whose state is in the store.
type Check func(context.Context, kv.Store) (health.Findings, error)

// BuiltInStore is the part of the built-in store that kv.Store does not cover.
type BuiltInStore interface {
	// GetStatus returns the leader's view.
	GetStatus(context.Context) (wire.ClusterStatus, error)
	// ListNodes returns the store nodes that the caller last heard of, without I/O.
	ListNodes() []wire.Node
}

// Collector builds Reports. It is safe for concurrent use. Only Store and Timeout are required.
type Collector struct {
	// Store may also implement BuiltInStore.
	Store kv.Store
	// Transport reaches the other nodes.
	Transport *rpc.Client
	// Seeds are the addresses of some store nodes.
	Seeds []string
	// Local is the Reporter of this process, if it is a node.
	Local  *Reporter
	Checks []Check
	// Timeout bounds the wait for the store. The wait for the nodes follows it.
	Timeout time.Duration

	schema atomic.Pointer[schema]
	// lastConsumers is the result of the last successful readConsumers.
	lastConsumers atomic.Pointer[map[uint32]*Consumer]
}

// observation is what the sources answered. assembleReport is a pure function of it.
type observation struct {
	// store is nil on FoundationDB, or with storeError.
	store      *wire.ClusterStatus
	storeError error
	// schema is nil if the catalog cannot be read. lastSchema may then be older, and still names ranges, since ids are never reused.
	schema, lastSchema *schema
	readError          error
	// heartbeats says which API nodes still write to the store, unless there is a heartbeatError.
	heartbeats     map[string]heartbeat.Heartbeat
	heartbeatError error
	// consumers is keyed by table id. Its keys are in another range than the catalog, which may be readable without it.
	// With a consumerError, it is the result of an earlier read, or nil.
	consumers     map[uint32]*Consumer
	consumerError error
	findings      []health.Findings
	// checkErrors has, for each check, the read failure that left its findings incomplete.
	checkErrors []error
	directory   directory
	// reachesPeers means that the collector has a Transport.
	reachesPeers bool
	// answers is keyed by address, and local is this process's report.
	answers map[string]answer
	local   *nodeReport
}

type answer struct {
	report nodeReport
	err    error
	// description is requested only from store nodes, after a storeError.
	description wire.NodeDescription
}

// Collect returns the cluster's state. It reports a failure as a problem.
func (c *Collector) Collect(ctx context.Context) *Report {
	seen := observation{reachesPeers: c.Transport != nil}
	c.observeStore(ctx, &seen)
	seen.readError = cmp.Or(seen.readError, seen.heartbeatError, seen.consumerError)
	if seen.storeError == nil { // A storeError is reported itself, and explains these.
		seen.readError = cmp.Or(seen.readError, cmp.Or(seen.checkErrors...))
	}
	c.observeNodes(ctx, &seen)
	return assembleReport(&seen)
}

// Run keeps Local's list of nodes current until ctx ends, for the reports during an outage.
func (c *Collector) Run(ctx context.Context) {
	var knownHash uint64
	for delay := sampleInterval; wait.Sleep(ctx, delay); delay = min(2*delay, directoryInterval) {
		readContext, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
		hash, err := heartbeat.ReadNodesHash(readContext, c.Store)
		if err == nil && (hash == 0 || hash != knownHash) {
			_, err = c.readHeartbeats(readContext)
		}
		if err == nil { // After a failure the last list stays.
			knownHash = hash
			c.recordStoreNodes()
		}
		cancel()
	}
}

func (c *Collector) recordStoreNodes() {
	if builtIn, isBuiltIn := c.Store.(BuiltInStore); isBuiltIn && c.Local != nil {
		c.Local.updateDirectory(func(known *directory) { known.StoreNodes = builtIn.ListNodes() })
	}
}

func (c *Collector) readHeartbeats(ctx context.Context) (map[string]heartbeat.Heartbeat, error) {
	heartbeats, err := heartbeat.ReadAll(ctx, c.Store)
	if err == nil && c.Local != nil {
		c.Local.updateDirectory(func(known *directory) { known.setAPINodes(heartbeats) })
		c.recordStoreNodes()
	}
	return heartbeats, err
}

func (c *Collector) observeStore(ctx context.Context, seen *observation) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var running sync.WaitGroup
	defer running.Wait()
	if builtIn, isBuiltIn := c.Store.(BuiltInStore); isBuiltIn {
		running.Go(func() {
			status, err := builtIn.GetStatus(ctx)
			seen.storeError = err
			if err != nil {
				return
			}
			seen.store = &status
			for _, node := range status.Nodes {
				seen.directory.StoreNodes = append(seen.directory.StoreNodes, node.Node)
			}
		})
	}
	running.Go(func() {
		seen.heartbeats, seen.heartbeatError = c.readHeartbeats(ctx)
		seen.directory.setAPINodes(seen.heartbeats)
	})
	running.Go(func() {
		seen.schema, seen.readError = c.getSchema(ctx)
		seen.lastSchema = c.schema.Load()
	})
	running.Go(func() {
		read := func(transaction *kv.Transaction) (err error) {
			seen.consumers, err = readConsumers(ctx, transaction)
			return err
		}
		seen.consumerError = kv.RunTransaction(ctx, c.Store, kv.PriorityDefault, read)
		if seen.consumerError == nil {
			c.lastConsumers.Store(new(seen.consumers))
		} else {
			seen.consumers = *cmp.Or(c.lastConsumers.Load(), new(map[uint32]*Consumer))
		}
	})
	seen.findings, seen.checkErrors = make([]health.Findings, len(c.Checks)), make([]error, len(c.Checks))
	for index, check := range c.Checks {
		running.Go(func() { seen.findings[index], seen.checkErrors[index] = runCheck(ctx, check, c.Store) })
	}
}

// runCheck returns an error only if the store cannot be read. It adds any other failure to the findings.
func runCheck(ctx context.Context, check Check, store kv.Store) (health.Findings, error) {
	findings, err := check(ctx, store)
	if err == nil || ctx.Err() != nil || errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrOverloaded) {
		return findings, err
	}
	findings.Problems = append(findings.Problems, health.Problem{Message: "a check failed: " + err.Error(), Action: "Run `lamina verify`, and read the API nodes' logs."})
	return findings, nil
}

func (c *Collector) getSchema(ctx context.Context) (current *schema, err error) {
	if cached := c.schema.Load(); cached != nil && time.Since(cached.readTime) < maxSchemaAge {
		return cached, nil
	}
	err = kv.RunTransaction(ctx, c.Store, kv.PriorityDefault, func(transaction *kv.Transaction) (err error) {
		current, err = readSchema(ctx, transaction)
		return err
	})
	if err != nil {
		return nil, err
	}
	c.schema.Store(current)
	return current, nil
}

func (c *Collector) observeNodes(ctx context.Context, seen *observation) {
	if c.Local != nil {
		seen.local = new(c.Local.buildReport())
	}
	if seen.storeError != nil || seen.readError != nil {
		known := c.recallDirectory(ctx)
		if seen.storeError != nil {
			seen.directory.StoreNodes = known.StoreNodes
		}
		if seen.heartbeatError != nil {
			seen.directory.APINodes = known.APINodes
		}
	}
	if c.Transport == nil {
		return
	}
	addresses := seen.directory.listAPIAddresses()
	apiNodeCount := len(addresses)
	for _, node := range seen.directory.StoreNodes {
		addresses = append(addresses, node.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, min(c.Timeout, maxNodeTimeout))
	defer cancel()
	answers := make([]answer, len(addresses))
	var running sync.WaitGroup
	for index, address := range addresses {
		running.Go(func() {
			answers[index].report, answers[index].err = getNodeReport.Call(ctx, c.Transport, address, struct{}{})
		})
		if seen.storeError != nil && index >= apiNodeCount {
			running.Go(func() {
				answers[index].description, _ = wire.DescribeNode.Call(ctx, c.Transport, address, struct{}{}) // Asking for its report names the failure.
			})
		}
	}
	running.Wait()
	seen.answers = map[string]answer{}
	for index, address := range addresses {
		seen.answers[address] = answers[index]
	}
}

// recallDirectory returns this node's last list of nodes, or else that of the first
// seed to answer with one. Without either, it lists the seeds themselves.
func (c *Collector) recallDirectory(ctx context.Context) (known directory) {
	if c.Local != nil {
		known = c.Local.getDirectory()
	}
	if len(known.StoreNodes) > 0 || len(c.Seeds) == 0 {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, min(c.Timeout, maxNodeTimeout))
	defer cancel()
	replies := make(chan directory, len(c.Seeds))
	for _, address := range c.Seeds {
		go func() {
			reply, _ := getDirectory.Call(ctx, c.Transport, address, struct{}{}) // Asking for its report names the failure.
			replies <- reply
		}()
	}
	for _, address := range c.Seeds {
		if reply := <-replies; len(reply.StoreNodes) > 0 {
			return reply
		}
		known.StoreNodes = append(known.StoreNodes, wire.Node{Name: address, Address: address})
	}
	return known
}
