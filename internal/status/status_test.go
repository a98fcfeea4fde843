package status

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/beacon-ledger/lamina/internal/admission"
	"github.com/beacon-ledger/lamina/internal/api/auth"
	"github.com/beacon-ledger/lamina/internal/api/protocol"
	"github.com/beacon-ledger/lamina/internal/base/health"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/heartbeat"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/internal/table"
	"github.com/beacon-ledger/lamina/internal/table/stream"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// testCluster is a simulated store of three nodes with two API nodes.
type testCluster struct {
	*storetest.Cluster
	t        *testing.T
	apiNodes []*testAPINode
	// retiredAccessKey is the one id that the API nodes no longer accept.
	retiredAccessKey atomic.Value
}

// testAPINode has a real table layer, and three metrics of the HTTP server.
type testAPINode struct {
	host       *simnet.Host
	stop       func()
	reporter   *Reporter
	collector  *Collector
	handler    *protocol.Handler
	registry   *prometheus.Registry
	durations  *prometheus.HistogramVec
	errors     *prometheus.CounterVec
	tableCalls *prometheus.CounterVec
}

func runCluster(t *testing.T, test func(*testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{Cluster: storetest.Start(t, storetest.Options{NodeCount: 3}), t: t}
		for _, machine := range c.Machines {
			NewReporter(machine.Name, machine.GetLocation(), "v1.2.3").Serve(machine.GetServer())
		}
		c.apiNodes = []*testAPINode{c.startAPINode("api-0"), c.startAPINode("api-1")}
		laminatest.WaitUntil(t, "a healthy cluster", func() error {
			if report := c.collect(); !report.IsHealthy || len(report.APINodes) < 2 {
				return fmt.Errorf("%s", report.BuildView())
			}
			return nil
		})
		test(c)
	})
}

func (c *testCluster) startAPINode(name string) *testAPINode {
	registry, connection, address := prometheus.NewRegistry(), c.Connect(name, "zone-0"), name+":7100"
	service := table.NewService(table.Config{Store: connection, Registerer: registry, PeerAddress: address, Identity: heartbeat.Identity{Name: name, Zone: "zone-0"},
		Forward: func(context.Context, string, []byte) ([]byte, error) { return nil, io.EOF }})
	node := &testAPINode{
		host: c.Network.NewHost(name), reporter: NewReporter(name, wire.Location{Zone: "zone-0"}, "v1.2.4"), handler: protocol.NewHandler(service), registry: registry,
		durations:  promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{Name: durationMetric, NativeHistogramBucketFactor: 1.1}, []string{"operation"}),
		errors:     promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: errorMetric}, []string{"operation", "code"}),
		tableCalls: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: tableMetric}, []string{"table"}),
	}
	node.collector = &Collector{Store: connection, Transport: connection.Transport, Seeds: c.Seeds, Local: node.reporter, Timeout: time.Second}
	server, monitor := rpc.NewServer(node.host.Listen(address)), NewMonitor(registry, service)
	readiness := NewReadiness(func(ctx context.Context) error {
		_, err := connection.GetReadVersion(ctx)
		return err
	}, registry)
	node.reporter.SetMonitor(monitor, readiness)
	node.reporter.Serve(server)
	hasAccessKey := func(id string) bool { return c.retiredAccessKey.Load() != id }
	gate := admission.NewGate(admission.Config{HasAccessKey: hasAccessKey})
	ctx, cancel := context.WithCancel(admission.WithGate(c.t.Context(), gate))
	var running sync.WaitGroup
	for _, run := range []func(context.Context){service.Run, monitor.Run, readiness.Run, node.collector.Run} {
		running.Go(func() { run(ctx) })
	}
	node.stop = func() {
		cancel()
		running.Wait()
		server.Close()
	}
	c.t.Cleanup(node.stop)
	return node
}

// collect is `lamina status`: a new process that knows only the seeds.
func (c *testCluster) collect() *Report {
	connection := c.Connect("operator", "")
	defer connection.Close()
	return (&Collector{Store: connection, Transport: connection.Transport, Seeds: c.Seeds, Timeout: time.Second}).Collect(c.t.Context())
}

// countCalls records one second of calls. An empty errorCode means a success.
func (n *testAPINode) countCalls(operation, errorCode string, callsPerSecond int, latency time.Duration) {
	for range callsPerSecond {
		n.durations.WithLabelValues(operation).Observe(latency.Seconds())
		if errorCode != "" {
			n.errors.WithLabelValues(operation, errorCode).Inc()
		}
	}
}

