package maintenance

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/metadata"
)

const (
	announcementInterval = time.Minute
	// maxAnnouncementAge is how long a node may have run after the last announcement of its retention.
	maxAnnouncementAge = 2 * announcementInterval
	// maxAnnouncementGap is the silence that interrupts an announcement.
	maxAnnouncementGap = 3 * announcementInterval
	// supersessionDelay is how long a retention must be unannounced, while another
	// is announced without interruption, before it stops applying. An outage of
	// every API node therefore supersedes nothing.
	supersessionDelay = 10 * time.Minute
)

// announcement says that some node had StreamRetention from the store time
// FirstTime to LastTime. The longest stored retention applies, so one node with
// a shorter setting cannot trim records early.
type announcement struct {
	StreamRetention     time.Duration
	FirstTime, LastTime time.Duration
}

// readAnnouncements also returns the retention that applies.
func (r *Runner) readAnnouncements(ctx context.Context, transaction *kv.Transaction) ([]*announcement, time.Duration, error) {
	announcements, err := metadata.ReadValues[announcement](ctx, transaction, kv.RangeRead{Range: kv.PrefixRange(keys.StreamRetentionPrefix())})
	longest := r.StreamRetention
	for _, stored := range announcements {
		longest = max(longest, stored.StreamRetention)
	}
	return announcements, longest, err
}

// announceRetention keeps this node's announcement current until ctx ends.
func (r *Runner) announceRetention(ctx context.Context) {
	for logged := r.StreamRetention; ctx.Err() == nil; {
		applied, err := r.refreshAnnouncement(ctx)
		r.reportFailure(ctx, "announce_retention", err)
		// Without the jitter, nodes that started together would all commit an announcement.
		delay := announcementInterval + rand.N(announcementInterval/4)
		if err != nil {
			delay = time.Second
		} else if applied != logged {
			r.Logger.Warn("the longest --stream-retention of the recent API nodes applies", "applied", applied, "configured", r.StreamRetention)
			logged = applied
		}
		wait.Sleep(ctx, delay)
	}
}

// refreshAnnouncement extends this node's announcement and deletes the superseded ones.
func (r *Runner) refreshAnnouncement(ctx context.Context) (applied time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, kv.TransactionLifetime)
	defer cancel()
	err = r.runCleanup(ctx, func(transaction *kv.Transaction) (err error) {
		var announcements []*announcement
		announcements, applied, err = r.readAnnouncements(ctx, transaction)
		if err != nil {
			return err
		}
		now := transaction.At.StoreTime
		own := announcement{r.StreamRetention, now, now}
		for _, stored := range announcements {
			switch age := now - stored.LastTime; {
			case stored.StreamRetention != own.StreamRetention:
			case age < announcementInterval/2:
				return nil // another node with this retention has just announced it
			case age <= maxAnnouncementGap:
				own.FirstTime = stored.FirstTime
			}
		}
		for _, stored := range announcements {
			if now-max(stored.LastTime+maxAnnouncementAge, own.FirstTime) >= supersessionDelay {
				transaction.Write(kv.Clear(keys.StreamRetention(stored.StreamRetention)))
			}
		}
		return metadata.WriteValue(transaction, keys.StreamRetention(own.StreamRetention), own)
	})
	return applied, err
}
