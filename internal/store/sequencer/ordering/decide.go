package ordering

import (
	"errors"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/sequencer/conflict"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// MaxBatchLifetime bounds how far a batch's expiry is ahead of its version.
	MaxBatchLifetime = 2 * kv.TransactionLifetime

	// maxCallBytes of submissions take about 10 ms, after which the caller can do other work. A loop
	// that also reads the sockets must be able to decide in one turn what it has read in one.
	maxCallBytes = 4 << 20
	// maxCorrectionBytes keeps a record far below the size limit of a message.
	maxCorrectionBytes = 1 << 20
	// The keys of prefetchCount transactions fit in the first-level cache.
	prefetchCount = 32
)

// ErrNotDurable fails an early submission whose batch has too few copies.
var ErrNotDurable = errors.New("too few holders have reported the batch")

// SetGatedRegion lets the batches that are decided next commit with copies in only region, or in none if it is "".
// The caller guarantees that their records commit only after a copy exists elsewhere; see wire.UnlistedHolder.
func (o *Orderer) SetGatedRegion(region string) { o.gatedRegion = region }

// IsRecordFull reports whether DecideBatches waits for SealRecord.
func (o *Orderer) IsRecordFull() bool { return o.open.correctionBytes >= maxCorrectionBytes }

// DecideBatches takes a prefix of queue into the open record, and returns its length. Each batch
// uses one of the versions up to now, so the rest of queue may need a later call.
func (o *Orderer) DecideBatches(queue []*Submission, now kv.Version) (takenCount int) {
	count := 0
	for byteCount := 0; count < min(len(queue), int(now-o.lastVersion)) && byteCount < maxCallBytes; count++ {
		byteCount += queue[count].ByteCount
	}
	o.conflicts.Expire(now)
	for ; takenCount < count && !o.IsRecordFull(); takenCount++ {
		submitted := queue[takenCount]
		o.lastVersion = now - kv.Version(count-1-takenCount)
		if err := o.decideBatch(submitted, o.lastVersion); err != nil {
			submitted.Reply.Fail(err)
			continue
		}
		o.open.statistics.TransactionCount += len(submitted.transactions)
		submitted.Request, submitted.transactions = wire.SubmitRequest{ID: submitted.Request.ID}, nil // releases the payload
		o.open.submissions = append(o.open.submissions, submitted)
	}
	return takenCount
}

// decideBatch sets the response, and adds the batch to the open record at version unless it is a duplicate or has expired.
func (o *Orderer) decideBatch(submitted *Submission, version kv.Version) error {
	request, response := &submitted.Request, &submitted.response
	if original := o.unfinishedBatches[request.ID]; original != nil {
		*response = original.response
		return nil
	}
	if ordered := o.config.Log.FindBatch(request.ID); ordered != nil {
		response.Version, response.Committed, response.Corrections = ordered.Version, ordered.Committed, ordered.Corrections
		return nil
	}
	lifetime := wire.VersionsIn(MaxBatchLifetime)
	if request.Expiry < version {
		response.Outcome = wire.OutcomeExpired
		if horizon := o.config.Log.GetVerdictHorizon(); horizon > 0 && request.Expiry <= horizon+lifetime {
			response.Outcome = wire.OutcomeUnknown
		}
		return nil
	}
	if request.Expiry > version+lifetime {
		return fmt.Errorf("batch expiry %d is more than %v ahead of version %d", request.Expiry, MaxBatchLifetime, version)
	}
	holders, isSafe := o.checkHolders(request)
	if !isSafe && submitted.IsEarly {
		return ErrNotDurable
	}
	response.Version = version
	if statistics := &o.open.statistics; isSafe {
		o.decideTransactions(submitted.transactions, response)
		o.prefixes.recordWrites(request.Written, version)
	} else {
		// The client's topology is stale. The batch is ordered with no commit, so that a duplicate gets the same verdict.
		statistics.UnsafeHolderCount += len(submitted.transactions)
	}
	o.unfinishedBatches[request.ID] = submitted
	o.open.Batches = append(o.open.Batches, wire.OrderedBatch{
		ID: request.ID, Version: version, Holders: holders, Routing: request.Routing,
		Committed: response.Committed, Corrections: response.Corrections,
	})
	return nil
}

// checkHolders returns the holders for the order record, and whether the batch may commit with them.
func (o *Orderer) checkHolders(request *wire.SubmitRequest) (holders []wire.NodeID, isSafe bool) {
	topology := o.committed.Topology
	current := topology.SelectCurrentHolders(make([]wire.NodeID, 0, 4), request)
	if len(request.Holders) == 0 || o.holderRule.AcceptsHolders(current) {
		return append(request.Holders, request.PendingHolders...), true
	}
	pending := slices.DeleteFunc(request.PendingHolders, func(id wire.NodeID) bool {
		node := topology.FindNode(id)
		return node == nil || !node.AcceptsBatches()
	})
	if len(pending) > 0 && topology.HasHomeCopies(current, o.gatedRegion) {
		return slices.Concat(current, []wire.NodeID{wire.UnlistedHolder}, pending), true
	}
	return request.Holders, false
}

// decideTransactions fills response, which has the batch's version.
func (o *Orderer) decideTransactions(transactions []conflict.Transaction, response *wire.SubmitResponse) {
	corrections := o.correctionBuffer[:0]
	for position := range transactions {
		if position%prefetchCount == 0 {
			o.conflicts.PrefetchKeys(transactions[position:min(position+prefetchCount, len(transactions))])
		}
		verdict, readIndexes := o.conflicts.Decide(&transactions[position], response.Version)
		o.open.statistics.VerdictCounts[verdict]++
		switch verdict {
		case conflict.Committed:
			response.Committed.Add(position)
			corrections = o.conflicts.AppendCorrections(corrections, position)
			if transactions[position].ChangesMetadata {
				o.open.MetadataVersion = response.Version
			}
		case conflict.Conflicted:
			response.Aborts = append(response.Aborts, wire.Abort{Position: position, ReadIndexes: readIndexes})
		}
	}
	o.correctionBuffer, response.Corrections = corrections, append(wire.Corrections(nil), corrections...)
	for _, correction := range corrections {
		o.open.correctionBytes += len(correction.Suffix)
	}
}