// startRepeating calls step every second until stop is called, and returns after a whole window of samples.
func (c *testCluster) startRepeating(step func()) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		// The first delay keeps a step and a sample from falling on one instant.
		for delay := 333 * time.Nanosecond; wait.Sleep(ctx, delay); delay = sampleInterval {
			step()
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	time.Sleep((windowSampleCount + 1) * sampleInterval)
	return stop
}

func (c *testCluster) sendCall(operation, body string) protocol.Response {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	request := &protocol.Request{Operation: operation, Body: []byte(body), Region: "eu-west-1", Rights: auth.GrantAll()}
	return c.apiNodes[1].handler.Handle(ctx, request, nil)
}

func (c *testCluster) requireSuccess(operation, body string) (result map[string]any) {
	c.t.Helper()
	response := c.sendCall(operation, body)
	if err := json.Unmarshal(response.Body, &result); err != nil || response.ErrorCode != "" {
		c.t.Fatalf("%s: %s", operation, response.Body)
	}
	return result
}

// requireText compares words, not their spacing.
func requireText(t *testing.T, report *Report, expected ...string) {
	t.Helper()
	text := report.BuildView().String()
	for _, part := range expected {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), part) {
			t.Errorf("expected %q in:\n%s", part, text)
		}
	}
	for _, problem := range report.Details {
		if problem.Action == "" {
			t.Errorf("the problem %q has no action", problem.Message)
		}
	}
}

func TestTrafficIsThatOfAllAPINodes(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startRepeating(func() {
			c.apiNodes[0].countCalls("GetItem", "", 100, 2*time.Millisecond)
			c.apiNodes[1].countCalls("Query", "", 300, 2*time.Millisecond)
			c.apiNodes[1].countCalls("PutItem", "ConditionalCheckFailedException", 50, 20*time.Millisecond)
		})
		for _, report := range []*Report{c.collect(), c.apiNodes[0].collector.Collect(c.t.Context())} {
			requireText(c.t, report, "HEALTHY. Further failures tolerated: 1 store node, 1 API node Answered: 400 reads/s, 50 writes/s", "Throttling: none",
				"api-0 zone-0 api-0:7100 up v1.2.4 100 0", "api-1 zone-0 api-1:7100 up v1.2.4 300 50", "v1.2.3")
			laminatest.RequireEqual(c.t, "API node count", len(report.APINodes), 2)
		}
	})
}

func TestRefusedCallsAreErrorsAndNotTraffic(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		stop := c.startRepeating(func() {
			c.apiNodes[0].countCalls("PutItem", "", 9, time.Millisecond)
			c.apiNodes[0].countCalls("PutItem", "ThrottlingException", 91, time.Millisecond)
			c.apiNodes[1].countCalls("GetItem", "", 80, time.Millisecond)
			c.apiNodes[1].countCalls("GetItem", "ServiceUnavailable", 20, time.Millisecond)
		})
		requireText(c.t, c.collect(), "NOT HEALTHY", "Answered: 80 reads/s, 9 writes/s", "Errors: 91/s throttled, 20/s failed: 56% of all calls",
			"46% of all calls are throttled, on 1 of 2 API nodes; the worst is api-0 with 91%", "10% of all calls fail", "Throttling: API nodes refuse 46% of all calls")
		stop()
		time.Sleep(windowSampleCount * sampleInterval)
		laminatest.RequireEqual(c.t, "problems after the errors have ended", c.collect().Problems, []string{})

		c.startRepeating(func() {
			c.apiNodes[0].countCalls("GetItem", "", 95, time.Millisecond)
			c.apiNodes[0].countCalls("Scan", "ThrottlingException", 5, time.Millisecond)
		})
		requireText(c.t, c.collect(), "HEALTHY. Further failures tolerated: 1 store node, 1 API node - warning: 5% of all calls are throttled")
	})
}

func TestLatencyIsWithinFivePercent(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Microsecond, 26 * time.Millisecond, 5100 * time.Millisecond, 29 * time.Second} {
		durations := prometheus.NewHistogram(prometheus.HistogramOpts{Name: durationMetric, NativeHistogramBucketFactor: 1.1})
		registry := prometheus.NewRegistry()
		registry.MustRegister(durations)
		for range 10 {
			durations.Observe(latency.Seconds() / 100)
		}
		durations.Observe(latency.Seconds())
		observed := gatherSample(registry).calls[otherCall].Durations
		for quantile, expected := range map[float64]float64{0.5: latency.Seconds() / 100, 0.99: latency.Seconds()} {
			if ratio := *observed.estimateQuantile(quantile) / expected; ratio < 0.95 || ratio > 1.05 {
				t.Errorf("quantile %v is %.3f times the expected %v s", quantile, ratio, expected)
			}
		}
	}
}

