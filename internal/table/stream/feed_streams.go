package stream

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
	"github.com/beacon-ledger/lamina/internal/table/apierror"
)

// feedStream is one table's part of a feed.
type feedStream struct {
	*Descriptor
	// first is the opening of the oldest retained shard.
	first Position
}

// feedLog is one log of a feed. A split keeps its parent's log, so the logs of the newest shards hold all records.
type feedLog struct {
	streamIndex int
	shardStart  uint16
}

// streamSet is the streams of a feed as of one version. It is immutable.
type streamSet struct {
	// streams is ordered by table name.
	streams []feedStream
	logs    []feedLog
	scope   feedScope
	// endedStream is the stream that was disabled first, or nil. end is then the last position of that commit.
	endedStream    *Descriptor
	end            Position
	loadedAt       kv.ReadVersion
	undoneVersions []UndoneRange
	restarts       []kv.Restart
}

// loadStreamSet takes the newest stream of each of tableNames, which are sorted, for which isEligible is true.
// explainAbsence returns the error for a table that has only other streams.
func loadStreamSet(
	ctx context.Context, transaction *kv.Transaction, tableNames []string,
	isEligible func(feedStream) bool, explainAbsence func(tableName string) error,
) (*streamSet, error) {
	streams, err := listStreams(ctx, transaction, tableNames)
	if err != nil {
		return nil, err
	}
	set := &streamSet{loadedAt: transaction.At}
	var identities []byte
	for _, tableName := range tableNames {
		index := slices.IndexFunc(streams,
			func(stream feedStream) bool { return stream.TableName == tableName && isEligible(stream) })
		if index < 0 {
			return nil, explainAbsence(tableName)
		}
		selected := streams[index]
		if err := set.addStream(ctx, transaction, selected); err != nil {
			return nil, err
		}
		identities = fmt.Appendf(identities, "%d %s %d,", selected.ID, selected.FormatLabel(),
			int64(selected.RestoredAt))
		set.scope.newestStreamID = max(set.scope.newestStreamID, selected.ID)
	}
	incarnations, err := transaction.Store.ListIncarnations(ctx, transaction.At.Version)
	if err != nil {
		return nil, err
	}
	for _, incarnation := range incarnations {
		if incarnation.ExpiresPositions {
			identities = fmt.Appendf(identities, "%d,", incarnation.Version)
		}
	}
	set.restarts, err = transaction.Store.ListRestarts(ctx, transaction.At.Version)
	if err != nil {
		return nil, err
	}
	set.undoneVersions = listUndoneVersions(set.streams, incarnations)
	set.scope.tablesHash, set.scope.streamsHash = hashTableNames(tableNames), uint32(xxh3.Hash(identities))
	return set, nil
}

func hashTableNames(tableNames []string) uint32 {
	return uint32(xxh3.HashString(strings.Join(tableNames, ",")))
}

// listStreams returns the streams that have a shard, each table's newest first. It takes two round trips.
func listStreams(
	ctx context.Context, transaction *kv.Transaction, tableNames []string,
) (streams []feedStream, err error) {
	var descriptorReads, openingReads []kv.RangeRead
	for _, tableName := range tableNames {
		listed := kv.PrefixRange(keys.StreamDescriptorPrefix(tableName))
		descriptorReads = append(descriptorReads, kv.RangeRead{Range: listed})
	}
	results, err := transaction.Store.GetRanges(ctx, transaction.At.Version, descriptorReads)
	if err != nil {
		return nil, err
	}
	var descriptors []*Descriptor
	for _, result := range results {
		for _, row := range result.Rows {
			descriptor, err := metadata.DecodeValue[Descriptor](row.Value)
			if err != nil {
				return nil, keys.LocateError(err, row.Key)
			}
			descriptors = append(descriptors, descriptor)
			openingReads = append(openingReads,
				kv.RangeRead{Range: descriptor.getShardEventRange(GetAllShardNumbers()), RowLimit: 1})
		}
	}
	if len(descriptors) == 0 {
		return nil, nil
	}
	results, err = transaction.Store.GetRanges(ctx, transaction.At.Version, openingReads)
	if err != nil {
		return nil, err
	}
	for index, result := range results {
		if len(result.Rows) > 0 { // A shard's opening precedes its closing, and is deleted with it.
			streams = append(streams, feedStream{descriptors[index], getKeyPosition(result.Rows[0].Key)})
		}
	}
	return streams, nil
}

