package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Second is a Unix time on the store's clock. The state at a Second has every commit
// that was acknowledged before it, and none that started at or after it.
type Second int64

// GetSecond rounds t down.
func GetSecond(t time.Time) Second { return Second(t.Unix()) }

// Time returns s in UTC.
func (s Second) Time() time.Time { return time.Unix(int64(s), 0).UTC() }

func (s Second) String() string { return s.Time().Format(time.RFC3339) }

// Chain describes a history that was saved without interruption.
type Chain struct {
	ID string
	// Source identifies the cluster, and its chains share it. It is the owner id, followed
	// by "-" and a random id if the cluster has lost commits that an earlier chain has, or its time was reset.
	Source string
	// FirstTime is the Time of the first snapshot. Nothing can be restored while it is 0.
	FirstTime Second `json:",omitempty"`
	// The log has been saved up to Version, which includes every commit before LatestTime.
	LatestTime Second
	Version    kv.Version
	// StartTime is the second in which the chain began. It is 0 in a chain that release 0.2.0 has closed.
	StartTime Second `json:",omitempty"`
	// Skips has the seconds that the store's clock has passed between two steps. Either the store was down, or the clock jumped.
	Skips []Interval `json:",omitempty"`
	// LastJump is the last skip during which the store was running, until a backward step of the clock reverts it.
	LastJump Interval `json:",omitzero"`
	// Repeats has the seconds that no chain of Source may restore: those after a reset of the cluster time,
	// those of ExcludeClockOffset, and those that the clock passed twice under release 0.3.0.
	Repeats IntervalList `json:",omitempty"`
	// CloseVersion is set only in the cluster's record of a closed chain. No backed-up key changed from Version to it.
	CloseVersion kv.Version `json:",omitempty"`
}

// GetOwnerID returns the part of a Chain.Source that never changes in a cluster.
func GetOwnerID(source string) string {
	ownerID, _, _ := strings.Cut(source, "-")
	return ownerID
}

// NewChain returns a chain that starts at the given version. The ids of one cluster's chains sort by age.
func NewChain(source string, at kv.ReadVersion) Chain {
	now := GetSecond(at.WallTime)
	return Chain{ID: fmt.Sprintf("%016x-%08x-%s", at.Version, rand.Uint32(), source), Source: source, StartTime: now, LatestTime: now, Version: at.Version}
}

// StartsAfter reports whether the chain began at version or later.
func (c Chain) StartsAfter(version kv.Version) bool { return c.ID > fmt.Sprintf("%016x", version) }

