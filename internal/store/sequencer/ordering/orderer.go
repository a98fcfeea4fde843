// Package ordering turns submissions and proposals into order records, for one term of a leader.
// It has no consensus, I/O or clock: the caller passes the current version, replicates each
// sealed record, and reports which records have committed.
//
// A batch is decided when it arrives, and joins the open record. That record is sealed, is
// pending until it commits, and is then finished. The invariants:
//
//  1. Versions increase strictly from batch to batch and from record to record, and none exceeds
//     the current version that the caller has passed.
//  2. A batch is ordered at most once, and never after its expiry. A duplicate gets the original verdict.
//  3. A verdict is final before the next transaction is checked, since that may depend on its adds.
//  4. No verdict leaves before its record has committed, unless it is marked as provisional.
//  5. Every sealed record is replicated, in order, or else the Orderer is aborted. Later verdicts
//     depend on the writes of earlier records.
package ordering

import (
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/invariants"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/conflict"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// Position is the committed state that an Orderer depends on.
type Position struct {
	Version, MetadataVersion, TrimVersion kv.Version
	Topology                              *wire.Topology
}

// Log has the verdicts of the committed records.
type Log interface {
	// FindBatch returns the verdict on the batch with id, or nil.
	FindBatch(id wire.BatchID) *wire.OrderedBatch
	// GetVerdictHorizon returns the version up to which verdicts may be missing, or 0.
	GetVerdictHorizon() kv.Version
}

// Config is the state at the start of a term.
type Config struct {
	Term uint64
	Log  Log
	// Committed includes every record of the earlier terms.
	Committed Position
	// Genesis has the changes of the first record. It is nil unless Committed.Version is 0.
	Genesis []wire.Change
	// MaxConflictBytes is the memory limit of the conflict.Table.
	MaxConflictBytes int
	// RunOutputTask runs a task that sends verdicts, at once or later and on any thread. Tasks must not overlap.
	RunOutputTask func(task func())
}

// Orderer is not safe for concurrent use, but its PrefixTable is.
type Orderer struct {
	config     Config
	conflicts  *conflict.Table
	prefixes   *PrefixTable
	holderRule wire.HolderRule // of committed.Topology
	// gatedRegion is the argument of SetGatedRegion.
	gatedRegion string

	// Every version of this term is above startVersion.
	// committed.Version <= open.PreviousVersion <= lastVersion, which is that of the last batch or record.
	startVersion, lastVersion kv.Version
	committed                 Position
	// epoch is that of the topology after every sealed record.
	epoch wire.Epoch

	open openRecord
	// pending has the sealed records that are not finished, in version order.
	pending []pendingRecord
	// unfinishedBatches has the batches of open and pending. config.Log has every other batch that was ordered.
	unfinishedBatches map[wire.BatchID]*Submission
	responseBuffer    []byte
	// correctionBuffer collects those of one batch, which then take one allocation.
	correctionBuffer wire.Corrections
	// outputBuffer belongs to the output tasks.
	outputBuffer []byte
}

// openRecord has no Version yet.
type openRecord struct {
	wire.OrderRecord
	pendingRecord
	statistics      Statistics
	correctionBytes int
}

// pendingRecord has the calls that wait for a record. Unlike its batches, they include duplicates and expired batches.
type pendingRecord struct {
	version        kv.Version
	submissions    []*Submission
	finishProposal func(error) // nil if the record has no proposal
}

// Statistics describes the transactions of one record.
type Statistics struct {
	TransactionCount int
	VerdictCounts    [conflict.TooOld + 1]int
	// UnsafeHolderCount counts those that aborted because their batch had too few copies.
	UnsafeHolderCount int
}

// New returns an Orderer that aborts every transaction that read before config.Committed.Version.
func New(config Config) *Orderer {
	committed := config.Committed
	o := &Orderer{
		config: config, startVersion: committed.Version, epoch: committed.Topology.Epoch,
		conflicts: conflict.NewTable(max(committed.Version, 1), config.MaxConflictBytes),
		prefixes:  newPrefixTable(committed.Version), unfinishedBatches: map[wire.BatchID]*Submission{},
	}
	if config.Genesis != nil {
		o.startVersion = (&wire.Topology{}).Apply(config.Genesis).FirstVersion
	}
	o.lastVersion = o.startVersion
	o.open.OrderRecord = wire.OrderRecord{
		PreviousVersion: committed.Version, MetadataVersion: committed.MetadataVersion, TrimVersion: committed.TrimVersion,
		Changes: config.Genesis,
	}
	o.ObserveCommitted(committed)
	return o
}

// GetStartVersion returns the version from which the caller's clock counts.
func (o *Orderer) GetStartVersion() kv.Version { return o.startVersion }

// GetPrefixes returns the table of the prefixes that were written in this term.
func (o *Orderer) GetPrefixes() *PrefixTable { return o.prefixes }

// CountPendingRecords counts the records that are sealed and not finished.
func (o *Orderer) CountPendingRecords() int { return len(o.pending) }

// HasCommittedRecord reports whether a record of this term has committed.
func (o *Orderer) HasCommittedRecord() bool { return o.committed.Version > o.startVersion }

// HasOpenBatches reports whether a submission waits for the next record.
func (o *Orderer) HasOpenBatches() bool { return len(o.open.submissions) > 0 }

// NeedsRecord reports whether a submission, or the start of the term, waits for the next record.
func (o *Orderer) NeedsRecord() bool {
	return o.HasOpenBatches() || o.open.PreviousVersion <= o.startVersion
}

// ObserveCommitted must be called with each record that config.Log gains, before any other method.
func (o *Orderer) ObserveCommitted(committed Position) {
	if invariants.Enabled && (committed.Version < o.committed.Version || committed.Version > o.open.PreviousVersion) {
		invariants.Failf("committed version %d is outside %d to %d", committed.Version, o.committed.Version, o.open.PreviousVersion)
	}
	o.committed = committed
	if o.holderRule.Topology != committed.Topology {
		o.holderRule = wire.NewHolderRule(committed.Topology)
	}
}

// AddProposal puts proposal into the open record, which must be sealed next. finish is called
// when that has committed. If a precondition of proposal does not hold, it returns an error instead.
func (o *Orderer) AddProposal(proposal wire.Proposal, finish func(error)) error {
	if proposal.Term != o.config.Term || proposal.Epoch != o.epoch || !o.HasCommittedRecord() {
		return fmt.Errorf("proposal for term %d and epoch %d is stale: the term is %d and the epoch is %d",
			proposal.Term, proposal.Epoch, o.config.Term, o.epoch)
	}
	if invariants.Enabled && o.open.finishProposal != nil {
		invariants.Failf("the record after version %d already has a proposal", o.open.PreviousVersion)
	}
	o.open.TrimVersion = max(o.open.TrimVersion, min(proposal.TrimVersion, o.committed.Version))
	o.open.Changes, o.open.finishProposal = proposal.Changes, finish
	return nil
}

// SealRecord gives the open record version, and opens the next.
func (o *Orderer) SealRecord(version kv.Version) (wire.OrderRecord, Statistics) {
	sealed := o.open
	if invariants.Enabled && (version < o.lastVersion || version <= max(sealed.PreviousVersion, o.startVersion)) {
		invariants.Failf("record version %d follows record %d and batch %d", version, sealed.PreviousVersion, o.lastVersion)
	}
	o.conflicts.Expire(version)
	sealed.Version, sealed.version, o.lastVersion = version, version, version
	o.pending = append(o.pending, sealed.pendingRecord)
	if len(sealed.Changes) > 0 {
		o.epoch++
	}
	o.open = openRecord{OrderRecord: wire.OrderRecord{
		PreviousVersion: version, MetadataVersion: sealed.MetadataVersion, TrimVersion: sealed.TrimVersion,
		Batches: make([]wire.OrderedBatch, 0, len(sealed.Batches)),
	}}
	return sealed.OrderRecord, sealed.statistics
}

// AbortEarlierReads makes every later transaction abort that read before the last sealed record.
func (o *Orderer) AbortEarlierReads() { o.conflicts.RaiseHorizon(o.open.PreviousVersion) }

// FinishRecord answers the calls of the oldest pending record if it is at or below state.Version,
// which has committed. It returns the record's version, or 0 if there is no such record.
func (o *Orderer) FinishRecord(state wire.LeaderState) kv.Version {
	if len(o.pending) == 0 || o.pending[0].version > state.Version {
		return 0
	}
	if invariants.Enabled && state.Version > o.committed.Version {
		invariants.Failf("verdicts up to version %d precede their commit, which is at %d", state.Version, o.committed.Version)
	}
	record := o.pending[0]
	o.pending = slices.Delete(o.pending, 0, 1)
	for _, submitted := range record.submissions {
		delete(o.unfinishedBatches, submitted.Request.ID)
	}
	if len(record.submissions) > 0 {
		o.config.RunOutputTask(func() { o.sendVerdicts(record.submissions, state) })
	}
	if record.finishProposal != nil {
		record.finishProposal(nil)
	}
	return record.version
}

// sendVerdicts is an output task, and owns submissions.
func (o *Orderer) sendVerdicts(submissions []*Submission, state wire.LeaderState) {
	for _, submitted := range submissions {
		submitted.response.State = state
		o.outputBuffer = submitted.response.Append(o.outputBuffer[:0])
		submitted.Reply.Send(o.outputBuffer)
	}
}

// Abort fails every call in progress with err. Their records may still commit. The Orderer is then unusable.
func (o *Orderer) Abort(err error) {
	for _, record := range append(o.pending, o.open.pendingRecord) {
		for _, submitted := range record.submissions {
			submitted.Reply.Fail(err)
		}
		if record.finishProposal != nil {
			record.finishProposal(err)
		}
	}
}