func (s *streamSet) addStream(ctx context.Context, transaction *kv.Transaction, stream feedStream) error {
	var starts []uint16
	for _, shard := range stream.OpenShards {
		starts = append(starts, shard.Start)
	}
	if !stream.IsEnabled() {
		shards, err := stream.ListShards(ctx, transaction, GetAllShardNumbers(), 0)
		if err != nil {
			return err
		}
		for _, shard := range shards {
			starts = append(starts, shard.Start)
		}
		if end := shards[len(shards)-1].Last.getCommitEnd(); s.endedStream == nil || end.isBefore(s.end) {
			s.endedStream, s.end = stream.Descriptor, end
		}
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		s.logs = append(s.logs, feedLog{len(s.streams), start})
	}
	s.streams = append(s.streams, stream)
	return nil
}

const (
	// Every change of a set's logs or end also changes the metadata version. streamSetLifetime bounds
	// the age of the rest: the shard numbers, a new history's mark, and the deletion of a trimmed stream.
	streamSetLifetime time.Duration = time.Second
	maxCachedSets     int           = 64
)

// streamSetCache holds the sets of recent cursors. Its zero value is empty.
type streamSetCache struct {
	mutex sync.Mutex
	sets  map[streamSetKey]*streamSet
	// loads has a channel for each shared load in progress, which is closed at its end.
	loads map[streamSetKey]chan struct{}
}

type streamSetKey struct {
	tableNames string
	scope      feedScope
}

// findSet returns the streams for which cursor was issued.
func (c *streamSetCache) findSet(
	ctx context.Context, transaction *kv.Transaction, tableNames []string, cursor FeedCursor,
) (*streamSet, error) {
	if cursor.scope.tablesHash != hashTableNames(tableNames) {
		return nil, apierror.Errorf(apierror.CodeValidation, "The cursor belongs to another set of tables. "+
			"To continue with these tables, start from its sequence number, %s", cursor.getLastWholePosition())
	}
	key := streamSetKey{strings.Join(tableNames, ","), cursor.scope}
	set, finishLoad := c.waitForSet(ctx, key, transaction.At)
	if set != nil {
		return set, nil
	}
	defer finishLoad()
	set, err := loadStreamSet(ctx, transaction, tableNames,
		func(stream feedStream) bool { return stream.ID <= cursor.scope.newestStreamID },
		func(tableName string) error {
			return apierror.Errorf(apierror.CodeTrimmedData,
				"The cursor's stream of table %s no longer exists: it has expired, or a restore has removed it",
				tableName)
		})
	if err != nil {
		return nil, err
	}
	if set.scope != cursor.scope {
		continuation, err := set.skipUndoneVersions(ctx, transaction, cursor.getLastWholePosition())
		return nil, cmp.Or(err, newOtherHistoryError(continuation))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sets == nil || len(c.sets) >= maxCachedSets {
		c.sets = map[streamSetKey]*streamSet{}
	}
	c.sets[key] = set
	return set, nil
}

// waitForSet returns the cached set if it is valid at at, after waiting for at most one load by another call.
// Otherwise the caller loads the set, and then calls finishLoad.
func (c *streamSetCache) waitForSet(
	ctx context.Context, key streamSetKey, at kv.ReadVersion,
) (set *streamSet, finishLoad func()) {
	isValid := func(set *streamSet) bool {
		return set != nil && set.loadedAt.MetadataVersion == at.MetadataVersion &&
			(at.StoreTime-set.loadedAt.StoreTime).Abs() < streamSetLifetime &&
			at.WallTime.Sub(set.loadedAt.WallTime).Abs() < kv.MinRestartPause // So the set has every restart up to at.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if loaded := c.loads[key]; loaded != nil && !isValid(c.sets[key]) {
		c.mutex.Unlock()
		select {
		case <-loaded:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	if isValid(c.sets[key]) {
		return c.sets[key], nil
	}
	if c.loads[key] != nil {
		return nil, func() {}
	}
	if c.loads == nil {
		c.loads = map[streamSetKey]chan struct{}{}
	}
	c.loads[key] = make(chan struct{})
	return nil, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		close(c.loads[key])
		delete(c.loads, key)
	}
}