// chainIDPattern captures the source, which an id of format version 1 lacks.
var chainIDPattern = regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{8}(?:-([0-9a-f]{16}(?:-[0-9a-f]{8})?))?$`)

// CheckpointDirectoryName marks a directory as a backup location. Only InitializeLocation creates it, and nothing removes it.
const CheckpointDirectoryName = "checkpoints"

const (
	checkpointDirectory = CheckpointDirectoryName + "/"
	snapshotDirectory   = "snapshots/"
	rangeDirectory      = "ranges/"
	logDirectory        = "logs/"
	clockDirectory      = "clocks/"

	// requestConcurrency hides the latency of independent requests.
	requestConcurrency = 32
)

// MaxRoundSeconds bounds the seconds after a checkpoint whose log files may be written, in any
// order, before the next checkpoint. So a file beyond them shows that a missing one was lost.
const MaxRoundSeconds = 5

// IsChainDataFile reports whether name is that of a snapshot's rows or of a log file.
func IsChainDataFile(name string) bool {
	return strings.HasPrefix(name, rangeDirectory) || strings.HasPrefix(name, logDirectory)
}

func getClockRecordName(chainID string) string { return clockDirectory + chainID + "/record" }

// WriteClockRecord stores a copy of chain, whose Repeats readers add to those of its checkpoint.
func WriteClockRecord(ctx context.Context, location blob.Location, chain Chain) error {
	return WriteDocument(ctx, RequireChain(location, chain.ID), getClockRecordName(chain.ID), chain)
}

// RequireChain is blob.RequireMarker with the checkpoint of a chain.
func RequireChain(location blob.Location, chainID string) blob.Location {
	return blob.RequireMarker(location, checkpointDirectory+chainID)
}

// listChainFiles is blob.Location.ListRange for a directory with an entry for each chain. Unless source
// is empty, it skips an unreadable entry whose id names another cluster, which must not stop this one's backup.
func listChainFiles(ctx context.Context, location blob.Location, source, directory, after, before string) ([]blob.File, error) {
	files, err := location.ListRange(ctx, directory, after, before)
	entry, isEntryError := errors.AsType[*blob.EntryError](err)
	if !isEntryError || source == "" {
		return files, err
	}
	chainID, _, _ := strings.Cut(strings.TrimPrefix(entry.Name, directory), "/")
	if match := chainIDPattern.FindStringSubmatch(chainID); match == nil || match[1] == "" || GetOwnerID(match[1]) == GetOwnerID(source) {
		return nil, err
	}
	earlier, err := listChainFiles(ctx, location, source, directory, after, directory+chainID)
	if err != nil {
		return nil, err
	}
	later, err := listChainFiles(ctx, location, source, directory, directory+chainID+"0", before) // '0' follows '/'
	return append(earlier, later...), err
}

// HasSnapshotOf reports whether location has a snapshot from the cluster that source belongs to.
func HasSnapshotOf(ctx context.Context, location blob.Location, source string) (bool, error) {
	files, err := listChainFiles(ctx, location, source, snapshotDirectory, "", "")
	return slices.ContainsFunc(files, func(file blob.File) bool { return strings.Contains(file.Name, GetOwnerID(source)) }), err
}

// HasLaterChain reports whether location has a snapshot of a chain of the same source that began after chain.
func HasLaterChain(ctx context.Context, location blob.Location, chain Chain) (bool, error) {
	files, err := listChainFiles(ctx, location, chain.Source, snapshotDirectory, snapshotDirectory+chain.ID+"0", "") // '0' follows '/'
	sourcesByID := map[string]string{}
	for _, file := range files {
		chainID, _, _ := strings.Cut(file.Name[len(snapshotDirectory):], "/")
		if match := chainIDPattern.FindStringSubmatch(chainID); match != nil {
			sourcesByID[chainID] = match[1]
		}
	}
	for chainID, source := range sourcesByID {
		if source == "" {
			checkpoint, _ := ReadCheckpoint(ctx, location, chainID) // A chain that may be another cluster's must not stop this one.
			source = checkpoint.Source
		}
		if source == chain.Source {
			return true, nil
		}
	}
	return false, err
}

// FoundChain is a chain as far as any of its files shows that it was saved. Files may have been lost since.
type FoundChain struct {
	// Checkpoint.Source is empty if a chain of format version 1 has lost its checkpoint.
	Checkpoint
	// Snapshots is oldest first.
	Snapshots []Snapshot
	// CheckpointDamage is not nil if the checkpoint is unreadable, so that the chain may have been longer.
	CheckpointDamage error
}

// GetChains returns the Chain of each of found.
func GetChains(found []FoundChain) (chains []Chain) {
	for _, chain := range found {
		chains = append(chains, chain.Chain)
	}
	return chains
}

// FindChains returns the chains in location, in the order of their ids. It ignores the files
// that no backup wrote, and fails only if the location does.
func FindChains(ctx context.Context, location blob.Location) ([]FoundChain, error) {
	return findChains(ctx, location, "", func(err error) bool { return errors.Is(err, ErrDamaged) })
}

// FindChainsOfSource is FindChains without the chains whose ids name another source. It tolerates any
// error of a chain's checkpoint or of the listing of its log, but not of both, so its Skips and Repeats may be missing.
func FindChainsOfSource(ctx context.Context, location blob.Location, source string) ([]FoundChain, error) {
	return findChains(ctx, location, source, func(err error) bool { return err != nil })
}

func findChains(ctx context.Context, location blob.Location, source string, isTolerated func(error) bool) ([]FoundChain, error) {
	snapshotsByChain, err := listChains(ctx, location, source)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(snapshotsByChain, func(chainID string, _ []Snapshot) bool {
		chainSource := chainIDPattern.FindStringSubmatch(chainID)[1]
		return source != "" && chainSource != "" && chainSource != source
	})
	chainIDs, chains := slices.Sorted(maps.Keys(snapshotsByChain)), make([]FoundChain, len(snapshotsByChain))
	return chains, forEachIndex(ctx, len(chains), func(ctx context.Context, index int) (err error) {
		chains[index], err = readChain(ctx, location, chainIDs[index], snapshotsByChain[chainIDs[index]], isTolerated)
		return err
	})
}

// listChains returns the snapshots of each chain, by its id. source is for listChainFiles.
func listChains(ctx context.Context, location blob.Location, source string) (map[string][]Snapshot, error) {
	snapshotsByChain, highestID := map[string][]Snapshot{}, ""
	for _, directory := range []string{checkpointDirectory, snapshotDirectory, logDirectory} {
		// The logs are too many to list, but those of a later chain show that no known one is the latest.
		after := ""
		if directory == logDirectory && highestID != "" {
			after = logDirectory + highestID + "0" // '0' follows '/'
		}
		files, err := listChainFiles(ctx, location, source, directory, after, "")
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			chainID, _, _ := strings.Cut(file.Name[len(directory):], "/")
			snapshot, isSnapshot := parseSnapshotName(chainID, file.Name)
			_, isLog := parseLogName(chainID, file)
			if !chainIDPattern.MatchString(chainID) || (!isSnapshot && !isLog && file.Name != checkpointDirectory+chainID) {
				continue
			}
			snapshots := snapshotsByChain[chainID]
			if isSnapshot {
				snapshots = append(snapshots, snapshot)
			}
			snapshotsByChain[chainID], highestID = snapshots, max(highestID, chainID)
		}
	}
	return snapshotsByChain, nil
}

// readChain advances the checkpoint, which may be missing or out of date, by the later snapshots and log files.
func readChain(ctx context.Context, location blob.Location, chainID string, snapshots []Snapshot, isTolerated func(error) bool) (FoundChain, error) {
	checkpoint, err := ReadCheckpoint(ctx, location, chainID)
	chain := FoundChain{Checkpoint: checkpoint, Snapshots: snapshots}
	if isTolerated(err) || errors.Is(err, syscall.EIO) {
		chain.Chain, chain.CheckpointDamage = Chain{ID: chainID, Source: chainIDPattern.FindStringSubmatch(chainID)[1]}, err
	} else if err != nil {
		return chain, err
	}
	for _, snapshot := range snapshots {
		if chain.FirstTime == 0 {
			chain.FirstTime = snapshot.Time
		}
		if snapshot.Version != 0 {
			chain.LatestTime = max(chain.LatestTime, snapshot.Time)
		}
		chain.Version = max(chain.Version, snapshot.Begin, snapshot.Version)
	}
	// Only a chain that has repeats, or skips of release 0.3.0, has such a record.
	record, err := ReadDocument[Chain](ctx, location, getClockRecordName(chainID))
	if err != nil && !isTolerated(err) {
		return chain, err
	}
	if chain.CheckpointDamage != nil {
		chain.StartTime, chain.Skips = cmp.Or(record.StartTime, chain.FirstTime), record.Skips
	}
	for _, repeat := range record.Repeats {
		chain.Repeats = addInterval(chain.Repeats, repeat)
	}
	files, err := listLogFiles(ctx, location, chainID, chain.Version, math.MaxInt64)
	if isTolerated(err) && chain.CheckpointDamage == nil {
		return chain, nil
	}
	tail := traceLog(files, chain.Version, math.MaxInt64, nil)
	if tail.endTime > chain.LatestTime {
		chain.Version, chain.LatestTime = tail.end, tail.endTime
	}
	roundEndTime := chain.LatestTime + MaxRoundSeconds
	for _, file := range files {
		if file.Until > tail.end && (chain.CheckpointDamage != nil || file.Second >= roundEndTime) {
			chain.Version, chain.LatestTime = file.Until, max(chain.LatestTime, file.getEndTime())
		}
	}
	return chain, err
}

// DeleteChain removes every file of a chain. An interrupted call leaves a checkpoint
// that claims no restorable time, so that the missing files are not reported as lost.
func DeleteChain(ctx context.Context, location blob.Location, chain Chain) error {
	chain.FirstTime = 0
	err := WriteCheckpoint(ctx, location, Checkpoint{Chain: chain, Horizon: chain.LatestTime + 1})
	if blob.IsFull(err) {
		err = nil // Only the deletions can make space.
	}
	for _, directory := range []string{snapshotDirectory, rangeDirectory, logDirectory, clockDirectory} {
		if err == nil {
			err = blob.DeleteAll(ctx, location, directory+chain.ID+"/")
		}
	}
	if err != nil {
		return err
	}
	return blob.DeleteAll(ctx, location, checkpointDirectory+chain.ID)
}
