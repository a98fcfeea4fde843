package restore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/kv"
)

// Selection says which state to restore.
type Selection struct {
	// Time is 0 for the latest.
	Time archive.Second
	// Source may be empty unless several clusters have a backup in the location.
	Source string
	// ChainID is empty unless a restore is resumed. With Time it names one state, whatever the clock did.
	ChainID string
}

// unknownSource stands for the source of a chain of release 0.2.0 that has lost its checkpoint.
const unknownSource = "unknown"

func getSource(chain archive.Chain) string { return cmp.Or(chain.Source, unknownSource) }

var (
	// ErrNoChain means that a location has no trace of a continuous backup.
	ErrNoChain         = errors.New("the location holds no backup of a cluster")
	errAmbiguousSource = errors.New("several clusters have backups in the location; choose one with --source")
)

// choice is the state that a Selection names. Its files have not been checked.
type choice struct {
	chain archive.FoundChain
	time  archive.Second
	// warnings says how time may differ from what the operator expects.
	warnings []string
}

// chooseState never substitutes another cluster, or an earlier time for a latest one that has been lost.
func chooseState(chains []archive.FoundChain, selection Selection) (choice, error) {
	if len(chains) == 0 {
		return choice{}, ErrNoChain
	}
	if selection.ChainID != "" {
		chains = slices.DeleteFunc(slices.Clone(chains), func(chain archive.FoundChain) bool { return chain.ID != selection.ChainID })
	}
	if selection.Source == "" && countOwners(chains) > 1 {
		return choice{}, errAmbiguousSource
	}
	var candidates []archive.FoundChain
	for _, chain := range chains {
		hasTime := selection.Time == 0 || (chain.FirstTime <= selection.Time && selection.Time <= chain.LatestTime)
		if chain.FirstTime != 0 && hasTime && (selection.Source == "" || selection.Source == getSource(chain.Chain)) {
			candidates = append(candidates, chain)
		}
	}
	if len(candidates) == 0 {
		return choice{}, errors.New("the location holds no backup with a complete snapshot for the requested time and source")
	}
	candidates = slices.DeleteFunc(candidates, func(chain archive.FoundChain) bool {
		selected := []archive.Window{{Chain: chain.Chain, EarliestTime: selection.Time, LatestTime: selection.Time}}
		return selection.Time != 0 && selection.ChainID == "" && len(archive.ExcludeAmbiguousTimes(selected, archive.GetChains(chains))) == 0
	})
	if len(candidates) == 0 {
		return choice{}, fmt.Errorf("the store's clock skipped or repeated %v, or differed from the cluster time, so the backup has no single state of that time", selection.Time)
	}
	newest := candidates[len(candidates)-1]
	// One owner has several sources after it has lost commits. Their histories differ.
	hasOtherHistory := slices.ContainsFunc(candidates, func(chain archive.FoundChain) bool { return chain.Source != "" && chain.Source != newest.Source })
	if selection.Source == "" && (hasOtherHistory || (newest.Source == "" && len(chains) > 1)) {
		return choice{}, errAmbiguousSource
	}
	if selection.Time != 0 {
		return choice{chain: newest, time: selection.Time}, nil
	}
	return chooseLatestTime(chains, newest)
}

func countOwners(chains []archive.FoundChain) int {
	ownerIDs := map[string]bool{}
	for _, chain := range chains {
		if chain.Source != "" {
			ownerIDs[archive.GetOwnerID(chain.Source)] = true
		}
	}
	return len(ownerIDs)
}

// chooseLatestTime accounts for the chains after newest, none of which has a snapshot of its source.
func chooseLatestTime(chains []archive.FoundChain, newest archive.FoundChain) (choice, error) {
	chosen := choice{chain: newest, time: newest.LatestTime}
	if newest.CheckpointDamage != nil {
		chosen.warnings = []string{fmt.Sprintf("%v; the log ends at %v, but may have been longer", newest.CheckpointDamage, newest.LatestTime)}
	}
	for _, later := range chains {
		switch {
		case later.ID <= newest.ID || (later.Source != "" && archive.GetOwnerID(later.Source) != archive.GetOwnerID(newest.Source)):
		case later.CheckpointDamage != nil:
			return chosen, fmt.Errorf("the latest time is unknown, so choose one with --time: %w", later.CheckpointDamage)
		case later.FirstTime == 0 && later.LatestTime > newest.LatestTime:
			chosen.warnings = append(chosen.warnings, fmt.Sprintf("the cluster ran until %v, but its backup has a gap from %v on", later.LatestTime, newest.LatestTime))
		}
	}
	return chosen, nil
}

// versionMargin covers the difference between this machine's clock and that of the source.
const versionMargin = 24 * time.Hour

// ChooseFirstVersion returns a version above any that the source, or an earlier restore of it, can have
// reached by now, also after the restored time. A stream's sequence numbers then keep rising past
// every one that a consumer has seen, and every old shard iterator has expired.
//
// A version is a microsecond, and versions never run ahead of real time.
func (p *Plan) ChooseFirstVersion(now time.Time) kv.Version {
	// The result rises with now also if the source's time was ahead, so that a restore exceeds an unrecorded one.
	elapsed := now.Sub(p.Point.Chain.LatestTime.Time())
	if elapsed < -versionMargin/2 {
		elapsed = -elapsed
	}
	version := int64(p.Point.Chain.Version) + elapsed.Microseconds()
	for _, other := range p.otherRestores {
		version = max(version, other.ClockOffset+now.UnixMicro())
	}
	return kv.Version(version + versionMargin.Microseconds())
}
