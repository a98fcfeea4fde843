package wallclock

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const day = 24 * time.Hour

// takeBackup models a cluster whose version is its store time plus versionOffset.
func (c *simulatedCluster) takeBackup(versionOffset time.Duration) Backup {
	backup := Backup{Samples: slices.Collect(maps.Values(c.samples)), PublishedTime: c.publishedTime}
	for _, sample := range backup.Samples {
		backup.Version = max(backup.Version, kv.Version((sample.StoreTime + versionOffset).Microseconds()))
	}
	return backup
}

func TestRestoredVersionFollowsTheAgeOfTheBackup(t *testing.T) {
	for _, test := range []struct {
		name                       string
		machineCount, stoppedCount int
		clockOffset, outage, age   time.Duration
		hasNoPublishedTime         bool
	}{
		{name: "one machine", machineCount: 1, age: 3 * day},
		{name: "two of three stopped", machineCount: 3, stoppedCount: 2},
		{name: "two of three stopped before an outage", machineCount: 3, stoppedCount: 2, outage: day},
		{name: "one slow clock of two", machineCount: 2, clockOffset: -200 * day},
		{name: "one fast clock of two", machineCount: 2, clockOffset: 200 * day, age: 3 * day},
		{name: "one slow clock of three", machineCount: 3, clockOffset: -200 * day},
		{name: "0.2.0, two of three stopped", machineCount: 3, stoppedCount: 2, hasNoPublishedTime: true},
		{name: "0.2.0, one slow clock of three", machineCount: 3, clockOffset: -200 * day, hasNoPublishedTime: true},
		{name: "0.2.0, one fast clock of two", machineCount: 2, clockOffset: 200 * day, age: 3 * day, hasNoPublishedTime: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, make([]time.Duration, test.machineCount)...)
			c.clients[0].clockOffset = test.clockOffset
			for _, client := range c.clients[:test.stoppedCount] {
				client.isStopped = true
			}
			c.now = c.now.Add(test.outage)
			c.advanceTime(5*time.Minute, nil)
			backup := c.takeBackup(0)
			if test.hasNoPublishedTime {
				backup.PublishedTime = nil
			}
			advance := time.Duration(backup.GetMinRestoredVersion(c.now.Add(test.age)))*time.Microsecond - c.storeTime
			if expected := test.age + RestoreMargin; (advance - expected).Abs() > tolerance {
				t.Errorf("the version advances by %v, expected %v", advance, expected)
			}
		})
	}
}

// getAdvanceError returns how far the restore of a backup taken now, three days later, exceeds the expected version.
func (c *simulatedCluster) getAdvanceError() time.Duration {
	const age = 3 * day
	return time.Duration(c.takeBackup(0).GetMinRestoredVersion(c.now.Add(age)))*time.Microsecond - c.storeTime - age - RestoreMargin
}

// newClusterAfterOutage replaces three machines that stopped outage ago by one for each of clockOffsets.
func newClusterAfterOutage(t *testing.T, outage time.Duration, clockOffsets ...time.Duration) *simulatedCluster {
	c := newCluster(t, 0, 0, 0)
	for _, client := range c.clients {
		client.isStopped = true
	}
	c.now = c.now.Add(outage)
	for _, clockOffset := range clockOffsets {
		c.startClient(clockOffset)
	}
	return c
}

func TestBackupAfterOutageIsDatedAfterIt(t *testing.T) {
	for name, c := range map[string]*simulatedCluster{
		"one machine":             newClusterAfterOutage(t, 200*day, 0),
		"one fast clock of two":   newClusterAfterOutage(t, 200*day, 2*day, 0),
		"a slow clock, no outage": newClusterAfterOutage(t, 0, -200*day),
	} {
		c.advanceTime(startupTimeout, nil)
		for range 20 {
			c.advanceTime(time.Second, nil)
			if advanceError := c.getAdvanceError(); advanceError.Abs() > tolerance {
				t.Errorf("%s: at store time %v, the advance is off by %v", name, c.storeTime, advanceError)
			}
		}
	}
}

func TestBackupInFirstSecondAfterOutageIsDatedAfterIt(t *testing.T) {
	c := newClusterAfterOutage(t, 200*day, 0)
	c.advanceTime(time.Second, nil)
	advanceError := c.getAdvanceError()
	laminatest.LogExpectedFailure(t, advanceError.Abs() > tolerance, fmt.Sprintf("the advance is off by %v", advanceError))
}

func TestJoiningFastClockDoesNotDateTheBackup(t *testing.T) {
	c := newCluster(t, 0, 0, 0)
	c.clients[0].isStopped = true
	c.advanceTime(PublishInterval/2, nil)
	c.startClient(2 * day)
	c.advanceTime(20*time.Second, func(*simulatedClient) {
		if advanceError := c.getAdvanceError(); advanceError.Abs() > tolerance {
			t.Fatalf("at store time %v, the advance is off by %v", c.storeTime, advanceError)
		}
	})
}

func TestRestoreExceedsTheVersionsOfItsSource(t *testing.T) {
	for name, test := range map[string]struct{ clockOffset, age time.Duration }{
		"the only clock was fast":       {clockOffset: 3 * day, age: 2 * day},
		"the backup is over a year old": {age: 400 * day},
	} {
		c := newCluster(t, test.clockOffset)
		lastVersion, nextVersion := kv.Version((c.storeTime + test.age).Microseconds()), c.takeBackup(0).GetMinRestoredVersion(c.now.Add(test.age))
		laminatest.LogExpectedFailure(t, nextVersion <= lastVersion, fmt.Sprintf("%s: the restore starts at version %d, expected one above %d", name, nextVersion, lastVersion))
	}
}

// The second restore has only the source's backup, which records nothing of the first restored cluster.
func TestSecondRestoreExceedsTheVersionsOfEarlierRestores(t *testing.T) {
	for name, getLastVersion := range map[string]func(c *simulatedCluster, versionOffset time.Duration) kv.Version{
		"the first had a recovery": func(c *simulatedCluster, versionOffset time.Duration) kv.Version {
			return c.takeBackup(versionOffset + 100*time.Second).Version
		},
		"a backup of the first was restored": func(c *simulatedCluster, versionOffset time.Duration) kv.Version {
			return c.takeBackup(versionOffset).GetMinRestoredVersion(c.now)
		},
	} {
		c := newCluster(t, 0)
		backup := c.takeBackup(0)
		versionOffset := time.Duration(backup.GetMinRestoredVersion(c.now))*time.Microsecond - c.storeTime
		c.advanceTime(time.Minute, nil)
		lastVersion, nextVersion := getLastVersion(c, versionOffset), backup.GetMinRestoredVersion(c.now.Add(time.Minute))
		laminatest.LogExpectedFailure(t, nextVersion <= lastVersion, fmt.Sprintf("%s: the next restore starts at version %d, expected one above %d", name, nextVersion, lastVersion))
	}
}
