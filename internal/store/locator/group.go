package locator

import (
	"context"
	"fmt"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// GetGroupID returns the id of the sequencer group that l follows, or 0 before first contact.
func (l *Locator) GetGroupID() uint64 { return l.client.GetGroup().GetID() }

// FetchPosition returns the position of the sequencer at address, if it is of the group that l follows.
func (l *Locator) FetchPosition(ctx context.Context, address string) (wire.OrderPosition, error) {
	position, err := wire.GetOrderPosition.Call(ctx, l.client, address, struct{}{})
	if err == nil {
		err = l.CheckGroup(address, position.GroupID)
	}
	return position, err
}

// FetchLeaderPosition is FetchPosition for the leader, with the retries of RetryOnLeader. It uses no relay.
func (l *Locator) FetchLeaderPosition(ctx context.Context) (position wire.OrderPosition, err error) {
	err = l.RetryOnLeader(ctx, func(ctx context.Context, leader string) (err error) {
		position, err = l.FetchPosition(ctx, leader)
		return err
	})
	return position, err
}

// CheckGroup returns an error unless the sequencer at address, which has answered with groupID, is of
// the group that l follows. Two clusters can share certificates and addresses, but not this id.
func (l *Locator) CheckGroup(address string, groupID uint64) error {
	if l.client.GetGroup().AdoptID(groupID) {
		return nil
	}
	return fmt.Errorf("node at %s: %w", address, &rpc.GroupError{PeerID: groupID, OwnID: l.GetGroupID()})
}
