// Package verify checks a table's items against its index entries and chunks,
// in both directions. It only reads.
//
// It is exact under live traffic: an item and an entry are always compared at
// one snapshot, so a reported problem was really stored, and damage that lasts
// for the whole run is reported.
package verify

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
	"github.com/beacon-ledger/lamina/internal/table/record"
	"github.com/beacon-ledger/lamina/internal/table/walk"
)

// ProblemKind names one kind of damage.
type ProblemKind string

// The kinds of damage.
const (
	CorruptItem        ProblemKind = "item cannot be decoded"
	MissingEntry       ProblemKind = "item has no index entry"
	WrongProjection    ProblemKind = "index entry differs from its item"
	OrphanEntry        ProblemKind = "index entry matches no item"
	CorruptEntry       ProblemKind = "index entry cannot be decoded"
	MissingChunk       ProblemKind = "item lacks a chunk"
	OrphanChunk        ProblemKind = "chunk is neither in use nor queued for collection"
	QueuedLiveChunk    ProblemKind = "chunk is in use but queued for collection"
	MissingQueuedChunk ProblemKind = "chunk was deleted before its collection"
	CorruptQueueEntry  ProblemKind = "collection queue entry cannot be decoded"
)

// Problem is one damaged key.
type Problem struct {
	Kind ProblemKind `json:"kind"`
	// IndexName is empty unless the problem concerns an index.
	IndexName string `json:"index,omitempty"`
	// Key is a store key in hexadecimal. It can contain key attribute values.
	Key string `json:"key"`
}

func (p Problem) String() string {
	if p.IndexName != "" {
		return fmt.Sprintf("%s: index %s, key %s", p.Kind, p.IndexName, p.Key)
	}
	return fmt.Sprintf("%s: key %s", p.Kind, p.Key)
}

// Report is the result for one table.
type Report struct {
	TableName    string `json:"table"`
	ItemCount    int    `json:"items"`
	EntryCount   int    `json:"index_entries"`
	ChunkCount   int    `json:"chunks"`
	ProblemCount int    `json:"problem_count"`
	// Problems holds the first maxListedProblems.
	Problems []Problem `json:"problems,omitempty"`
}

const (
	maxListedProblems = 100
	segmentCount      = 64
	concurrentRanges  = 16
)

// verifier is the state of one table's check.
type verifier struct {
	walker    walk.Walker
	table     *catalog.Table
	chunkSize record.ChunkSize

	mutex  sync.Mutex
	report Report
}

// CheckTable checks table and the indexes that it has now. chunkSize must be the
// writers'. It returns catalog.ErrTableNotFound if the table is deleted meanwhile.
func CheckTable(ctx context.Context, walker walk.Walker, table *catalog.Table, chunkSize record.ChunkSize) (Report, error) {
	v := &verifier{walker: walker, table: table, chunkSize: chunkSize, report: Report{TableName: table.Name}}
	err := v.visitRanges(ctx, listSegments(keys.ItemPrefix(table.ID)), v.checkItems)
	for _, target := range walk.ListIndexes(table) {
		if err == nil {
			err = v.visitRanges(ctx, listEntryRanges(target), func(ctx context.Context, batch *walk.Batch) error {
				return v.checkEntries(ctx, batch, target.ID)
			})
		}
	}
	if err == nil {
		err = v.checkChunks(ctx, maxChunksPerPass)
	}
	return v.report, err
}

func listSegments(prefix []byte) []kv.Range {
	segments := make([]kv.Range, segmentCount)
	for i := range segments {
		segments[i] = keys.SegmentRange(prefix, i, segmentCount)
	}
	return segments
}

// visitRanges visits ranges concurrently. A visitor runs again if a read fails,
// so it must change the report only after its last read.
func (v *verifier) visitRanges(ctx context.Context, ranges []kv.Range, visit walk.Visitor) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRanges)
	for _, keyRange := range ranges {
		group.Go(func() error { return v.walker.VisitRange(ctx, v.table, keyRange, visit) })
	}
	return group.Wait()
}

// addProblem requires v.mutex while visitors run concurrently.
func (v *verifier) addProblem(kind ProblemKind, indexName string, key []byte) {
	v.report.ProblemCount++
	if v.report.ProblemCount <= maxListedProblems {
		v.report.Problems = append(v.report.Problems, Problem{kind, indexName, hex.EncodeToString(key)})
	}
}
