package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/membership"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/raftlog"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// A recovered log is renumbered past any log of the old group, so a former
	// member that is recruited again replaces its log with a snapshot.
	recoveryIndexJump = 1 << 40
	recoveryTermJump  = 1 << 24
	// recoveryClockMargin is the clock error that the version jump allows for.
	recoveryClockMargin = 10 * time.Second
)

// recoveryPoint describes the order record that the last forced recovery added.
type recoveryPoint struct {
	Version                kv.Version `json:"version"`
	AcceptsDivergedStorage bool       `json:"accepts_diverged_storage"`
	// FormerVoters must all answer before the recovered node votes alone, and one of them becomes the second
	// voter. A directory that is rolled back to the recovery therefore finds a later log, or waits.
	FormerVoters membership.Set `json:"former_voters,omitempty"`
}

func (p recoveryPoint) getAcceptedLossVersion() kv.Version {
	if p.AcceptsDivergedStorage {
		return p.Version
	}
	return 0
}

// RecoveryOptions are the inputs of ForceRecovery.
type RecoveryOptions struct {
	// NodeName is the name of the node that owns the directory.
	NodeName string
	// Now is the current wall time.
	Now time.Time
	// MaxDowntime is 0, or an upper bound of the real time since the last order record, for when its clocks were ahead.
	MaxDowntime time.Duration
	// IsDryRun only returns the summary, to compare the surviving nodes.
	IsDryRun bool
	// AcceptsDivergedStorage lets storage nodes that have applied lost commits, or that need a
	// lost batch, continue. Those transactions may then be partly visible, and replicas may differ.
	AcceptsDivergedStorage bool
}

// RecoverySummary describes a log before its recovery. The best survivor has
// the highest LastTerm and, among those, the highest LastVersion.
type RecoverySummary struct {
	LastTerm uint64
	// Commits after LastVersion, which was assigned at LastWallTime by the voters' clocks, are lost.
	LastVersion  kv.Version
	LastWallTime time.Time
	// FormerVoters must all run, on any directory, before the recovered node votes.
	FormerVoters membership.Set
}

// listFormerVoters returns the other voters of last. If nodeName is alone since an earlier recovery, it returns those of that one.
func listFormerVoters(last *state, nodeName string) membership.Set {
	var others membership.Set
	for _, voter := range last.Configuration.Voters {
		if voter.Name != nodeName {
			others = append(others, membership.Member{Name: voter.Name, Address: voter.Address})
		}
	}
	switch {
	case last.TargetVoterCount == 1:
		return nil
	case len(others) == 0:
		return last.Recovery.FormerVoters
	}
	return others
}

// ForceRecovery makes the stopped node that owns directory the only voter, and
// commits every order record in its log. It is for the permanent loss of a
// majority, and can lose acknowledged commits. Every process of the cluster must
// be stopped, and only one node may be recovered.
//
// The version then jumps by the wall time since the last record, past every lost
// version. A storage node that applied a lost record is therefore recognized by
// its version and refused, and never reaches a new read version.
func ForceRecovery(fs vfs.FS, directory string, options RecoveryOptions) (summary RecoverySummary, err error) {
	log, content, err := raftlog.Open(fs, directory)
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if content.Snapshot == nil {
		return summary, fmt.Errorf("%s holds no sequencer state; choose a node that was a voter", directory)
	}
	last, err := replayLog(log, &content)
	if err != nil {
		return summary, err
	}
	summary = RecoverySummary{last.Term, last.Version, last.getClockTime(), listFormerVoters(&last, options.NodeName)}
	members := membership.Set(last.Configuration.GetMembers())
	ownIndex := members.FindName(options.NodeName)
	switch {
	case last.Version == 0:
		return summary, fmt.Errorf("%s holds no order record; choose another node", directory)
	case ownIndex < 0:
		return summary, fmt.Errorf("node %q is not a member in the state in %s; choose a node that was a voter", options.NodeName, directory)
	case options.IsDryRun:
		return summary, nil
	}
	downtime := options.Now.Sub(summary.LastWallTime)
	if downtime < 0 { // The voters' clocks may have stepped forward just before.
		downtime = options.Now.Sub(last.getWallTime()) + last.getLead(last.Version).OverConfirmed
	}
	if downtime < 0 && options.MaxDowntime <= 0 {
		return summary, fmt.Errorf("the clock, at %v, is behind the last order record, at %v; correct it, "+
			"or if it is right, pass --max-downtime with an upper bound of the time since that record", options.Now, summary.LastWallTime)
	}
	base, _ := decodeState(content.Snapshot) // replayLog has decoded it
	firstIndex := base.Index + 1
	base.Index, base.Term = base.Index+recoveryIndexJump, content.Term+recoveryTermJump
	var entries []*raftpb.Entry
	lastIndex, byteCount := base.Index, 0
	addEntry := func(data []byte) {
		lastIndex, byteCount = lastIndex+1, byteCount+len(data)
		entries = append(entries, &raftpb.Entry{Term: &base.Term, Index: new(lastIndex), Data: data})
	}
	err = log.ReadEntries(firstIndex, content.LastIndex, func(entry *raftpb.Entry) (err error) {
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			addEntry(entry.GetData())
		}
		if byteCount >= blockBytes {
			err = log.Write(&raftlog.Update{IsStaged: true, Entries: entries})
			entries, byteCount = nil, 0
		}
		return err
	})
	if err != nil {
		return summary, err
	}
	record := wire.OrderRecord{PreviousVersion: last.Version, MetadataVersion: last.MetadataVersion, TrimVersion: last.TrimVersion}
	record.Version = last.Version + wire.VersionsIn(max(downtime, options.MaxDowntime)+recoveryClockMargin)
	addEntry(appendRecordEntry(nil, clockReading{options.Now.UnixMicro(), readingRecovery}, &record))
	base.Configuration = membership.Configuration{Voters: membership.Set{members[ownIndex]}}
	base.Configuration.Voters[0].RaftID = generateID()
	base.IsReceived = false
	base.Recovery = recoveryPoint{record.Version, options.AcceptsDivergedStorage, summary.FormerVoters}
	hardState := raftlog.HardState{Term: base.Term, Commit: lastIndex}
	return summary, log.Write(&raftlog.Update{HardState: hardState, Snapshot: base.buildSnapshot(), IsReset: true, Entries: entries})
}
