package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const (
	// fullSpeedPageBytes of rows take a replica about 0.1 s.
	fullSpeedPageBytes = 32 << 20
	digestTimeout      = 10 * time.Second
	// comparisonTimeout is how long the replicas of one page may fail to answer.
	comparisonTimeout       = 30 * time.Second
	comparisonRetryInterval = 250 * time.Millisecond
)

// Mismatch is a span of keys on which replicas differ at one version.
type Mismatch struct {
	kv.Range
	Version kv.Version
	// Groups holds the names of the replicas, with those that agree together.
	Groups [][]string
	// Outvoted names the replicas that differ from a majority, and now copy the keys again.
	Outvoted []string
	// Copied names the replicas that have no vote, since they have copied the keys after all replicas were last equal.
	Copied []string
	// hasMajority is true also if a call failed, so that Outvoted lacks a replica.
	hasMajority bool
}

func (m Mismatch) String() string {
	text := fmt.Sprintf("replicas %v differ in the key prefixes from %s at version %d", m.Groups, formatSpan(m.Range), m.Version)
	if len(m.Outvoted) > 0 {
		text += fmt.Sprintf("; the outvoted replicas %v copy these keys again", m.Outvoted)
	}
	if len(m.Outvoted) == 0 && len(m.Copied) > 0 {
		text += fmt.Sprintf("; the replicas %v have no vote, because they have copied these keys from another", m.Copied)
	}
	return text
}

// ComparisonResult describes the keys that were compared.
type ComparisonResult struct {
	// RowCount and ByteCount count each key and value once, before compression.
	RowCount, ByteCount int64
	Mismatches          []Mismatch
}

func (r *ComparisonResult) add(other ComparisonResult) {
	r.RowCount, r.ByteCount, r.Mismatches = r.RowCount+other.RowCount, r.ByteCount+other.ByteCount, append(r.Mismatches, other.Mismatches...)
}

// comparison asks the replicas for digests of their rows, so no row crosses the network. It
// reads each page at one recent version, so writes and range moves may continue.
type comparison struct {
	client     *rpc.Client
	locator    *locator.Locator
	getVersion func(context.Context) (kv.Version, error)
	pageBytes  int64
	// bytesPerSecond, unless it is 0, paces the pages that are equal.
	bytesPerSecond int
}

// CompareReplicas compares all replicas of every key, on all nodes in parallel, and makes the outvoted
// ones copy their keys again. getVersion returns a fresh version. It fails if a replica stays unreadable.
func CompareReplicas(ctx context.Context, client *rpc.Client, l *locator.Locator, getVersion func(context.Context) (kv.Version, error)) (ComparisonResult, error) {
	var total ComparisonResult
	for l.GetTopology().Epoch == 0 {
		if _, err := getVersion(ctx); err != nil {
			return total, err
		}
		wait.Sleep(ctx, locator.RetryInterval)
	}
	c, topology := &comparison{client: client, locator: l, getVersion: getVersion, pageBytes: fullSpeedPageBytes}, l.GetTopology()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(len(topology.Nodes)) // each range occupies all its replicas
	var mu sync.Mutex
	for _, index := range rand.Perm(len(topology.Ranges)) { // adjacent ranges often share their nodes
		group.Go(func() error {
			result, err := c.compareSpan(ctx, topology.GetBounds(index))
			mu.Lock()
			defer mu.Unlock()
			total.add(result)
			return err
		})
	}
	err := group.Wait()
	slices.SortFunc(total.Mismatches, func(a, b Mismatch) int { return slices.Compare(a.Begin, b.Begin) })
	return total, err
}

