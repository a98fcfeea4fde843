package placement

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// The model's key space has cellCount cells, each with its own load.
const cellCount = 0xFE00

func getCellKey(cell int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(cell)) }

func getCell(key []byte) int { return int(binary.BigEndian.Uint16(append(slices.Clone(key), 0, 0))) }

// model runs placement against ideal storage nodes, which copy a range in one round.
type model struct {
	*cluster
	t      testing.TB
	state  wire.SequencerState
	clock  time.Time
	random *rand.Rand
	cells  []wire.Load
	// silent nodes send no report. editReport may change any other.
	silent                map[wire.NodeID]bool
	editReport            func(*wire.Report)
	roundCount, moveCount int
	// responses holds the answer to each node's last report.
	responses map[wire.NodeID]wire.ReportResponse
}

func newTestNode(index int) wire.Node {
	name := fmt.Sprintf("node-%d", index+1)
	return wire.Node{Name: name, Address: name, Zone: fmt.Sprint(index % 3), Roles: []wire.Role{wire.RoleLog, wire.RoleStorage}}
}

func newModel(t testing.TB, nodeCount int) *model {
	var nodes []wire.Node
	for index := range nodeCount {
		nodes = append(nodes, newTestNode(index))
	}
	m := &model{
		cluster: newCluster(Policy{}), t: t, clock: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 1)),
		cells: make([]wire.Load, cellCount), silent: map[wire.NodeID]bool{}, editReport: func(*wire.Report) {},
		responses: map[wire.NodeID]wire.ReportResponse{},
		state:     wire.SequencerState{ActiveVoterCount: 5, TargetVoterCount: 3, Voters: make([]wire.Voter, 5)},
	}
	m.state.Topology = &wire.Topology{}
	m.commitChanges(NewGenesis(nodes, 3))
	m.runFor(time.Second)
	return m
}

func (m *model) commitChanges(changes []wire.Change) {
	m.state.Topology = m.state.Topology.Apply(changes)
	m.observeState(m.state, m.clock)
	m.moveCount += countMatches(changes, func(change wire.Change) bool { return change.Assign != nil && len(change.Assign.Learners) > 0 })
}

func (m *model) splitEvenly(rangeCount int) {
	var keys [][]byte
	for index := range rangeCount {
		keys = append(keys, getCellKey(1+index*cellCount/rangeCount))
	}
	m.commitChanges(m.planScatteredSplits(selectMatches(keys, func(key []byte) bool { return m.findRange(key) == nil })))
}

func (m *model) changeLeader() {
	m.cluster = newCluster(m.policy)
	m.commitChanges(nil)
}

// measureRange sums the cells of a range, with 5% of noise on the rates.
func (m *model) measureRange(r *rangeState) wire.RangeReport {
	report, begin, end := wire.RangeReport{Begin: r.Begin}, getCell(r.Begin), getCell(r.end)
	for _, cell := range m.cells[begin:end] {
		report.Add(cell)
	}
	var lower wire.Load
	const partCount = 16
	for cell := begin; cell < end-1; cell++ {
		lower.Add(m.cells[cell])
		if partCount*lower.WriteKeys > int64(len(report.LoadSplitKeys)+1)*report.WriteKeys {
			report.LoadSplitKeys = append(report.LoadSplitKeys, getCellKey(cell+1))
		}
	}
	if report.Bytes > m.responses[r.Replicas[0]].MaxUnsplitBytes {
		report.SizeSplitKey = getCellKey((begin + end) / 2)
	}
	report.WriteKeys = int64(float64(report.WriteKeys) * (1 + 0.05*m.random.NormFloat64()))
	return report
}

func (m *model) sendReports() {
	loads := map[wire.NodeID][]wire.RangeReport{}
	for i := 0; m.roundCount%10 == 0 && i < len(m.ranges); i++ {
		report := m.measureRange(m.ranges[i])
		for _, id := range m.ranges[i].Replicas {
			loads[id] = append(loads[id], report)
		}
	}
	for _, node := range m.nodes {
		report := wire.Report{Node: node.ID, DiskTotalBytes: 1 << 40, DiskFreeBytes: 1 << 38, Log: &wire.LogReport{}, Storage: &wire.StorageReport{
			Epoch: m.Topology.Epoch, AppliedVersion: m.Version, DurableVersion: m.Version - m.Version%wire.VersionsIn(wire.FlushInterval),
			Load: &wire.LoadReport{Epoch: m.Topology.Epoch, Ranges: loads[node.ID]},
		}}
		report.ProcessID = node.ProcessID
		report.Storage.State, report.Storage.OldestVersion, report.Storage.CopiedPageCount = wire.StorageCurrent, report.Storage.DurableVersion, m.roundCount
		m.editReport(&report)
		report.Storage.DurableVersion = min(report.Storage.DurableVersion, report.Storage.AppliedVersion)
		if !m.silent[node.ID] {
			if err := m.observeReport(report); err != nil {
				m.t.Fatal(err)
			}
			m.responses[node.ID] = m.answerReport(node)
		}
	}
}

func (m *model) runFor(duration time.Duration) {
	for range duration / planInterval {
		m.roundCount++
		m.clock, m.state.Version = m.clock.Add(planInterval), m.state.Version+wire.VersionsIn(planInterval)
		m.observeState(m.state, m.clock)
		m.sendReports()
		m.updateAdmission()
		changes, trimVersion := m.planChanges()
		m.updateCatchUp()
		m.state.TrimVersion = trimVersion
		m.commitChanges(changes)
	}
}

// editReportsOf applies edit to the reports of ids from now on, in place of any earlier edit.
func (m *model) editReportsOf(edit func(*wire.Report), ids ...wire.NodeID) {
	m.editReport = func(report *wire.Report) {
		if slices.Contains(ids, report.Node) {
			edit(report)
		}
	}
}

func (m *model) expectReplicas(expected ...wire.NodeID) {
	m.t.Helper()
	if actual := slices.Sorted(slices.Values(m.ranges[0].Replicas)); !slices.Equal(actual, expected) {
		m.t.Fatalf("replicas %v, expected %v", actual, expected)
	}
}

func (m *model) expectSettled() {
	m.t.Helper()
	if status := m.getStatus(); !status.IsHealthy || status.MovingRangeCount > 0 {
		m.t.Fatalf("problems %q, %d moving ranges", status.Problems, status.MovingRangeCount)
	}
}

// getMaxRatio returns the largest ratio of a node's value to the mean.
func (m *model) getMaxRatio(getValue func(wire.NodeStatus) int64) float64 {
	var sum, largest int64
	for _, node := range m.describeNodes() {
		sum, largest = sum+getValue(node), max(largest, getValue(node))
	}
	return float64(largest) * float64(len(m.nodes)) / float64(sum)
}

func reportIncompleteCopy(report *wire.Report) {
	report.Storage.Incomplete = []kv.Range{{End: kv.MaxKey}}
}

func reportNeedsReset(report *wire.Report) {
	*report.Storage = wire.StorageReport{State: wire.StorageNeedsReset}
}

func reportOpening(report *wire.Report) {
	*report.Storage = wire.StorageReport{State: wire.StorageOpening}
}
