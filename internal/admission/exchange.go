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
)

const (
	// reportFormatVersion is stored. Reports are hints, so one of another version is ignored.
	reportFormatVersion = 1

	reportInterval = 500 * time.Millisecond
	// When a node's small calls stop, those of its peers probably do too. While only theirs pace
	// its bulk calls, its interval therefore doubles from minReportInterval.
	minReportInterval = 10 * time.Millisecond
	// A report counts for reportLifetime, and is deleted after reportRetention.
	reportLifetime  = 4 * reportInterval
	reportRetention = time.Minute
	// maxReportedDemands keeps a report within one store value.
	maxReportedDemands = 150
)

// load is the state of the calls on one node, or on any of several.
type load struct {
	HasSmallCalls, IsSlow, IsCongested bool
	// RunsBulk means that there is bulk work. CanYield means that a lower rate would lessen it.
	RunsBulk, CanYield bool
}

func (l *load) add(other load) {
	l.HasSmallCalls = l.HasSmallCalls || other.HasSmallCalls
	l.IsSlow = l.IsSlow || other.IsSlow
	l.IsCongested = l.IsCongested || other.IsCongested
	l.RunsBulk = l.RunsBulk || other.RunsBulk
	l.CanYield = l.CanYield || other.CanYield
}

func (l *load) hasOnlyBulk() bool { return l.RunsBulk && !l.HasSmallCalls }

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
	// own combines the control intervals since the last report, but has the HasSmallCalls of the latest.
	own, peers    load
	isOwnReported bool
	// changed starts an exchange at once: small calls have started or stopped, or bulk work has started without them.
	changed chan struct{}
}

func (e *exchange) addOwnLoad(interval load) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if interval.HasSmallCalls != e.own.HasSmallCalls || (interval.hasOnlyBulk() && !e.own.RunsBulk) {
		select {
		case e.changed <- struct{}{}:
		default:
		}
	}
	if e.isOwnReported {
		e.own, e.isOwnReported = load{}, false
	}
	e.own.add(interval)
	e.own.HasSmallCalls = interval.HasSmallCalls
}

func (e *exchange) getPeerLoad() load {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.peers
}

func (e *exchange) run(ctx context.Context, store kv.Store, limits *limitSet) {
	ownKey, own := keys.LoadReport(rand.Uint64()), report{Version: reportFormatVersion}
	for demandTime, interval := time.Now(), controlInterval; ; {
		select {
		case <-time.After(interval):
			interval = min(2*interval, reportInterval)
		case <-e.changed:
			interval = minReportInterval
		case <-ctx.Done():
			return
		}
		hadSmallCalls := own.Load.HasSmallCalls
		own.Load = e.takeOwnLoad()
		// A demand is a rate, which a short interval would not measure.
		if elapsed := time.Since(demandTime); elapsed >= reportInterval || (elapsed >= controlInterval && len(own.Demands) == 0) {
			demandTime, own.Demands = demandTime.Add(elapsed), limits.takeDemands(elapsed)
			own.Demands = own.Demands[:min(len(own.Demands), maxReportedDemands)]
		}
		var peers report
		isIdle := own.Load == load{} && len(own.Demands) == 0
		if !isIdle || hadSmallCalls {
			// After a failure the node acts on what it did read, at worst as if it were alone.
			peers, _ = exchangeReports(ctx, store, ownKey, &own)
		}
		limits.setPeerDemands(peers.Demands)
		e.mutex.Lock()
		e.peers = peers.Load
		e.mutex.Unlock()
		if isIdle { // It checks often, so that it learns of the others soon after its first call.
			interval = controlInterval
		} else if !own.Load.hasOnlyBulk() || !peers.Load.HasSmallCalls {
			interval = reportInterval
		}
	}
}

func (e *exchange) takeOwnLoad() load {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isOwnReported = true
	return e.own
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