func (c *comparison) compareSpan(ctx context.Context, span kv.Range) (total ComparisonResult, err error) {
	for progressTime := time.Now(); !span.IsEmpty(); {
		result, end, err := c.comparePage(ctx, span)
		if err != nil {
			if time.Since(progressTime) > comparisonTimeout || !wait.Sleep(ctx, comparisonRetryInterval) {
				return total, fmt.Errorf("comparing replicas: %w", err)
			}
			continue
		}
		total.add(result)
		if c.bytesPerSecond > 0 && len(result.Mismatches) == 0 {
			wait.Sleep(ctx, getTransferTime(int(result.ByteCount), c.bytesPerSecond))
		}
		span.Begin, progressTime = end, time.Now()
	}
	return total, nil
}

// comparePage compares the keys from span.Begin up to end.
func (c *comparison) comparePage(ctx context.Context, span kv.Range) (result ComparisonResult, end []byte, err error) {
	version, err := c.getVersion(ctx)
	if err != nil {
		return result, nil, err
	}
	topology := c.locator.GetTopology()
	index := topology.FindRange(span.Begin)
	request := digestRequest{version, span.Intersect(topology.GetBounds(index)), c.pageBytes}
	nodes := make([]*wire.Node, len(topology.Ranges[index].Replicas))
	for i, id := range topology.Ranges[index].Replicas {
		nodes[i] = topology.FindNode(id)
		if nodes[i].IsDown {
			return result, nil, fmt.Errorf("storage node %s is down", nodes[i].Name)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, digestTimeout)
	defer cancel()
	digests, err := c.fetchDigests(ctx, nodes, request)
	if err != nil {
		return result, nil, err
	}
	mismatch, groupIndexes, voteCounts := Mismatch{Range: request.Span, Version: version}, map[rowDigest]int{}, map[rowDigest]int{}
	for i, digest := range digests {
		mismatch.Range = mismatch.Intersect(kv.Range{End: digest.End})
		result.RowCount, result.ByteCount = digest.RowCount, digest.ByteCount
		if _, isKnown := groupIndexes[digest.rowDigest]; !isKnown {
			groupIndexes[digest.rowDigest], mismatch.Groups = len(mismatch.Groups), append(mismatch.Groups, nil)
		}
		names := &mismatch.Groups[groupIndexes[digest.rowDigest]]
		*names = append(*names, nodes[i].Name)
		if digest.IsCopied {
			mismatch.Copied = append(mismatch.Copied, nodes[i].Name)
		} else {
			voteCounts[digest.rowDigest]++
		}
	}
	if len(mismatch.Groups) <= 1 {
		for i, node := range nodes {
			if digests[i].IsCopied {
				_, _ = methodConfirm.Call(ctx, c.client, node.Address, mismatch.Range) // the next comparison repeats a failed call
			}
		}
		return result, mismatch.End, nil
	}
	// Replicas with no vote do not raise the majority, since half of them may be new. One vote is never enough.
	minVoteCount := max(2, (len(nodes)-len(mismatch.Copied))/2+1)
	isMajority := func(digest pageDigest) bool { return voteCounts[digest.rowDigest] >= minVoteCount }
	if majorityIndex := slices.IndexFunc(digests, isMajority); majorityIndex >= 0 {
		mismatch.hasMajority = true
		mismatch.End = digests[majorityIndex].End // a replica with the same rows up to there has the same digest
		for i, node := range nodes {
			if isMajority(digests[i]) {
				continue
			}
			if _, err := methodOutvote.Call(ctx, c.client, node.Address, mismatch.Range); err == nil {
				mismatch.Outvoted = append(mismatch.Outvoted, node.Name)
			}
		}
	}
	result.Mismatches = []Mismatch{mismatch}
	return result, mismatch.End, nil
}

func (c *comparison) fetchDigests(ctx context.Context, nodes []*wire.Node, request digestRequest) ([]pageDigest, error) {
	digests := make([]pageDigest, len(nodes))
	var calls errgroup.Group
	for i, node := range nodes {
		calls.Go(func() (err error) {
			digests[i], err = methodDigest.Call(ctx, c.client, node.Address, request)
			if err != nil {
				return fmt.Errorf("storage node %s: %w", node.Name, err)
			}
			return nil
		})
	}
	err := calls.Wait()
	return digests, err
}
