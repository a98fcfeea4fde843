package history

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"
)

// maxRestoreReplayCount bounds the writes that AddRestoredState retries.
const maxRestoreReplayCount = 500

// AddRestoredState extends h with the answers of a cluster that was restored, from
// a backup of the run, to restoredTime. The clocks of the run and the store must have
// agreed within tolerance.
//
// It retries the last writes that had a result by then, which must replay, and
// scans the tables. Check treats the items as one read of every key at restoredTime.
func (h *History) AddRestoredState(ctx context.Context, transport Transport, restoredTime time.Time, tolerance time.Duration) error {
	r := &recorder{encoder: encoder{h.Seed}, transport: transport, nodeCount: 1, startTime: h.StartTime, ctx: ctx}
	defer r.openAttempts.Wait()
	elapsed := restoredTime.Sub(h.StartTime)
	snapshot := &Attempt{Call: Call{Operation: "Restore"}, InvokeTime: elapsed - tolerance, ReturnTime: elapsed + tolerance, Status: http.StatusOK}

	items, replayCount := map[Key]Item{}, 0
	for _, attempt := range slices.Backward(h.Attempts) {
		r.lastCallID.Store(max(r.lastCallID.Load(), attempt.ID))
		if attempt.Write == nil {
			continue
		}
		for _, action := range attempt.Write.Actions {
			items[action.Key] = Item{Key: action.Key}
		}
		if attempt.IsAccepted && attempt.ReturnTime < snapshot.InvokeTime && replayCount < maxRestoreReplayCount {
			replayCount++
			_, body := r.encodeWrite(attempt.ID, attempt.Write)
			if _, err := r.executeCall(attempt.Call, body, delivery{replayedTime: time.Now()}); err != nil {
				return err
			}
		}
	}
	r.openAttempts.Wait()
	replays := slices.Clone(r.attempts)
	for _, table := range []string{accountsTable, paymentsTable} {
		if err := r.scanSegment(&Scan{Table: table}, 0, 1); err != nil {
			return err
		}
	}
	r.openAttempts.Wait()
	for _, page := range r.attempts[len(replays):] {
		for _, item := range page.Items {
			items[item.Key] = item
		}
	}
	for key, item := range items {
		snapshot.Keys, snapshot.Items = append(snapshot.Keys, key), append(snapshot.Items, item)
	}
	position, _ := slices.BinarySearchFunc(h.Attempts, snapshot, func(a, b *Attempt) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	h.Attempts = append(slices.Insert(h.Attempts, position, snapshot), replays...)
	return nil
}
