package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/store/placement"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/table"
)

const (
	loadRoundCount = 3
	// loadedItemCount items are enough that their runs, heads and index entries are each ingested as files.
	loadedItemCount = 800
)

var loadSeedCount = flag.Uint64("load-seed-count", 2, "the count of seeds that TestLoadsUnderFaults runs")

// Each round starts an import or a table restore, and then splits ranges and injects faults.
// The backup runs throughout, so the final checks restore the loaded tables too.
func TestLoadsUnderFaults(t *testing.T) { runSeeds(t, *loadSeedCount, runLoadSeed) }

func runLoadSeed(t *testing.T, seed uint64) {
	r := &randomRun{random: rand.New(rand.NewPCG(seed, 4)), diskImages: map[*storetest.Machine][]diskImage{}, backups: newBackupCheck(seed)}
	options := storetest.Options{
		NodeCount: []int{6, 3}[seed%2], Seed: seed, SyncLatency: r.drawDuration(time.Millisecond, 10*time.Millisecond),
		Policy: placement.Policy{RebuildDelay: r.drawDuration(2*time.Second, 20*time.Second), MaxRangeBytes: 256 << 10, MergeDelay: 5 * time.Second},
	}
	bucket := blob.NewDirectory(vfs.NewMem(), "/files")
	notesByID := r.writeImportFile(t, bucket)
	config := table.Config{Buckets: blob.Buckets{"files": bucket}}
	config.Backup.Location = r.backups.location
	r.system = startSystem(t, options, 3, config)
	t.Cleanup(r.operations.Wait)
	r.startWorkload(seed, 0)
	defer r.backups.start(r.system)()

	var loadedNames []string
	for round := range loadRoundCount {
		name := fmt.Sprint("loaded-", round)
		r.runRound(func() {
			r.saveDiskImages()
			if round%2 == 0 {
				r.startImport(name)
			} else {
				r.startRestore(loadedNames[round-1], name)
			}
			r.injectLoadFaults()
		})
		r.waitUntil(name+" is active", recoveryTimeout, func() bool {
			return !bytes.Contains(r.requireSuccess("DescribeTable", fmt.Sprintf(`{"TableName": %q}`, name)), []byte("CREATING"))
		})
		loadedNames = append(loadedNames, name)
	}
	r.checkResults()
	for _, name := range loadedNames {
		if actual := r.scanNotes(name); !maps.Equal(actual, notesByID) {
			t.Errorf("%s has %d items, which differ from the %d of the file", name, len(actual), len(notesByID))
		}
	}
	r.backups.checkResults(r)
}

// writeImportFile returns the content of the file. A few of its items have chunks.
func (r *randomRun) writeImportFile(t *testing.T, bucket blob.Location) (notesByID map[string]string) {
	random, content, notesByID := r.newRandom(), []byte("id,amount,note\n"), map[string]string{}
	for i := range loadedItemCount {
		var note []byte
		for len(note) < 500 || (i%100 == 0 && len(note) < 20_000) {
			note = strconv.AppendUint(note, random.Uint64(), 36)
		}
		notesByID[strconv.Itoa(i)], content = string(note), fmt.Appendf(content, "%d,%d,%s\n", i, random.IntN(100), note)
	}
	if err := bucket.Write(t.Context(), "ledger.csv", content); err != nil {
		t.Fatal(err)
	}
	return notesByID
}

func (r *randomRun) startImport(name string) {
	r.logEvent("import %s", name)
	r.requireSuccess("ImportTable", fmt.Sprintf(`{"S3BucketSource": {"S3Bucket": "files"}, "InputFormat": "CSV", "TableCreationParameters": {
		"TableName": %q, "BillingMode": "PAY_PER_REQUEST", "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
		"AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "amount", "AttributeType": "N"}],
		"GlobalSecondaryIndexes": [{"IndexName": "by_amount", "KeySchema": [{"AttributeName": "amount", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"}}]}}`, name))
}

func (r *randomRun) startRestore(sourceName, name string) {
	r.requireSuccess("UpdateContinuousBackups", fmt.Sprintf(`{"TableName": %q, "PointInTimeRecoverySpecification": {"PointInTimeRecoveryEnabled": true}}`, sourceName))
	r.backups.waitUntilCurrent(r.system)
	r.logEvent("restore %s as %s", sourceName, name)
	r.requireSuccess("RestoreTableToPointInTime", fmt.Sprintf(`{"SourceTableName": %q, "TargetTableName": %q, "UseLatestRestorableTime": true}`, sourceName, name))
}

// injectLoadFaults starts while a load that has just begun is still running.
func (r *randomRun) injectLoadFaults() {
	time.Sleep(r.drawDuration(20*time.Millisecond, 200*time.Millisecond))
	r.splitRanges()
	if r.drawChance(50) {
		defer r.injectAPIFault()()
	}
	if r.drawChance(50) {
		r.injectToleratedFaults()
	} else {
		r.injectOverlappingFaults()
	}
}

func (s *system) scanNotes(tableName string) (notesByID map[string]string) {
	notesByID = map[string]string{}
	for startKey := json.RawMessage("null"); startKey != nil; {
		var page struct {
			Items            []struct{ ID, Note struct{ S string } }
			LastEvaluatedKey json.RawMessage
		}
		if err := json.Unmarshal(s.requireSuccess("Scan", fmt.Sprintf(`{"TableName": %q, "ExclusiveStartKey": %s}`, tableName, startKey)), &page); err != nil {
			s.t.Fatal(err)
		}
		for _, scanned := range page.Items {
			notesByID[scanned.ID.S] = scanned.Note.S
		}
		startKey = page.LastEvaluatedKey
	}
	return notesByID
}
