package protocolmodel

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

var (
	apiNodeCount     = flag.Int("api-nodes", 2, "count of API nodes")
	logNodeCount     = flag.Int("log-nodes", 3, "count of log nodes")
	storageNodeCount = flag.Int("storage-nodes", 3, "count of storage nodes")
	callRate         = flag.Float64("rate", 13750, "calls per second of each API node")
	measuredDuration = flag.Duration("duration", 100*time.Millisecond, "simulated time that is measured")
	forcesRelays     = flag.Bool("force-relays", false, "use relays and proxies at any cluster size")
	syncLatency      = flag.Duration("sync-latency", 800*time.Microsecond, "duration of a disk sync")
)

const (
	voterCount            = 5
	endpointsPerGenerator = 4
	merchantsPerAPINode   = 25_000
	warmUpDuration        = 250 * time.Millisecond
)

// model is one run. Each API node has a generator's host beside it.
type model struct {
	t        *testing.T
	cluster  *storetest.Cluster
	network  *network
	workload workload
	clients  []*store.Connection
	metrics  *prometheus.Registry // of the first client

	mutex                         sync.Mutex
	writeLatencies, readLatencies []time.Duration
}

func getRoles(index int) []wire.Role {
	switch {
	case index < voterCount:
		return []wire.Role{wire.RoleSequencer}
	case index < voterCount+*logNodeCount:
		return []wire.Role{wire.RoleLog}
	default:
		return []wire.Role{wire.RoleStorage}
	}
}

// splitKeySpaces returns the split keys once their ranges have moved.
func splitKeySpaces(t *testing.T, cluster *storetest.Cluster, rangeCount int) [][]byte {
	time.Sleep(3 * time.Second)
	splitKeys := listSplitKeys(rangeCount)
	if err := cluster.Admin.SplitAt(t.Context(), splitKeys); err != nil {
		t.Fatal(err)
	}
	for isMoving := true; isMoving; isMoving = cluster.GetStatus().MovingRangeCount > 0 {
		time.Sleep(2 * time.Second)
	}
	return splitKeys
}

func startModel(t *testing.T) *model {
	seed := rand.Uint64()
	m := &model{t: t, network: newNetwork(seed), metrics: prometheus.NewRegistry()}
	m.workload.merchantCount = float64(merchantsPerAPINode * *apiNodeCount)
	m.workload.paymentsPerSecond = *callRate * float64(*apiNodeCount) * 3 / 22
	m.cluster = storetest.Start(t, storetest.Options{
		NodeCount: voterCount + *logNodeCount + *storageNodeCount, GetRoles: getRoles, Seed: seed, SyncLatency: *syncLatency,
		ForcesRelays: *forcesRelays,
	})
	splitKeys := splitKeySpaces(t, m.cluster, *storageNodeCount)
	m.cluster.Network.SetLatencyModel(m.network.sendSegment)
	for i := range *apiNodeCount {
		client := m.cluster.Connect(fmt.Sprint("api-", i), storetest.GetZone(i))
		if _, _, err := client.GetFresh(t.Context(), splitKeys); err != nil { // opens the connections
			t.Fatal(err)
		}
		m.clients = append(m.clients, client)
	}
	m.clients[0].RegisterMetrics(m.metrics)
	return m
}

// runCall makes a call through the API node at index, with the HTTP exchange.
func (m *model) runCall(index int, isMeasured bool) {
	host := fmt.Sprint("api-", index)
	generator := fmt.Sprint("generator-", (index+rand.IntN(endpointsPerGenerator))%*apiNodeCount)
	startTime := time.Now()
	time.Sleep(m.network.sendPacket(generator, host))
	isWrite, err := m.workload.runCall(m.t.Context(), m.clients[index])
	time.Sleep(m.network.sendPacket(host, generator))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case err != nil:
		m.t.Errorf("a call failed with no fault: %v", err)
	case isMeasured && isWrite:
		m.writeLatencies = append(m.writeLatencies, time.Since(startTime))
	case isMeasured:
		m.readLatencies = append(m.readLatencies, time.Since(startTime))
	}
}

// runLoad returns the packets that each host sent during the measured time.
func (m *model) runLoad() (packetCounts map[string]int) {
	startTime := time.Now().Add(warmUpDuration)
	endTime := startTime.Add(*measuredDuration)
	var calls sync.WaitGroup
	defer calls.Wait()
	for index := range m.clients {
		calls.Go(func() {
			for time.Now().Before(endTime) {
				time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / *callRate))
				isMeasured := time.Now().After(startTime)
				calls.Go(func() { m.runCall(index, isMeasured) })
			}
		})
	}
	time.Sleep(warmUpDuration)
	m.network.takePacketCounts()
	time.Sleep(*measuredDuration)
	return m.network.takePacketCounts()
}

func formatLatency(samples []time.Duration) string {
	slices.Sort(samples)
	return fmt.Sprintf("%.1f / %.1f ms", samples[len(samples)/2].Seconds()*1e3, samples[len(samples)*99/100].Seconds()*1e3)
}

// formatPacketRates returns the mean rate of each role, without HTTP.
func (m *model) formatPacketRates(packetCounts map[string]int) string {
	hostsByRole, leader := map[string][]string{}, m.cluster.FindLeader()
	for _, machine := range m.cluster.Machines {
		role := string(machine.Roles[0])
		if machine == leader {
			role = "leader"
		}
		hostsByRole[role] = append(hostsByRole[role], machine.Name)
	}
	for index := range m.clients {
		host := fmt.Sprint("api-", index)
		hostsByRole["api"] = append(hostsByRole["api"], host)
		packetCounts[host] -= packetCounts[fmt.Sprint("generator-", index)]
	}
	var text string
	for _, role := range slices.Sorted(maps.Keys(hostsByRole)) {
		total := 0
		for _, host := range hostsByRole[role] {
			total += packetCounts[host]
		}
		text += fmt.Sprintf(" %s %.0f", role, float64(total)/float64(len(hostsByRole[role]))/measuredDuration.Seconds())
	}
	return text
}

// formatSteps returns the mean duration of each kind of exchange with the store.
func (m *model) formatSteps() string {
	var text string
	for _, family := range m.gatherMetrics() {
		for _, metric := range family.GetMetric() {
			if histogram := metric.GetHistogram(); histogram.GetSampleCount() > 0 {
				text += fmt.Sprintf(" %s %.1f", metric.GetLabel()[0].GetValue(), histogram.GetSampleSum()*1e3/float64(histogram.GetSampleCount()))
			}
		}
	}
	return text
}

// formatProxyCalls returns the counts of one API node since its start.
func (m *model) formatProxyCalls() string {
	var text string
	for _, family := range m.gatherMetrics() {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "lamina_store_proxy_calls_total" {
				text += fmt.Sprintf(" %s %.0f", metric.GetLabel()[0].GetValue(), metric.GetCounter().GetValue())
			}
		}
	}
	return text
}

func (m *model) gatherMetrics() []*dto.MetricFamily {
	families, err := m.metrics.Gather()
	if err != nil {
		m.t.Fatal(err)
	}
	return families
}

func TestPeakModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startModel(t)
		packetCounts := m.runLoad()
		t.Logf("p50 / p99: write %s, read %s", formatLatency(m.writeLatencies), formatLatency(m.readLatencies))
		t.Logf("packets sent per second:%s", m.formatPacketRates(packetCounts))
		t.Logf("mean ms on one API node:%s", m.formatSteps())
		t.Logf("its calls through a proxy:%s", m.formatProxyCalls())
		m.cluster.CompareReplicas()
	})
}
