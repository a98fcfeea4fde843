package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/base/wait"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
)

const (
	sampleInterval = 3 * time.Second
	// maxCheckedSamples are spread over the run.
	maxCheckedSamples = 8
)

// newBackupCheck returns a backup on a location that fails too.
func newBackupCheck(seed uint64) *backupCheck {
	files := blob.NewDirectory(vfs.NewMem(), "/backup")
	if err := archive.InitializeLocation(context.Background(), files); err != nil {
		panic(err) // The directory is in memory.
	}
	return &backupCheck{files: files, location: &unreliableLocation{Location: files, random: rand.New(rand.NewPCG(seed, 3))}}
}

// unreliableLocation fails some writes, before or after their effect, and delays some beyond their callers' leases.
type unreliableLocation struct {
	blob.Location
	mu     sync.Mutex
	random *rand.Rand
}

var errInjected = errors.New("injected failure of the backup location")

func (l *unreliableLocation) Write(ctx context.Context, name string, content []byte) error {
	l.mu.Lock()
	choice, delay := l.random.IntN(100), time.Duration(l.random.Int64N(int64(10*time.Second)))
	l.mu.Unlock()
	switch choice {
	case 0, 1:
		return errInjected
	case 2, 3:
		return errors.Join(errInjected, l.Location.Write(ctx, name, content))
	case 4:
		time.Sleep(delay)
		return l.Location.Write(context.WithoutCancel(ctx), name, content)
	default:
		return l.Location.Write(ctx, name, content)
	}
}

func (l *unreliableLocation) Replace(ctx context.Context, name string, content []byte) error {
	return l.Write(ctx, name, content)
}

// rowDigest summarizes backed-up rows.
type rowDigest struct {
	count int
	sum   uint64
}

func (d *rowDigest) addRow(key, value []byte) error {
	if keys.IsBackedUp(key) {
		d.count, d.sum = d.count+1, d.sum+xxh3.HashSeed(value, xxh3.Hash(key))
	}
	return nil
}

// sample is what the storage nodes held at the start of a second.
type sample struct {
	second archive.Second
	all    rowDigest
	// lasting omits the rows that a restore changes.
	lasting rowDigest
}

type backupCheck struct {
	location, files blob.Location
	samples         []sample
	stopSampling    func()
}

// isChangedByRestore is true for the tokens, which move, and for the rows that close the streams' shards at or after firstVersion.
func isChangedByRestore(key []byte, firstVersion kv.Version) bool {
	isStamped := key[0] == keys.StreamPrefix(0)[0] || bytes.HasPrefix(key, keys.ShardEvent(0, 0, [keys.StreamPositionSize]byte{})[:2])
	return keys.TokenRange().Contains(key) || bytes.Equal(key, keys.TokenRetention()) || bytes.HasPrefix(key, keys.StreamDescriptorPrefix("")) ||
		(isStamped && kv.Version(binary.BigEndian.Uint64(key[len(key)-keys.StreamPositionSize:])) >= firstVersion)
}

func readDigests(ctx context.Context, store kv.Store, version, firstVersion kv.Version) (all, lasting rowDigest, err error) {
	results, err := store.GetRanges(ctx, version, []kv.RangeRead{{Range: kv.Range{End: kv.MaxKey}}})
	if err != nil {
		return all, lasting, err
	}
	for _, row := range results[0].Rows {
		_ = all.addRow(row.Key, row.Value)
		if !isChangedByRestore(row.Key, firstVersion) {
			_ = lasting.addRow(row.Key, row.Value)
		}
	}
	return all, lasting, nil
}

// start waits for the first snapshot, and then samples the store until the returned function is called.
func (b *backupCheck) start(s *system) (stop func()) {
	b.waitUntilCurrent(s)
	ctx, cancel := context.WithCancel(s.t.Context())
	var sampling sync.WaitGroup
	sampling.Go(func() {
		// The interval grows, so that a long run has few samples too.
		for startTime := time.Now(); wait.Sleep(ctx, max(pollInterval, time.Since(startTime)/10-sampleInterval)); {
			if taken, err := takeSample(ctx, s); err == nil {
				b.samples = append(b.samples, taken)
			}
		}
	})
	b.stopSampling = func() {
		cancel()
		sampling.Wait()
	}
	return b.stopSampling
}

