package capture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
)

// confirmationTimeout bounds the wait for a peer's view of a new file.
const confirmationTimeout = 3 * time.Second

// ConfirmWithPeers requires most of the API nodes that answer to see a file that this node has written to
// location, because an empty mount point looks like an empty directory. A peer replies to call with a boolean.
func (r *Runner) ConfirmWithPeers(ctx context.Context, location blob.Location, call any) error {
	presentCount, absentCount, err := r.pollPeers(ctx, call)
	if absentCount > presentCount {
		return fmt.Errorf("%s must be the same location on every API node, but %d of them lack a file that this one has written", location, absentCount)
	}
	return err
}

// pollPeers counts the peers that reply true to call, and those that reply false.
func (r *Runner) pollPeers(ctx context.Context, call any) (trueCount, falseCount int64, err error) {
	message, err := json.Marshal(call)
	if err != nil || r.config.CallPeer == nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	var presentCount, absentCount atomic.Int64
	var calls sync.WaitGroup
	for _, address := range r.config.ListPeers() {
		calls.Go(func() {
			var isPresent bool
			switch reply, err := r.config.CallPeer(ctx, address, message); {
			case err != nil || json.Unmarshal(reply, &isPresent) != nil:
			case isPresent:
				presentCount.Add(1)
			default:
				absentCount.Add(1)
			}
		})
	}
	calls.Wait()
	return presentCount.Load(), absentCount.Load(), nil
}

// createChain writes the first checkpoint of chain, unless this node's location may be an empty mount point.
func (c *coordinator) createChain(ctx context.Context, chain archive.Chain) error {
	isKnown, err := archive.HasSnapshotOf(ctx, c.config.Location, chain.Source)
	if err == nil {
		err = c.writeCheckpoint(ctx, chain)
	}
	if err != nil || isKnown {
		return err
	}
	if err := c.ConfirmWithPeers(ctx, c.config.Location, logTask{File: archive.LogFile{ChainID: chain.ID}, IsProbe: true}); err != nil {
		return errors.Join(err, archive.DeleteChain(context.WithoutCancel(ctx), c.config.Location, chain))
	}
	return nil
}
