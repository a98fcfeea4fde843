package write

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/beacon-ledger/lamina/internal/base/corruption"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/outcome"
	"github.com/beacon-ledger/lamina/internal/table/token"
)

// maxResultPartSize leaves room in a store value for the token record's header, which
// can name 100 tables.
const maxResultPartSize = kv.MaxValueSize - 1000

// maxInlineResultSize is about that of an item's head. A group reads the records of all
// its calls at once, and leaves a result with parts to the call's own node.
const maxInlineResultSize = 12 << 10

// appendRecordMutations appends the writes that record call.result under the call's token,
// and returns the encoded result. A result above maxInlineResultSize, such as a cancellation
// with many old images, is cut into parts, and the stored record holds tagParts, their
// count and the key that they follow.
func (a *attempt) appendRecordMutations(c *attemptCall) (encodedResult []byte) {
	if c.token.Source == token.SourceReadOnly {
		return nil
	}
	var tableIDs [4]uint32
	header := c.token.AppendHeader(a.arena.Reserve(0), token.Origin{Time: a.at.WallTime.Add(a.at.WallTimeLag), ReadVersion: a.at.Version, TableIDs: c.appendTableIDs(tableIDs[:0])})
	value := a.arena.Retain(c.result.appendEncoded(header))
	encodedResult = value[len(header):]
	recordKeys := c.tokenKeys.GetRecordKeys()
	// The store corrects the result of an add, whose item has no chunks, in the record itself.
	if len(encodedResult) > maxResultPartSize || (len(encodedResult) > maxInlineResultSize && c.result.trailer == nil) {
		var partCount uint8
		for part := range slices.Chunk(encodedResult, maxResultPartSize) {
			a.commit.Mutations = append(a.commit.Mutations, kv.Set(keys.TokenPart(recordKeys[0], partCount), part).WithoutConflict())
			partCount++
		}
		value = slices.Concat(header, []byte{tagParts, partCount}, recordKeys[0])
	}
	for _, key := range recordKeys {
		mutation := kv.Set(key, value).WithoutConflict()
		if c.result.trailer != nil {
			mutation.AddNumber = c.states[0].add.Number
		}
		a.commit.Mutations = append(a.commit.Mutations, mutation)
	}
	return encodedResult
}

// appendTableIDs appends token.Origin.TableIDs to an empty list.
func (c *call) appendTableIDs(tableIDs []uint32) []uint32 {
	for i := range c.targets {
		if tableID := c.targets[i].Table.ID; !slices.Contains(tableIDs, tableID) {
			tableIDs = append(tableIDs, tableID)
		}
	}
	if c.refusal != nil {
		tableIDs = append(tableIDs, 0)
	}
	return tableIDs
}

// addResultKey lets the loser of two concurrent duplicates answer with no further read.
// Each reads and writes a conflict key that is a hash of its token and its result.
//
// Invariant: no request with a ReservationID reads a result key, so a conflict on
// one always means that a transaction with an equal token and result has committed.
func (a *attempt) addResultKey(c *attemptCall, encodedResult []byte) {
	callToken := &c.token
	if c.result.trailer != nil {
		return // The winner's correction would be unknown.
	}
	if !a.writer.capabilities.ExactConflictKeys || a.commit.ReservationID != 0 || a.dependencies != nil || callToken.Source == token.SourceGenerated {
		return
	}
	key := a.arena.Retain(keys.AppendTokenResult(a.arena.Reserve(0), callToken.GetDigests(), callToken.Fingerprint.Hash, encodedResult))
	if a.measureCommit()+2*kv.ConflictKeySize(key) <= kv.MaxTransactionSize {
		a.resultKey, a.commit.ReadKeys, a.commit.WriteKeys = key, append(a.commit.ReadKeys, key), append(a.commit.WriteKeys, key)
	}
}