// takeSample reads the store at the last version before a second. It fails during many faults.
func takeSample(ctx context.Context, s *system) (taken sample, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleInterval+kv.TransactionLifetime)
	defer cancel()
	at, err := s.Admin.GetReadVersion(ctx)
	if err != nil {
		return taken, err
	}
	taken.second = archive.GetSecond(at.WallTime.Add(sampleInterval)) + 1
	for last := (kv.OrderRecordHeader{Version: at.Version}); wait.Sleep(ctx, pollInterval); {
		steps, err := s.Admin.Feed.ListOrderRecordHeaders(ctx, last.Version)
		if err != nil {
			return taken, err
		}
		for _, step := range steps {
			if archive.GetSecond(step.WallTime) >= taken.second {
				taken.all, taken.lasting, err = readDigests(ctx, s.Admin, last.Version, math.MaxInt64)
				return taken, err
			}
			last = step
		}
	}
	return taken, ctx.Err()
}

func (b *backupCheck) waitUntilCurrent(s *system) (windows []archive.Window) {
	now := archive.GetSecond(time.Now())
	s.waitUntil("the backup is current", recoveryTimeout, func() bool {
		listing, err := restore.ListBackups(s.t.Context(), b.files, 0)
		if err != nil || len(listing.Problems) > 0 {
			s.t.Fatalf("listing the backup returned %+v and the error %v", listing, err)
		}
		windows = listing.Windows
		return len(windows) > 0 && windows[len(windows)-1].LatestTime > now
	})
	return windows
}

// findPoint returns the zero Point unless a window has second.
func findPoint(windows []archive.Window, second archive.Second) (point archive.Point) {
	for _, window := range windows {
		if window.EarliestTime <= second && second <= window.LatestTime {
			point = archive.Point{Chain: window.Chain, Time: second}
		}
	}
	return point
}

// checkResults compares the backup with the samples, and restores one of them into a new cluster.
func (b *backupCheck) checkResults(r *randomRun) {
	b.stopSampling()
	b.waitUntilCurrent(r.system)
	ctx := r.t.Context()
	last, err := takeSample(ctx, r.system)
	if err != nil {
		r.t.Fatalf("sampling the healthy store: %v", err)
	}
	b.samples = append(b.samples, last)
	windows := b.waitUntilCurrent(r.system)
	var restorable []sample
	for _, taken := range b.samples {
		if findPoint(windows, taken.second).Time != 0 {
			restorable = append(restorable, taken)
		}
	}
	r.logEvent("%d of %d samples are in the windows %v", len(restorable), len(b.samples), windows)
	if len(restorable) == 0 {
		r.t.Fatal("no sample is restorable")
	}
	scratch, checkedCount := blob.NewDirectory(vfs.NewMem(), "/scratch"), min(len(restorable), maxCheckedSamples)
	for i := range checkedCount {
		taken := restorable[(i+1)*len(restorable)/checkedCount-1]
		point := findPoint(windows, taken.second)
		var actual rowDigest
		view, err := archive.OpenView(ctx, b.files, point)
		if err == nil {
			view.Scratch = scratch
			err = view.Scan(ctx, kv.Range{End: kv.MaxKey}, actual.addRow)
		}
		if err != nil || actual != taken.all {
			r.t.Fatalf("at %v the backup has %+v and error %v; the store had %+v", taken.second, actual, err, taken.all)
		}
	}
	b.checkRestore(r, windows, drawElement(r, restorable))
}

func (b *backupCheck) checkRestore(r *randomRun, windows []archive.Window, taken sample) {
	ctx := r.t.Context()
	point := findPoint(windows, taken.second)
	config := restore.Config{Location: b.files, Scratch: blob.NewDirectory(vfs.NewMem(), "/scratch"), Concurrency: 2, Logger: r.Logger}
	plan, err := restore.NewPlan(ctx, config, restore.Selection{Time: point.Time})
	if err == nil {
		_, err = plan.Verify(ctx)
	}
	if err != nil {
		r.t.Fatalf("verifying the backup at %v: %v", taken.second, err)
	}
	firstVersion := plan.ChooseFirstVersion(time.Now())
	target := storetest.Start(r.t, storetest.Options{NodeCount: 3, Seed: r.options.Seed, FirstVersion: firstVersion})
	leader, restored := target.FindLeader(), make(chan error)
	go func() {
		_, err := plan.Restore(ctx, target.Admin, func(*restore.Progress) {})
		restored <- err
	}()
	time.Sleep(r.drawDuration(10*time.Millisecond, 200*time.Millisecond))
	leader.Crash()
	err = <-restored
	at, versionError := target.Admin.GetReadVersion(ctx)
	_, actual, readError := readDigests(ctx, target.Admin, at.Version, firstVersion)
	if err := errors.Join(err, versionError, readError); err != nil || actual != taken.lasting {
		r.t.Fatalf("the cluster restored to %v has %+v and error %v; the store had %+v", taken.second, actual, err, taken.lasting)
	}
}
