package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/keys"
	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

const (
	requestLatency = 20 * time.Millisecond
	// listPageSize is that of S3.
	listPageSize = 1000
)

// countingLocation counts the reads, and the pages of the listings.
type countingLocation struct {
	blob.Location
	requestCount atomic.Int64
}

func (l *countingLocation) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	l.requestCount.Add(1)
	return l.Location.Open(ctx, name, offset, length)
}

func (l *countingLocation) List(ctx context.Context, prefix string) ([]blob.File, error) {
	return l.ListRange(ctx, prefix, "", "")
}

func (l *countingLocation) ListRange(ctx context.Context, prefix, after, before string) ([]blob.File, error) {
	files, err := l.Location.ListRange(ctx, prefix, after, before)
	l.requestCount.Add(int64(1 + len(files)/listPageSize))
	return files, err
}

// The peak load writes this many log files.
const logFilesPerSecond = 12

func drawValue(random *rand.Rand) []byte {
	return fmt.Appendf(nil, "payment %016x of %d to merchant %016x%100s", random.Uint64(), random.IntN(10_000), random.Uint64(), "")
}

func writeSnapshot(ctx context.Context, location blob.Location, chain archive.Chain, rowCount int) error {
	var files []archive.File
	random, writer := rand.New(rand.NewPCG(0, 1)), archive.NewWriter(location, archive.GetRangePrefix(chain.ID, 1))
	for index := range rowCount {
		writer.AddRow(binary.BigEndian.AppendUint64(keys.ItemPrefix(2), uint64(index)), drawValue(random))
		if writer.IsFull() || index == rowCount-1 {
			flushed, err := writer.Flush(ctx)
			if err != nil {
				return err
			}
			files = append(files, flushed...)
		}
	}
	return archive.WriteSnapshot(ctx, location, chain.ID, archive.Snapshot{Time: chain.FirstTime, Begin: 1, Version: 1}, files)
}

// writeLongLog writes a snapshot of one table, and log files that each add rowsPerFile rows with random keys to another.
func writeLongLog(ctx context.Context, location blob.Location, snapshotRowCount, fileCount, rowsPerFile int) (archive.Chain, error) {
	const versionsPerFile = 1_000_000 / logFilesPerSecond
	chain := archive.NewChain("0000000000000001", kv.ReadVersion{Version: 1, WallTime: time.Now().Add(-24 * time.Hour)})
	chain.FirstTime = chain.LatestTime
	var writes errgroup.Group
	writes.SetLimit(32)
	for index := range fileCount {
		file := archive.LogFile{
			ChainID: chain.ID, After: chain.Version, Until: chain.Version + versionsPerFile,
			Second: chain.FirstTime + archive.Second(index/logFilesPerSecond), EndTime: chain.FirstTime + archive.Second((index+1)/logFilesPerSecond),
		}
		chain.Version, chain.LatestTime = file.Until, file.Second+1
		writes.Go(func() error {
			random, delta := rand.New(rand.NewPCG(uint64(index), 0)), archive.Delta{}
			for range rowsPerFile {
				delta.AddMutation(new(kv.Set(binary.BigEndian.AppendUint64(keys.ItemPrefix(1), random.Uint64()), drawValue(random))))
			}
			_, err := delta.Write(ctx, location, file)
			return err
		})
	}
	return chain, errors.Join(writes.Wait(), archive.InitializeLocation(ctx, location),
		archive.WriteCheckpoint(ctx, location, archive.Checkpoint{Chain: chain}), writeSnapshot(ctx, location, chain, snapshotRowCount))
}

