package admission

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/wait"
)

const (
	// reportFormatVersion is stored. Reports are hints, so one of another version is ignored.
	reportFormatVersion = 1

	reportInterval = 500 * time.Millisecond
	// A report counts for reportLifetime, and is deleted after reportRetention.
	reportLifetime  = 4 * reportInterval
	reportRetention = time.Minute
	// maxReportedDemands keeps a report within one store value.
	maxReportedDemands = 150
)

// load is the state of the calls on one node, or on any of several.
type load struct{ HasSmallCalls, RunsBulk, IsHeavy bool }

func (l *load) add(other load) {
	l.HasSmallCalls = l.HasSmallCalls || other.HasSmallCalls
	l.RunsBulk = l.RunsBulk || other.RunsBulk
	l.IsHeavy = l.IsHeavy || other.IsHeavy
}

// report is what a node that has calls writes to the store each reportInterval.
type report struct {
	Version   int
	StoreTime time.Duration
	Load      load
	Demands   []demand `json:",omitempty"`
}

// exchange publishes this node's load and combines that of the others. An idle node does neither.
type exchange struct {
	mutex sync.Mutex
	// own combines the control intervals since the last report.
	own, peers load
}

func (e *exchange) addOwnLoad(interval load) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.own.add(interval)
}

func (e *exchange) getPeerLoad() load {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.peers
}

func (e *exchange) run(ctx context.Context, store kv.Store, limits *limitSet) {
	ownKey := keys.LoadReport(rand.Uint64())
	// An idle node checks often, so that it learns of the others soon after its first call.
	for previous, interval := time.Now(), controlInterval; wait.Sleep(ctx, interval); {
		elapsed := time.Since(previous)
		previous = previous.Add(elapsed)
		own := report{Version: reportFormatVersion, Load: e.takeOwnLoad(), Demands: limits.takeDemands(elapsed)}
		own.Demands = own.Demands[:min(len(own.Demands), maxReportedDemands)]
		var peers report
		interval = controlInterval
		if own.Load != (load{}) || len(own.Demands) > 0 {
			interval = reportInterval
			// After a failure the node acts on what it did read, at worst as if it were alone.
			peers, _ = exchangeReports(ctx, store, ownKey, &own)
		}
		limits.setPeerDemands(peers.Demands)
		e.mutex.Lock()
		e.peers = peers.Load
		e.mutex.Unlock()
	}
}

func (e *exchange) takeOwnLoad() load {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	own := e.own
	e.own = load{}
	return own
}

// exchangeReports writes own, and returns the sum of the other current reports.
func exchangeReports(ctx context.Context, store kv.Store, ownKey []byte, own *report) (peers report, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportLifetime)
	defer cancel()
	at, err := store.GetRecentReadVersion(ctx)
	if err != nil {
		return peers, err
	}
	results, err := store.GetRanges(ctx, at.Version, []kv.RangeRead{{Range: kv.PrefixRange(keys.LoadReportPrefix())}})
	if err != nil {
		return peers, err
	}
	own.StoreTime = at.StoreTime
	encoded, _ := json.Marshal(own) // It has only finite numbers and strings.
	// A node that sheds commits must still tell the others that it has small calls.
	commit := kv.CommitRequest{ReadVersion: at.Version, Priority: kv.PriorityCleanup}
	for _, row := range results[0].Rows {
		var other report
		_ = json.Unmarshal(row.Value, &other) // An unreadable report is as good as an old one.
		switch age := at.StoreTime - other.StoreTime; {
		case bytes.Equal(row.Key, ownKey):
		case age > reportRetention:
			commit.Mutations = append(commit.Mutations, kv.Clear(row.Key).WithoutConflict())
		case age <= reportLifetime && other.Version == reportFormatVersion:
			peers.Load.add(other.Load)
			peers.Demands = append(peers.Demands, other.Demands...)
		}
	}
	commit.Mutations = append(commit.Mutations, kv.Set(ownKey, encoded).WithoutConflict())
	_, err = store.Commit(ctx, &commit)
	return peers, err
}
