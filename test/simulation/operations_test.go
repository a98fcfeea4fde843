package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/beacon-ledger/lamina/internal/item"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/table/catalog"
)

// startOperation starts a change that is no failure, so that faults overlap it.
func (r *randomRun) startOperation() {
	drawElement(r, []func(){r.splitRanges, r.splitRanges, r.shiftClock, r.shiftClocksInTurn, r.startClones, r.addIndex, r.growBuckets, r.addMachine})()
}

// splitRanges splits at stored keys or their prefixes. Placement then moves the new ranges.
func (r *randomRun) splitRanges() {
	random := r.newRandom()
	r.operations.Go(func() {
		ctx, cancel := context.WithTimeout(r.t.Context(), requestTimeout)
		defer cancel()
		var boundaries [][]byte
		err := kv.RunTransaction(ctx, r.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
			results, err := r.Admin.GetRanges(ctx, transaction.At.Version, []kv.RangeRead{{
				Range: kv.Range{Begin: []byte{0}, End: kv.MaxKey}, Reverse: random.IntN(2) == 0,
			}})
			for count := 1 + random.IntN(4); err == nil && len(results[0].Rows) > 0 && count > 0; count-- {
				key := results[0].Rows[random.IntN(len(results[0].Rows))].Key
				boundaries = append(boundaries, key[:min(len(key), 1+random.IntN(2*len(key)))])
			}
			return err
		})
		if err == nil {
			err = r.Admin.SplitAt(ctx, boundaries)
		}
		r.logEvent("split at %x: error %v", boundaries, err)
	})
}

func (r *randomRun) shiftClock() {
	if r.backups != nil { // its samples are named by the true time; test/backup steps the clock
		return
	}
	machine, offset := r.drawMachine(40), drawElement(r, clockJumps)
	if r.options.NodeCount == 1 { // no other voter outvotes it, and a larger error makes the store refuse all writes
		offset /= 6
	}
	r.logEvent("set the clock offset of %s to %v, and of the others to 0", machine.Name, offset)
	for _, other := range r.Machines {
		other.SetClockOffset(0)
	}
	machine.SetClockOffset(offset)
}

// shiftClocksInTurn requires that the store's wall time stays right, since only one clock is wrong at a time.
func (r *randomRun) shiftClocksInTurn() {
	for range 2 + r.random.IntN(6) {
		r.shiftClock()
		time.Sleep(r.drawDuration(100*time.Microsecond, time.Second))
		ctx, cancel := context.WithTimeout(r.t.Context(), requestTimeout)
		at, err := r.Admin.GetReadVersion(ctx)
		cancel()
		if offset := time.Until(at.WallTime); err == nil && r.options.NodeCount > 1 && offset.Abs() > time.Minute {
			r.t.Fatalf("the store's wall time is ahead by %v", offset)
		}
	}
}

func (r *randomRun) listTables() []string {
	var response struct{ TableNames []string }
	if err := json.Unmarshal(r.requireSuccess("ListTables", "{}"), &response); err != nil {
		r.t.Fatal(err)
	}
	return response.TableNames
}

// addIndex gives the next table an index on an attribute that every write changes.
func (r *randomRun) addIndex() {
	if r.addedIndexCount == len(r.tableNames) {
		return
	}
	tableName := r.tableNames[r.addedIndexCount]
	r.addedIndexCount++
	r.logEvent("add an index to %s", tableName)
	r.operations.Go(func() {
		response, err := r.executeCall("UpdateTable", fmt.Sprintf(`{"TableName": %q,
			"AttributeDefinitions": [{"AttributeName": "version", "AttributeType": "N"}],
			"GlobalSecondaryIndexUpdates": [{"Create": {"IndexName": "by_version",
				"KeySchema": [{"AttributeName": "version", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"}}}]}`, tableName))
		if r.t.Context().Err() == nil && (err != nil || response.Status != http.StatusOK) {
			r.t.Errorf("UpdateTable returned %s, error %v", response.Body, err)
		}
	})
}

// growBuckets does for the workload's index values what only a higher load would cause.
func (r *randomRun) growBuckets() {
	addBuckets := func(descriptor *catalog.Table) bool {
		for _, index := range descriptor.Indexes {
			if index.KeySchema.Partition[0].Name != "item_status" {
				continue
			}
			counts := map[uint64]int{}
			for _, status := range []string{"PENDING", "SETTLED", "OPEN"} {
				_, valueHash := keys.AppendIndexPartition(nil, index.ID, 0, []item.Value{item.String(status)})
				counts[valueHash] = min(4*index.GetBucketCount(valueHash), 16)
			}
			index.BucketCounts = counts
			return true
		}
		return false
	}
	for _, tableName := range r.tableNames {
		r.operations.Go(func() {
			ctx, cancel := context.WithTimeout(r.t.Context(), requestTimeout)
			defer cancel()
			r.logEvent("add index buckets to %s: error %v", tableName, catalog.RaiseBucketCounts(ctx, r.Admin, tableName, addBuckets))
		})
	}
}

func (r *randomRun) waitForBackfills() {
	r.operations.Wait()
	for _, tableName := range r.tableNames[:r.addedIndexCount] {
		r.waitUntil("the new index is active", recoveryTimeout, func() bool {
			description := r.requireSuccess("DescribeTable", fmt.Sprintf(`{"TableName": %q}`, tableName))
			return bytes.Contains(description, []byte("by_version")) && !bytes.Contains(description, []byte("CREATING"))
		})
	}
}