// hasLostToDuplicate reports whether conflict shows that another attempt has
// committed the token record of this one, and that no table has changed since.
func (a *attempt) hasLostToDuplicate(conflict *kv.ConflictError) bool {
	hasConflict := func(key []byte) bool { return containsKey(conflict.Keys, key) }
	return a.resultKey != nil && hasConflict(a.resultKey) && a.calls[0].hasTokenConflict(conflict) && !slices.ContainsFunc(a.descriptorKeys, hasConflict)
}

func (c *attemptCall) hasTokenConflict(conflict *kv.ConflictError) bool {
	return slices.ContainsFunc(c.tokenKeys.Conflicts, func(key []byte) bool { return containsKey(conflict.Keys, key) })
}

// replayCalls takes each call's result from its token's record, if tokenValues hold one.
// A record never changes, so finding one needs no validation.
func (a *attempt) replayCalls(ctx context.Context, tokenValues [][]byte) error {
	for i := range a.calls {
		c := &a.calls[i]
		if !c.mayHaveRecord() {
			continue
		}
		keyCount := len(c.tokenKeys.Lookup)
		found, err := a.lookUpRecord(ctx, c, tokenValues[:keyCount])
		tokenValues = tokenValues[keyCount:]
		switch {
		case err != nil:
			return err
		case found == nil:
		case a.dependencies != nil && refersToOtherRows(found):
			c.leaveQueue()
		default:
			c.result, err = a.writer.loadResult(ctx, a.at.Version, found)
			if err == nil {
				err = a.refuseIfTableReplaced(ctx, c.call, found)
			}
			if corruption.IsUndecodable(err) { // It must not fail the other calls of a group.
				c.applyEvent(outcome.Stop, err)
				continue
			}
			if err != nil {
				return err
			}
			c.isReplay, c.recordCopy = true, found.Copy
			if found.Copy.Key == nil {
				c.applyEvent(outcome.Answer, nil)
			}
		}
	}
	if a.dependencies != nil {
		a.calls = slices.DeleteFunc(a.calls, func(c attemptCall) bool { return c.state.Phase == outcome.Ungrouped })
	}
	return nil
}

// refersToOtherRows reports whether loadResult would read parts or chunks, which can be megabytes.
func refersToOtherRows(found *token.Record) bool {
	if len(found.Result) > 0 && found.Result[0] == tagParts {
		return true
	}
	result, err := decodeWriteResult(found.Result)
	return err == nil && result.appendUnloadedImages(nil) != nil
}

var errLargeReplay = errors.New("write: the sender of a forwarded call must read its recorded result")

// leaveQueue makes the node that received the call run it alone, under its admission ticket.
func (c *call) leaveQueue() {
	if c.isForwarded {
		c.applyEvent(outcome.Stop, errLargeReplay)
	} else {
		c.applyEvent(outcome.Ungroup, nil)
	}
}

// loadResult decodes a token's recorded result and reads what it refers to.
func (w *Writer) loadResult(ctx context.Context, version kv.Version, found *token.Record) (writeResult, error) {
	encoded := found.Result
	if len(encoded) > 2 && encoded[0] == tagParts {
		// A restore moves a record and its parts to another time bucket, and changes no value.
		partKeys, prefix := make([][]byte, encoded[1]), keys.ReplaceTokenBucket(encoded[2:], found.Key)
		for i := range partKeys {
			partKeys[i] = keys.TokenPart(prefix, uint8(i))
		}
		parts, err := w.store.Get(ctx, version, partKeys)
		if err != nil {
			return writeResult{}, err
		}
		if slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
			return writeResult{}, keys.LocateError(fmt.Errorf("%w: a part is missing", corruption.ErrCorrupt), found.Key)
		}
		encoded = slices.Concat(parts...)
	}
	result, err := decodeWriteResult(encoded)
	if err != nil {
		return writeResult{}, keys.LocateError(err, found.Key)
	}
	return result, w.loadImages(ctx, version, result.appendUnloadedImages(nil))
}
