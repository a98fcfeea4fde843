package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/backup/capture"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of TestEveryReportAgreesWithTheFiles")

// damageRun adds one item in each second, and changes the files of its backup.
type damageRun struct {
	*system
	random *rand.Rand
	// itemCounts is the model: the table's size at each second up to lastSecond.
	itemCounts map[archive.Second]int
	lastSecond archive.Second
	itemCount  int
	// originals has every file as the cluster last wrote it, and copies the location at earlier times.
	originals fileSet
	copies    []fileSet
	// forged has the names and contents of the files that a fault has written.
	forged map[[2]string]bool
}

func (s *system) requestSnapshot() {
	requireNoError(s.t, kv.RunTransaction(s.t.Context(), s.Admin, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		capture.RequestSnapshot(transaction)
		return nil
	}))
}

func (r *damageRun) writeItems(secondCount int) {
	for range secondCount {
		for second := sleepToNextSecond(); r.lastSecond < second; r.lastSecond++ {
			r.itemCounts[r.lastSecond+1] = r.itemCount
		}
		r.itemCount++
		r.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"},"kind":{"S":"a"}}}`, r.itemCount)
	}
	time.Sleep(time.Second / 2)
	synctest.Wait()
	files := readFiles(r.t, r.location, "")
	r.copies = append(r.copies, files)
	for name, content := range files {
		if !r.forged[[2]string{name, content}] {
			r.originals[name] = content
		}
	}
}

func (r *damageRun) forgeFiles(files fileSet) {
	for name, content := range files {
		r.forged[[2]string{name, content}] = true
	}
	files.writeTo(r.t, r.location)
}

func (r *damageRun) injectFault() {
	candidates := r.listFiles([]string{"checkpoints/", "snapshots/", "ranges/", "logs/", "logs/"}[r.random.IntN(5)])
	if len(candidates) == 0 {
		return
	}
	// The newest files matter most, since older log files have a merged copy.
	name := candidates[len(candidates)-1-r.random.IntN(min(len(candidates), 1<<r.random.IntN(8)))].Name
	content, older := r.originals[name], r.copies[r.random.IntN(len(r.copies))]
	faults := map[string]func(){
		"delete":           func() { r.removeFiles(name) },
		"delete directory": func() { r.removeFiles(path.Dir(name)) },
		"delete all":       func() { r.removeFiles("") },
		"truncate":         func() { r.forgeFiles(fileSet{name: content[:len(content)/2]}) },
		"swap":             func() { r.forgeFiles(fileSet{name: r.originals[candidates[0].Name]}) },
		"flip a bit": func() {
			flipped := []byte(content + " ")
			flipped[r.random.IntN(len(flipped))] ^= 4
			r.forgeFiles(fileSet{name: string(flipped[:len(content)])})
		},
		"add": func() {
			r.forgeFiles(fileSet{name + ".bak": content, path.Dir(name) + "/.DS_Store": "x", "manifests/.DS_Store": "x"})
		},
		"roll back checkpoints": func() {
			checkpoints := maps.Clone(older)
			maps.DeleteFunc(checkpoints, func(name, _ string) bool { return !strings.HasPrefix(name, "checkpoints/") })
			r.forgeFiles(checkpoints)
		},
		"roll back all": func() {
			r.removeFiles("")
			r.forgeFiles(older)
		},
		"copy back all": func() { r.originals.writeTo(r.t, r.location) },
	}
	kind := slices.Sorted(maps.Keys(faults))[r.random.IntN(len(faults))]
	r.t.Logf("%v: %s, %s", archive.GetSecond(time.Now()), kind, name)
	faults[kind]()
}

const modelFirstVersion kv.Version = 1 << 50

// modelCluster is an empty store that accepts a restore.
type modelCluster struct{ kv.Store }

func (modelCluster) GetFirstVersion(context.Context) (kv.Version, error) {
	return modelFirstVersion, nil
}
func (modelCluster) MarkFilled(context.Context) error { return nil }
func (modelCluster) IsFilled() bool                   { return false }

// countRestoredItems restores plan, and returns the size of the first table.
func countRestoredItems(ctx context.Context, plan *restore.Plan) (itemCount int, err error) {
	target := modelCluster{kvtest.NewModelAbove(modelFirstVersion)}
	if _, err := plan.Restore(ctx, target, ignoreProgress); err != nil {
		return 0, err
	}
	err = kv.RunTransaction(ctx, target, kv.PriorityDefault, func(transaction *kv.Transaction) error {
		items, err := transaction.GetRange(ctx, kv.RangeRead{Range: kv.PrefixRange(keys.ItemPrefix(1))})
		itemCount = len(items.Rows)
		return err
	})
	return itemCount, err
}

// recordingLocation has the names of the files that were read.
type recordingLocation struct {
	blob.Location
	names sync.Map
}

func (l *recordingLocation) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	l.names.Store(name, nil)
	return l.Location.Open(ctx, name, offset, length)
}

// openOffline returns a system that has only a location with files.
func (r *damageRun) openOffline(files fileSet) *system {
	offline := &system{Cluster: r.Cluster, t: r.t, location: newEmptyLocation()}
	files.writeTo(r.t, offline.location)
	return offline
}

