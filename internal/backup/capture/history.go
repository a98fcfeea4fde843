package capture

import (
	"context"
	"slices"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
)

// checkLaterChains returns errChainDiverged if the cluster was rolled back to before an event that ended chain without
// extending it. A restore would take the abandoned successor for the latest state. A rollback ends the lease, so one check suffices.
func (c *coordinator) checkLaterChains(ctx context.Context, chain archive.Chain) error {
	if c.checkedChainID == chain.ID {
		return nil
	}
	switch hasLaterChain, err := archive.HasLaterChain(ctx, c.config.Location, chain); {
	case err != nil:
		return err
	case hasLaterChain:
		return errChainDiverged
	default:
		c.checkedChainID = chain.ID
		return nil
	}
}

// findOtherHistory reports whether the location has commits under this cluster's source that the cluster
// has no record of saving, as after a start from older data directories. Unlike checkCheckpoint, it needs
// neither a running chain nor the store's log.
func (c *coordinator) findOtherHistory(ctx context.Context) (bool, error) {
	status, err := GetStatus(ctx, c.config.Store)
	if err != nil {
		return false, err
	}
	found, err := archive.FindChainsOfSource(ctx, c.config.Location, status.Source)
	knownChains := append(slices.Clone(status.closedChains), status.Chain)
	return slices.ContainsFunc(found, func(chain archive.FoundChain) bool {
		if chain.Source != status.Source || chain.FirstTime == 0 || chain.LatestTime < status.Horizon {
			return false
		}
		index := slices.IndexFunc(knownChains, func(known *archive.Chain) bool { return known != nil && known.ID == chain.ID })
		if index < 0 {
			return true
		}
		// A round that ended before it saved its state has added at most MaxRoundSeconds with commits.
		known := knownChains[index]
		return chain.Version > known.Version && chain.LatestTime > known.LatestTime+archive.MaxRoundSeconds
	}), err
}
