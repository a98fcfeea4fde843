package admission

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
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

// report is what a node writes to the store each reportInterval, while it has calls that are subject to a rate limit.
type report struct {
	Version   int
	StoreTime time.Duration
	Demands   []demand `json:",omitempty"`
}

// exchangeDemands publishes this node's demands and combines those of the others, until ctx ends.
// A node with no demand does neither.
func (s *limitSet) exchangeDemands(ctx context.Context, store kv.Store) {
	ownKey, own := keys.LoadReport(rand.Uint64()), report{Version: reportFormatVersion}
	for demandTime, interval := time.Now(), controlInterval; wait.Sleep(ctx, interval); {
		hadDemands, elapsed := len(own.Demands) > 0, time.Since(demandTime)
		demandTime, own.Demands = demandTime.Add(elapsed), s.takeDemands(elapsed)
		own.Demands = own.Demands[:min(len(own.Demands), maxReportedDemands)]
		var peerDemands []demand
		if hadDemands || len(own.Demands) > 0 {
			// After a failure the node acts on what it did read, at worst as if it were alone.
			peerDemands, _ = exchangeReports(ctx, store, ownKey, &own)
		}
		s.setPeerDemands(peerDemands)
		interval = reportInterval
		if len(own.Demands) == 0 { // It checks often, so that it learns of the others soon after its first call.
			interval = controlInterval
		}
	}
}

// exchangeReports writes own, and returns the demands of the other current reports.
func exchangeReports(ctx context.Context, store kv.Store, ownKey []byte, own *report) (peers []demand, err error) {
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
	// A node that sheds commits must still tell the others its demands.
	commit := kv.CommitRequest{ReadVersion: at.Version, Priority: kv.PriorityCleanup}
	for _, row := range results[0].Rows {
		var other report
		_ = json.Unmarshal(row.Value, &other) // An unreadable report is as good as an old one.
		switch age := at.StoreTime - other.StoreTime; {
		case bytes.Equal(row.Key, ownKey):
		case age > reportRetention:
			commit.Mutations = append(commit.Mutations, kv.Clear(row.Key).WithoutConflict())
		case age <= reportLifetime && other.Version == reportFormatVersion:
			peers = append(peers, other.Demands...)
		}
	}
	commit.Mutations = append(commit.Mutations, kv.Set(ownKey, encoded).WithoutConflict())
	_, err = store.Commit(ctx, &commit)
	return peers, err
}
