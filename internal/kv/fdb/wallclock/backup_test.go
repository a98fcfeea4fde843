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
