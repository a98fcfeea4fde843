package feed

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// minRecoveryJump is below the least number of versions that sequencer.ForceRecovery skips.
const minRecoveryJump = 5 * time.Second

// IsForcedRecovery implements kv.ChangeFeed. It asks the leader only after a jump of the version.
func (f *Feed) IsForcedRecovery(ctx context.Context, previous, next kv.Version) (bool, error) {
	if next-previous < wire.VersionsIn(minRecoveryJump) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*callTimeout)
	defer cancel()
	position, err := locator.CallLeader(ctx, f.locator, wire.GetOrderPosition, struct{}{})
	// The leader knows only the last of several recoveries.
	return position.RecoveryVersion > previous, err
}