func TestDeadNodesAreListedWithoutFigures(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.Network.SetIsolated("api-1", true)
		c.Machines[2].Crash()
		time.Sleep(90 * time.Second)
		requireText(c.t, c.collect(), "NOT HEALTHY", "warning: API node api-1 in zone zone-0 does not answer; API nodes that still serve: 1 of 2, so one more failure stops every call Restart",
			"api-1 zone-0 api-1:7100 no answer - - - - - - -",
			"node store-2 is down Start it.", "store-2 zone-2 sequencer log storage down - 1 - - - - - -")

		c.Network.SetIsolated("api-0", true)
		time.Sleep(5 * time.Second)
		requireText(c.t, c.collect(), "no API node answers")
	})
}

func TestFailoverNeverReportsALostRange(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		leader := c.collect().Leader
		c.Machines[slices.IndexFunc(c.Machines, func(machine *storetest.Machine) bool { return machine.Name == leader })].Crash()
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if status := c.GetStatus(); status.UnavailableRangeCount > 0 {
				c.t.Fatalf("%d ranges are unavailable, with the problems %q", status.UnavailableRangeCount, status.Problems)
			}
		}
		requireText(c.t, c.collect(), "tolerated: 0 store nodes, 1 API node - node "+leader+" is down")
	})
}

func TestFirewallBeforeTheAPINodesIsOnlyAWarning(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.Network.Block("operator", "api-0")
		c.Network.Block("operator", "api-1")
		requireText(c.t, c.collect(), "HEALTHY. Further failures tolerated: 1 store node, 1 API node - warning: the calls of 2 API nodes are missing here", "api-1:7100 unreachable")
	})
}

func TestStoppedAPINodeIsNotListed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.apiNodes[1].stop()
		report := c.collect()
		laminatest.RequireEqual(c.t, "API node count", len(report.APINodes), 1)
		laminatest.RequireEqual(c.t, "problems and warnings", report.Details, []health.Problem{})
	})
}

func TestHeadlineCountsTheAPINodesThatMayFail(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.apiNodes[1].stop()
		requireText(c.t, c.collect(), "Further failures tolerated: 1 store node, 0 API nodes")
		c.apiNodes[0].stop()
		requireText(c.t, c.collect(), "No API node is serving calls. Further failures tolerated: 1 store node Throttling")
	})
}

func TestNoCallIsAnsweredIfAllAreRefused(t *testing.T) {
	rates := calls{Durations: histogram{0: 0.1, 1: 0.2}, Refused: 0.3}
	traffic := sumTraffic(&activity{Calls: map[callKind]calls{writeCall: rates}})
	laminatest.RequireEqual(t, "answered writes per second", traffic.Writes, 0.0)
}

