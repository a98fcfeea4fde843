package store

import (
	"context"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

const followerTrimInterval = time.Second

// trimLogWithoutLeader takes the trim version from the voters in turn while the node's reports fail,
// until ctx ends. Clients that reach the node still append to it if the cluster has no spare log node.
func (n *Node) trimLogWithoutLeader(ctx context.Context) {
	for attemptCount := 0; wait.Sleep(ctx, followerTrimInterval); attemptCount++ {
		voters := n.locator.GetVoters()
		if n.isMember.Load() || len(voters) == 0 {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		position, err := n.locator.FetchPosition(callContext, voters[attemptCount%len(voters)])
		cancel()
		if err != nil {
			continue
		}
		if usage, err := n.config.FS.GetDiskUsage(n.config.Directory); err == nil {
			report := wire.Report{DiskTotalBytes: usage.TotalBytes, DiskFreeBytes: usage.AvailBytes, Log: n.log.GetReport()}
			n.log.Trim(n.hold.limitBatchTrim(position.TrimVersion, &report))
		}
	}
}
