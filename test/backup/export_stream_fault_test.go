package backup

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

const putPayment = `{"TableName":"payments","Item":{"id":{"S":"payment-%s-%d"}}}`

// writeAcrossSecond makes writeCount concurrent writes, and returns a second that begins while they are in flight.
func (s *system) writeAcrossSecond(label string, writeCount int) (timestamp string) {
	second := sleepToNextSecond() + 1
	time.Sleep(500 * time.Millisecond)
	var writers sync.WaitGroup
	for i := range writeCount {
		writers.Go(func() { s.call("PutItem", putPayment, label, i) })
	}
	writers.Wait()
	time.Sleep(2 * time.Second) // The backup saves the second.
	return fmt.Sprint(int64(second))
}

func TestStreamContinuesAnExportAfterALaterEvent(t *testing.T) {
	for name, testCase := range map[string]struct {
		// causeEvent returns the system that serves the stream afterwards.
		causeEvent func(s *system) *system
		// mayRepeat applies only to AT_TIMESTAMP.
		mayRepeat bool
	}{
		"recovery is disabled": {causeEvent: func(s *system) *system {
			s.setRecovery("payments", false)
			return s
		}},
		"the table is deleted": {causeEvent: func(s *system) *system {
			s.call("DeleteTable", `{"TableName":"payments"}`)
			s.createTable("payments")
			return s
		}},
		"a forced recovery": {causeEvent: func(s *system) *system {
			s.killAPINode()
			s.Machines[0].Shutdown()
			s.recoverStore(false)
			return s
		}},
		"a reset after a jump": {causeEvent: func(s *system) *system {
			s.runFastClock(time.Hour)
			s.resetClock()
			return s
		}},
		"a reset to before the export": {mayRepeat: true, causeEvent: func(s *system) *system {
			s.stepClockBack(10 * time.Second)
			time.Sleep(10 * time.Second)
			return s
		}},
		"a restore of the cluster": {mayRepeat: true, causeEvent: func(s *system) *system {
			return s.startRestoredSystem(restore.Selection{})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const writeCount = 20
				s, streamARN := startSlowPayments(t)
				time.Sleep(10 * time.Second)
				timestamp := s.writeAcrossSecond("a", writeCount)
				exportedIDs, summary := s.exportIDs("payments", timestamp)
				if len(exportedIDs) == 0 || len(exportedIDs) == writeCount {
					t.Fatalf("the export has %d of %d writes, expected a part of them", len(exportedIDs), writeCount)
				}
				s = testCase.causeEvent(s)
				time.Sleep(3 * time.Second)

				ids := s.listStreamedIDs(streamARN, selectStartAfter(summary.get("streamSequenceNumber").String()))
				if missed, repeated := countErrors(append(ids, exportedIDs...), writeCount); missed+repeated != 0 {
					t.Errorf("the manifest's number misses %d writes and repeats %d", missed, repeated)
				}
				ids = s.listStreamedIDs(streamARN, selectStartAt(timestamp))
				missed, repeated := countErrors(append(ids, exportedIDs...), writeCount)
				if missed != 0 || (repeated != 0 && !testCase.mayRepeat) {
					t.Errorf("AT_TIMESTAMP misses %d writes and repeats %d", missed, repeated)
				}
			})
		})
	}
}

// The restored cluster's sequencer has no record of the source's time, but its stream has the source's records.
func TestAtTimestampSkipsNoRecordAfterRestoringAClusterThatWasAhead(t *testing.T) {
	for name, laterCount := range map[string]int{"reset before the restore": 10, "still ahead": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const earlierCount, clockError = 3, 30 * time.Second
				s := startSystem(t, backup.Options{})
				s.createTable("payments")
				s.setRecovery("payments", true)
				streamARN := s.call("DescribeTable", `{"TableName":"payments"}`).get("Table.LatestStreamArn")
				s.setClockOffset(clockError)
				timestamp := fmt.Sprint(time.Now().Add(clockError).Unix())
				for i := range earlierCount + laterCount {
					if i == earlierCount {
						s.stepClockBack(0)
					}
					time.Sleep(time.Second)
					s.call("PutItem", putPayment, "a", i)
				}
				time.Sleep(3 * time.Second)

				target := s.startRestoredSystem(restore.Selection{Source: s.getStatus().Source})
				time.Sleep(clockError) // A timestamp in the future is refused.
				if ids := target.listStreamedIDs(streamARN, selectStartAt(timestamp)); len(ids) != earlierCount+laterCount {
					t.Errorf("the restored stream has %d records, expected %d", len(ids), earlierCount+laterCount)
				}
			})
		})
	}
}

// The later writes have times before the export's, and their shards have no record near that time.
func TestAtTimestampContinuesAnExportWhoseSecondIsRepeated(t *testing.T) {
	for name, lowerTime := range map[string]func(s *system, beforeExport archive.Second) *system{
		"reset": func(s *system, _ archive.Second) *system {
			s.stepClockBack(0)
			return s
		},
		"restore": func(s *system, _ archive.Second) *system {
			return s.startRestoredSystem(restore.Selection{Source: s.getStatus().Source})
		},
		"restore to before the export's call": func(s *system, beforeExport archive.Second) *system {
			return s.startRestoredSystem(restore.Selection{Source: s.getStatus().Source, Time: beforeExport})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const writeCount, clockError = 3, time.Minute
				s := startSystem(t, backup.Options{})
				s.createTable("payments")
				s.setRecovery("payments", true)
				streamARN := s.call("DescribeTable", `{"TableName":"payments"}`).get("Table.LatestStreamArn")
				s.setClockOffset(clockError)
				time.Sleep(3 * time.Second)
				timestamp := fmt.Sprint(time.Now().Add(clockError).Unix())
				time.Sleep(3 * time.Second)
				beforeExport := archive.GetSecond(time.Now().Add(clockError)) - 1
				s.exportIDs("payments", timestamp)
				time.Sleep(3 * time.Second)

				s = lowerTime(s, beforeExport)
				for i := range writeCount {
					s.call("PutItem", putPayment, "a", i)
				}
				time.Sleep(clockError) // A timestamp in the future is refused.
				if ids := s.listStreamedIDs(streamARN, selectStartAt(timestamp)); len(ids) != writeCount {
					t.Errorf("the stream has %d of the %d writes after the export", len(ids), writeCount)
				}
			})
		})
	}
}