func TestClusterWithTablesAndNoAPINodeIsNotHealthy(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.requireSuccess("CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"}]}`)
		for _, node := range c.apiNodes {
			node.stop()
		}
		requireText(c.t, c.collect(), "NOT HEALTHY", "no API node answers Start an API node.")
	})
}

func TestOutageNamesTheSilentNodes(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		time.Sleep(directoryInterval)
		c.Network.SetIsolated("store-1", true)
		c.Network.SetIsolated("store-2", true)
		c.startRepeating(func() { c.apiNodes[1].countCalls("PutItem", "ServiceUnavailable", 1000, 5100*time.Millisecond) })
		const outage = "UNAVAILABLE. - every call fails, because the store has no leader: 2 of 3 store nodes do not answer"
		requireText(c.t, c.collect(), outage, "Start the store nodes")
		if text := c.collect().BuildView().String(); strings.Contains(text, "lamina recover") {
			c.t.Errorf("a command that can lose data is suggested for nodes that are only silent:\n%s", text)
		}
		requireText(c.t, c.apiNodes[0].collector.Collect(c.t.Context()), outage+" (store-1, store-2)",
			"Answered: 0 reads/s, 0 writes/s", "1,000/s failed: 100% of all calls", "store-0 zone-0 sequencer log storage up v1.2.3 - -")

		c.Network.SetIsolated("api-1", true)
		requireText(c.t, c.apiNodes[0].collector.Collect(c.t.Context()), "API node api-1 in zone zone-0 does not answer")
	})
}

func TestNodeOfAnotherProtocolIsNamed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		machine := c.Machines[2]
		machine.Crash()
		listener := c.Network.NewHost(machine.Name).Listen(machine.Address)
		defer listener.Close()
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				_, _ = io.WriteString(socket, "LMNR\x63")
				_ = socket.Close()
			}
		}()
		time.Sleep(10 * time.Second)
		requireText(c.t, c.collect(), "store node store-2:", fmt.Sprint("protocol version 99, and this program speaks version ", rpc.ProtocolVersion), "upgrades.md", "other protocol")
	})
}

func TestProblemsOfNodesAndChecksAreListed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		for _, node := range c.apiNodes {
			node.reporter.AddCheck(func() []health.Problem {
				return health.CheckExpiry("the certificate", time.Now().Add(24*time.Hour), "Renew it.")
			})
		}
		collector := &Collector{Store: c.Admin, Transport: c.Admin.Transport, Timeout: time.Second, Checks: []Check{func(context.Context, kv.Store) (health.Findings, error) {
			return health.Findings{Facts: []health.Fact{{Name: "Backup", Value: "none"}}}, nil
		}}}
		requireText(c.t, collector.Collect(c.t.Context()), "HEALTHY. Further failures tolerated: 1 store node, 1 API node - warning: on api-0, api-1: the certificate expires on 2000-01-02", "Backup: none")
		c.apiNodes[1].reporter.AddCheck(func() []health.Problem { return []health.Problem{{Message: "a reload failed", Action: "Fix it."}} })
		requireText(c.t, c.collect(), "NOT HEALTHY. Further failures tolerated: 1 store node, 1 API node - on api-1: a reload failed Fix it. - warning")
	})
}

func TestTablesConsumersAndHotRangesHaveNames(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		created := c.requireSuccess("CreateTable", `{"TableName":"payments","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"id","KeyType":"HASH"}],
			"AttributeDefinitions":[{"AttributeName":"id","AttributeType":"S"},{"AttributeName":"state","AttributeType":"S"}],
			"GlobalSecondaryIndexes":[{"IndexName":"by-state","KeySchema":[{"AttributeName":"state","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}],
			"StreamSpecification":{"StreamEnabled":true,"StreamViewType":"KEYS_ONLY"}}`)
		putItems := func(count int) {
			for index := range count {
				c.requireSuccess("PutItem", fmt.Sprintf(`{"TableName":"payments","Item":{"id":{"S":"secret-%d"},"state":{"S":"%d"}}}`, index, time.Now().Unix()))
				time.Sleep(100 * time.Millisecond)
			}
		}
		putItems(100)
		requireText(c.t, c.collect(), "payments - none seen", "%), ")

		named := c.apiNodes[0].collector.NameRanges(c.t.Context(), []wire.RangeStatus{{BeginPrefix: "10", EndPrefix: "11"}})
		laminatest.RequireEqual(c.t, "content of the items' range", named[0].Content, "table payments")

		time.Sleep(90 * time.Second)
		arn := created["TableDescription"].(map[string]any)["LatestStreamArn"]
		shard := c.requireSuccess("DescribeStream", fmt.Sprintf(`{"StreamArn":%q}`, arn))["StreamDescription"].(map[string]any)["Shards"].([]any)[0]
		iterator := c.requireSuccess("GetShardIterator", fmt.Sprintf(`{"StreamArn":%q,"ShardId":%q,"ShardIteratorType":"TRIM_HORIZON"}`, arn, shard.(map[string]any)["ShardId"]))["ShardIterator"]
		readPage := func() {
			iterator = c.requireSuccess("GetRecords", fmt.Sprintf(`{"ShardIterator":%q}`, iterator))["NextShardIterator"]
		}
		readPage()
		time.Sleep(stream.ConsumerLagWindow)
		report := c.collect()
		requireText(c.t, report, "warning: a consumer of payments is", " s behind, last read ", " ago 0 - 100 2.4 KiB", "payments by-state - 0 0 100 2.4 KiB")
		if age := report.Tables[0].Usage.AgeSeconds; age == nil || *age <= 0 || *age > 90 {
			c.t.Errorf("expected the age of a measurement after the last write in:\n%s", report.BuildView())
		}
		if lag := report.Tables[0].Consumer.LagSeconds; lag < 95 || lag > 115 {
			c.t.Errorf("the lag is %v s, expected the age of the first record, just over 100 s", lag)
		}
		if encoded, _ := json.Marshal(report); strings.Contains(string(encoded), "secret") {
			c.t.Errorf("the report holds item data: %s", encoded)
		}
		stop := c.startRepeating(readPage)
		requireText(c.t, c.collect(), "payments - caught up")
		stop()
		time.Sleep(35 * time.Second)
		requireText(c.t, c.collect(), "payments - caught up, last read 3")
		time.Sleep(30 * time.Second)
		requireText(c.t, c.collect(), "warning: no consumer has read the stream of payments for 6", "payments - stopped 6")
	})
}