// mergeLongLog runs the merges that a cluster would have. It keeps the last keptCount of the files that they replace.
func mergeLongLog(ctx context.Context, location blob.Location, chain archive.Chain, keptCount int) error {
	var log archive.Log
	inspector := archive.Inspector{
		Location: location, Damage: archive.Damage{}, ShouldRead: func(archive.File) bool { return false },
		VisitLog: func(_ context.Context, visited archive.Log) error {
			log = visited
			return nil
		},
	}
	snapshots, err := archive.ListSnapshots(ctx, location, chain.ID)
	for isMerged := false; !isMerged && err == nil; {
		_, err = inspector.InspectChain(ctx, chain, snapshots, 0)
		merges, writes := log.PlanMerges(nil), errgroup.Group{}
		writes.SetLimit(8)
		for _, merge := range merges {
			writes.Go(func() error {
				_, err := merge.Write(ctx, location, func(context.Context, int) error { return nil })
				return err
			})
		}
		isMerged, err = len(merges) == 0, errors.Join(err, writes.Wait())
	}
	replaced := log.ListReplacedFiles()
	return errors.Join(err, archive.DeleteFiles(ctx, location, replaced[:max(0, len(replaced)-keptCount)]))
}

func TestRestoreMakesFewRequestsForManyLogFiles(t *testing.T) {
	const fileCount, maxRequestCount = 3000, 100
	synctest.Test(t, func(t *testing.T) {
		location := &countingLocation{Location: newEmptyLocation()}
		chain, err := writeLongLog(t.Context(), location, 0, fileCount, 1)
		requireNoError(t, errors.Join(err, mergeLongLog(t.Context(), location, chain, 0)))
		location.requestCount.Store(0)
		plan, err := restore.NewPlan(t.Context(), restore.Config{Location: location, Scratch: newEmptyLocation(), Concurrency: 2, Logger: slog.Default()}, restore.Selection{})
		requireNoError(t, err)
		itemCount, err := countRestoredItems(t.Context(), plan)
		if requestCount := location.requestCount.Load(); err != nil || itemCount != fileCount || requestCount > maxRequestCount {
			t.Errorf("the restore made %d requests for %d items, with the error %v; expected at most %d for %d", requestCount, itemCount, err, maxRequestCount, fileCount)
		}
	})
}

func TestClusterMergesItsLogAndKeepsEverySecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		var seconds []archive.Second
		for index := range 40 {
			seconds = append(seconds, sleepToNextSecond())
			s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"}}}`, index)
		}
		time.Sleep(11 * time.Minute)
		if files := s.listFiles("logs/"); !strings.HasSuffix(files[0].Name, "-1") || !strings.HasSuffix(files[1].Name, "-1") {
			t.Errorf("the log is %v, expected it to start with two files of level 1", files)
		}
		for expected, second := range seconds {
			if reports := s.verifyBackup(restore.Selection{Time: second}); reports[0].ItemCount != int64(expected) {
				t.Errorf("%v has %+v, expected %d items", second, reports, expected)
			}
		}
		s.waitForHealth(noProblems)
	})
}

func TestTableRestoreOverlapsItsChunkRequests(t *testing.T) {
	const itemCount, readDelay = 300, 10 * requestLatency
	synctest.Test(t, func(t *testing.T) {
		s := startSystem(t, backup.Options{})
		s.createTable("accounts")
		random := rand.New(rand.NewPCG(1, 0))
		for index := range itemCount {
			var payload strings.Builder
			for payload.Len() < 3000 {
				fmt.Fprintf(&payload, "%x", random.Uint64())
			}
			s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"},"kind":{"S":"a"},"payload":{"S":%q}}}`, index, payload.String())
		}
		arn := s.createBackup()
		s.waitForBackup(arn)
		s.location.readDelay.Store(int64(readDelay))
		startTime := time.Now()
		s.call("RestoreTableFromBackup", restoreBackup, arn, "copy")
		s.requireItems("copy", s.scanItems("accounts", ""))
		if roundTripCount := time.Since(startTime) / readDelay; roundTripCount > itemCount/10 {
			t.Errorf("the restore of %d items with chunks took %d round trips of simulated time", itemCount, roundTripCount)
		}
	})
}