// hasNeededFiles reports whether files has every file, but the checkpoints, that the undamaged backup reads for second.
func hasNeededFiles(undamaged *system, files, originals fileSet, second archive.Second) bool {
	recorder := &recordingLocation{Location: undamaged.location}
	reader := &system{Cluster: undamaged.Cluster, t: undamaged.t, location: &faultyLocation{Location: recorder}}
	if _, err := reader.tryPlan(restore.Selection{Time: second}); err != nil {
		return false // The second is in a gap.
	}
	for key := range recorder.names.Range {
		if name := key.(string); !strings.HasPrefix(name, "checkpoints/") && files[name] != originals[name] {
			return false
		}
	}
	return true
}

func hasTime(windows []archive.Window, second archive.Second) bool {
	return slices.ContainsFunc(windows, func(window archive.Window) bool { return window.EarliestTime <= second && second <= window.LatestTime })
}

// checkCommands compares list, verify and restore with each other and the model, as if the cluster were lost now.
func (r *damageRun) checkCommands() {
	ctx, files := r.t.Context(), readFiles(r.t, r.location, "")
	offline, undamaged := r.openOffline(files), r.openOffline(r.originals)
	listing, allSeconds := offline.listBackups(), slices.Sorted(maps.Keys(r.itemCounts))
	latestTime := allSeconds[len(allSeconds)-1]
	seconds := []archive.Second{0, latestTime, allSeconds[r.random.IntN(len(allSeconds))]}
	for _, window := range listing.Windows {
		seconds = append(seconds, window.EarliestTime-1, window.EarliestTime, window.LatestTime, window.LatestTime+1)
	}
	for _, second := range seconds {
		var restoredCount int
		var reports []restore.TableReport
		plan, restoreError := offline.tryPlan(restore.Selection{Time: second})
		verifyError := restoreError
		if plan != nil {
			restoredCount, restoreError = countRestoredItems(ctx, plan)
			reports, verifyError = offline.planRestore(restore.Selection{Time: second}).Verify(ctx)
		}
		isRestored := restoreError == nil
		switch {
		case second != 0 && isRestored != hasTime(listing.Windows, second):
			r.t.Fatalf("the restore of %v returned %v, but the listing is %+v", second, restoreError, listing)
		case !isRestored && verifyError == nil:
			r.t.Fatalf("%v passes its verification, but its restore returned %v", second, restoreError)
		// After a second without a write, only the next log file shows that none is missing.
		case !isRestored && (second == 0 || r.itemCounts[second] > r.itemCounts[second-1]) && hasNeededFiles(undamaged, files, r.originals, second):
			r.t.Fatalf("the files of %v are intact, but its restore returned %v", second, restoreError)
		case !isRestored:
			continue
		case second == 0 && plan.Point.Time != listing.Windows[len(listing.Windows)-1].LatestTime:
			r.t.Fatalf("the latest time is %v, but the windows are %v", plan.Point.Time, listing.Windows)
		}
		_, checkpointError := archive.ReadCheckpoint(ctx, offline.location, plan.Point.Chain.ID)
		expected := r.itemCounts[plan.Point.Time]
		if (verifyError == nil) != (checkpointError == nil) || restoredCount != expected || len(reports) != 1 || reports[0].ItemCount != int64(expected) {
			r.t.Fatalf("%v had %d items; the restore has %d, and the verification %+v and the error %v", plan.Point.Time, expected, restoredCount, reports, errors.Join(verifyError, checkpointError))
		}
	}
}

// findDisagreement returns "" if the cluster has healed, and its status has the times that the files restore.
func (r *damageRun) findDisagreement() string {
	status, listing, health := r.getStatus(), r.listBackups(), r.describeHealth()
	hasLoss, reported := false, status.ListWindows()
	for second := range r.itemCounts {
		if hasTime(reported, second) != hasTime(listing.Windows, second) {
			return fmt.Sprintf("the status has %v, and the listing %v", reported, listing.Windows)
		}
		wasSaved := slices.ContainsFunc(status.Chains, func(chain archive.Chain) bool { return chain.FirstTime <= second && second <= chain.LatestTime })
		hasLoss = hasLoss || (wasSaved && !hasTime(reported, second))
	}
	expected := map[bool]string{false: noProblems, true: onlyPastLoss}[hasLoss]
	if !strings.Contains(health, expected) || !hasTime(reported, archive.GetSecond(time.Now())) {
		return fmt.Sprintf("the health is %s with the windows %v; expected %q, and the present to be restorable", health, reported, expected)
	}
	return ""
}

func TestEveryReportAgreesWithTheFiles(t *testing.T) {
	const roundCount, maxHealingSeconds = 5, 90
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &damageRun{
					system: startSystem(t, backup.Options{}), random: rand.New(rand.NewPCG(seed, 0)),
					lastSecond: archive.GetSecond(time.Now()), itemCounts: map[archive.Second]int{}, originals: fileSet{}, forged: map[[2]string]bool{},
				}
				r.createTable("accounts")
				for range roundCount {
					if r.random.IntN(2) == 0 {
						r.requestSnapshot()
					}
					r.writeItems(8 + r.random.IntN(15))
					for range 1 + r.random.IntN(3) {
						r.injectFault()
					}
					r.checkCommands()
					for elapsed, disagreement := 0, "unchecked"; disagreement != ""; elapsed += 5 {
						if elapsed == maxHealingSeconds {
							t.Fatal(disagreement)
						}
						r.writeItems(5)
						disagreement = r.findDisagreement()
					}
				}
				r.checkCommands()
			})
		})
	}
}
