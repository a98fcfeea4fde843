package commitlog

import (
	"context"
	"fmt"
	"time"

	"github.com/beacon-ledger/lamina/internal/store/wire"
)

// This file serves the voters that wait for a copy of a batch.

// forwardTimeout frees the handler of wire.ForwardBatch from a silent target. The voter has asked for another by then.
const forwardTimeout time.Duration = time.Second

// notifyVoters reports the synced batches to the leader, or else to the voters of this region if the leader is in another.
// After a lost notice, the client submits again, or the voter calls wire.ForwardBatch.
func (l *Log) notifyVoters(group []pendingAppend) {
	var notices []byte
	for i := range group {
		if group[i].notifiesLeader {
			notice := wire.DurableNotice{ID: group[i].batch.ID, AppendResponse: l.buildResponse(&group[i])}
			notices = notice.Append(notices)
		}
	}
	if len(notices) == 0 {
		return
	}
	topology, leader := l.config.GetTopology(), l.config.GetLeader()
	isLocal := func(address string) bool {
		self, voter := topology.FindNode(l.config.ID), topology.FindNodeByAddress(address)
		return self != nil && voter != nil && self.Region == voter.Region
	}
	if !topology.SpansRegions || isLocal(leader) {
		_ = l.config.Client.Send(leader, wire.MethodNotifyDurable, notices)
		return
	}
	for _, voter := range l.config.GetVoters() {
		if isLocal(voter) {
			_ = l.config.Client.Send(voter, wire.MethodNotifyDurable, notices)
		}
	}
}

func (l *Log) handleForwardBatch(ctx context.Context, request wire.ForwardBatchRequest) (wire.AppendResponse, error) {
	at, isFound := l.segments.findBatch(request.ID)
	if !isFound {
		return wire.AppendResponse{}, fmt.Errorf("log node %d does not have batch %v", l.config.ID, request.ID)
	}
	target := l.config.GetTopology().FindNode(request.Target)
	if target == nil {
		return wire.AppendResponse{}, fmt.Errorf("log node %d does not know the target node %d", l.config.ID, request.Target)
	}
	batch, err := new(batchReader).readBatch(at, request.ID)
	if err != nil {
		return wire.AppendResponse{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	payload := wire.AppendPushTargets(batch.Append(nil), nil)
	response, err := l.config.Client.Call(ctx, target.Address, wire.MethodAppendAndNotify, payload)
	if err != nil {
		return wire.AppendResponse{}, err
	}
	return wire.DecodeAppendResponse(response)
}
