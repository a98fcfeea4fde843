package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/beacon-ledger/lamina/internal/backup/archive"
	"github.com/beacon-ledger/lamina/internal/blob"
	"github.com/beacon-ledger/lamina/internal/restore"
	"github.com/beacon-ledger/lamina/internal/table/backup"
)

// mountPoint is one node's path to a shared location. It is an empty local directory while isUnmounted is set.
type mountPoint struct {
	blob.Location
	local       blob.Location
	isUnmounted atomic.Bool
	// unmountPrefix is a string. The next write of a name that starts with it sets isUnmounted first.
	unmountPrefix atomic.Value
}

func mountLocation(location *faultyLocation, shared blob.Location) *mountPoint {
	mount := &mountPoint{Location: shared, local: newEmptyLocation()}
	location.Location = mount
	return mount
}

func (m *mountPoint) getTarget(writtenName string) blob.Location {
	if prefix, _ := m.unmountPrefix.Load().(string); prefix != "" && strings.HasPrefix(writtenName, prefix) {
		m.unmountPrefix.Store("")
		m.isUnmounted.Store(true)
	}
	if m.isUnmounted.Load() {
		return m.local
	}
	return m.Location
}

func (m *mountPoint) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	return m.getTarget("").Open(ctx, name, offset, length)
}

func (m *mountPoint) Write(ctx context.Context, name string, content []byte) error {
	return m.getTarget(name).Write(ctx, name, content)
}

func (m *mountPoint) Replace(ctx context.Context, name string, content []byte) error {
	return m.getTarget(name).Replace(ctx, name, content)
}

func (m *mountPoint) Delete(ctx context.Context, name string) error {
	return m.getTarget("").Delete(ctx, name)
}

func (m *mountPoint) List(ctx context.Context, prefix string) ([]blob.File, error) {
	return m.ListRange(ctx, prefix, "", "")
}

func (m *mountPoint) ListRange(ctx context.Context, prefix, after, before string) ([]blob.File, error) {
	return m.getTarget("").ListRange(ctx, prefix, after, before)
}

func (m *mountPoint) CheckExists(ctx context.Context, name string) error {
	return m.getTarget("").CheckExists(ctx, name)
}

// newPeer returns a second API node with the locations of s. The caller starts both, s first.
func (s *system) newPeer() *system {
	peer := &system{
		Cluster: s.Cluster, t: s.t, rights: s.rights, peerAddress: "second",
		location: &faultyLocation{Location: s.location.Location}, exports: &faultyLocation{Location: s.exports.Location},
	}
	s.peerAddress = "first"
	for caller, callee := range map[*system]*system{s: peer, peer: s} {
		caller.options.CallPeer = func(ctx context.Context, _ string, message []byte) ([]byte, error) {
			return callee.service.Backups.HandleCall(ctx, message)
		}
	}
	return peer
}

// saveEachSecond adds one item in each of secondCount seconds, and returns the item count at each.
func (s *system) saveEachSecond(secondCount int) map[archive.Second]int {
	itemCounts := map[archive.Second]int{}
	for itemCount := 1; itemCount <= secondCount; itemCount++ {
		s.call("PutItem", `{"TableName":"accounts","Item":{"id":{"S":"item-%d"}}}`, itemCount)
		itemCounts[sleepToNextSecond()] = itemCount
	}
	return itemCounts
}

func (s *system) requireItemCounts(itemCounts map[archive.Second]int) {
	s.t.Helper()
	for second, expected := range itemCounts {
		if reports := s.verifyBackup(restore.Selection{Time: second}); reports[0].ItemCount != int64(expected) {
			s.t.Errorf("the backup of %v has %+v, expected %d items", second, reports, expected)
		}
	}
}

func TestShortUnmountOnOneNodeLosesNoSecond(t *testing.T) {
	for _, testCase := range []struct {
		nodeIndex int
		prefix    string
	}{{0, "logs/"}, {0, "checkpoints/"}, {1, "logs/"}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startStore(t, 1, 0, backup.Options{})
				nodes := []*system{s, s.newPeer()}
				mount := mountLocation(nodes[testCase.nodeIndex].location, s.location.Location)
				s.startAPINode()
				s.createTable("accounts")
				s.waitForHealth(noProblems)
				nodes[1].startAPINode()
				time.Sleep(5 * time.Second)
				mount.unmountPrefix.Store(testCase.prefix)
				itemCounts := s.saveEachSecond(6)
				if wasUnmounted := mount.isUnmounted.Swap(false); !wasUnmounted {
					t.Fatal("the node has written no such file")
				}
				time.Sleep(15 * time.Second)
				s.requireItemCounts(itemCounts)
			})
		})
	}
}

func TestExportWritesNoDataUnderAnEmptyMountPoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		peer := s.newPeer()
		mount := mountLocation(peer.exports, s.exports.Location)
		s.startAPINode()
		peer.startAPINode()
		s.createTable("accounts")
		s.setRecovery("accounts", true)
		_, items := s.saveItems(5, "a")
		time.Sleep(5 * time.Second)
		mount.isUnmounted.Store(true)
		var arns []document
		for _, node := range []*system{peer, s, peer} {
			arns = append(arns, node.call("ExportTableToPointInTime", `{"TableArn":"accounts","S3Bucket":"exports"}`).get("ExportDescription.ExportArn"))
		}
		time.Sleep(10 * time.Second)
		mount.isUnmounted.Store(false)
		for _, arn := range arns {
			if actual := s.readExport(arn); !slices.Equal(actual, items) {
				t.Errorf("export %s has %d items, expected %d", arn, len(actual), len(items))
			}
		}
	})
}

// A coordinator that was paused past its lease writes its old checkpoint when it resumes.
func TestLateCheckpointHidesNoSavedCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		oldCheckpoints := readFiles(t, s.location, "checkpoints/")
		s.saveEachSecond(10)
		time.Sleep(time.Second)
		s.killAPINode()
		oldCheckpoints.writeTo(t, s.location)
		s.requireItemCounts(map[archive.Second]int{0: 10})
	})
}

func TestLateMountAfterARestartLeavesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startRecoverableSystem(t)
		s.killAPINode()
		time.Sleep(35 * time.Second)
		mount := mountLocation(s.location, s.location.Location)
		mount.isUnmounted.Store(true)
		s.startAPINode()
		itemCounts := s.saveEachSecond(3)
		mount.isUnmounted.Store(false)
		time.Sleep(10 * time.Second)
		s.requireItemCounts(itemCounts)
	})
}

func TestUnmountAroundARestartLeavesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		mount := mountLocation(s.location, s.location.Location)
		s.startAPINode()
		s.createTable("accounts")
		s.waitForHealth(noProblems)
		mount.isUnmounted.Store(true)
		s.waitForHealth("lacks the backup's files")
		s.killAPINode()
		time.Sleep(35 * time.Second)
		s.startAPINode()
		itemCounts := s.saveEachSecond(3)
		mount.isUnmounted.Store(false)
		time.Sleep(10 * time.Second)
		s.requireItemCounts(itemCounts)
	})
}

func TestNoChainStartsUnderAnEmptyMountPoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{IsOnDemand: true})
		peer := s.newPeer()
		peer.options.IsOnDemand = true
		mount := mountLocation(s.location, s.location.Location)
		mount.isUnmounted.Store(true)
		for _, node := range []*system{s, peer} {
			node.startAPINode()
			time.Sleep(5 * time.Second)
		}
		s.createTable("accounts")
		s.putItems("accounts", 3, "a")
		s.requireRefusal(backupBehind, "CreateBackup", backupRequest)
		mount.isUnmounted.Store(false)
		s.waitForHealth(noProblems)
		s.requireBackupItems(s.createBackup(), s.scanItems("accounts", ""))
	})
}

func TestSingleNodeWritesNoBackupUnderItsMountPoint(t *testing.T) {
	for name, isOnDemand := range map[string]bool{"running chain": false, "no chain": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startStore(t, 1, 0, backup.Options{IsOnDemand: isOnDemand})
				mount := mountLocation(s.location, s.location.Location)
				s.startAPINode()
				s.createTable("accounts")
				s.waitForBackup(s.createBackup())
				time.Sleep(3 * time.Second)
				mount.isUnmounted.Store(true)
				itemCounts := s.saveEachSecond(3)
				time.Sleep(time.Minute)
				s.requireRefusal(backupBehind, "CreateBackup", backupRequest)
				s.waitForHealth("/backup is not a backup directory")
				if files := readFiles(t, mount.local, ""); len(files) > 0 {
					t.Errorf("%d files are under the mount point", len(files))
				}
				mount.isUnmounted.Store(false)
				s.waitForHealth(noProblems)
				if !isOnDemand {
					s.requireItemCounts(itemCounts)
				}
				s.putItems("accounts", 4, "a")
				s.requireBackupItems(s.createBackup(), s.scanItems("accounts", ""))
			})
		})
	}
}

func TestSingleNodeWritesNoBackupBeforeItsVolumeIsFirstMounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		mount := mountLocation(s.location, s.location.Location)
		mount.isUnmounted.Store(true)
		s.startAPINode()
		time.Sleep(time.Minute)
		if fileCount := len(readFiles(t, mount.local, "")); fileCount > 0 {
			t.Errorf("%d files are under the mount point, expected none", fileCount)
		}
		s.waitForHealth("lamina backup init")
		mount.isUnmounted.Store(false)
		s.waitForHealth(noProblems)
	})
}

func TestFirstOnDemandBackupIsRefusedAfterAnUnmount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{IsOnDemand: true})
		mount := mountLocation(s.location, s.location.Location)
		s.startAPINode()
		s.createTable("accounts")
		s.putItems("accounts", 3, "a")
		time.Sleep(5 * time.Second)
		mount.isUnmounted.Store(true)
		s.requireRefusal(backupBehind, "CreateBackup", backupRequest)
		if files := readFiles(t, mount.local, ""); len(files) > 0 {
			t.Errorf("%d files are under the mount point", len(files))
		}
		mount.isUnmounted.Store(false)
		s.waitForHealth(noProblems)
		s.requireBackupItems(s.createBackup(), s.scanItems("accounts", ""))
	})
}

func TestOperatorCanGiveUpAnUnmountedVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{})
		mount := mountLocation(s.location, s.location.Location)
		s.startAPINode()
		s.waitForHealth(noProblems)
		mount.isUnmounted.Store(true)
		s.waitForHealth("lamina backup init --backup-url /backup")
		initializeLocation(t, mount.local)
		s.waitForHealth(onlyPastLoss)
	})
}

// No chain runs. The first node is the coordinator, and has an empty directory while the second has the files.
func TestUnmountedNodeNeitherFailsNorHidesAnOnDemandBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{IsOnDemand: true})
		peer := s.newPeer()
		peer.options.IsOnDemand = true
		mount := mountLocation(s.location, s.location.Location)
		for _, node := range []*system{s, peer} {
			node.startAPINode()
			time.Sleep(5 * time.Second)
		}
		s.createTable("accounts")
		s.putItems("accounts", 3, "a")
		arn := s.createBackup()
		s.waitForBackup(arn)
		s.waitUntil("the chain has closed", func() bool { return s.getStatus().Chain == nil })
		mount.isUnmounted.Store(true)
		for index := range 4 {
			s.call("RestoreTableFromBackup", restoreBackup, arn, fmt.Sprint("copy-", index))
			s.requireItems(fmt.Sprint("copy-", index), s.scanItems("accounts", ""))
			time.Sleep(8 * time.Second)
		}
		if losses := s.getStatus().Losses; len(losses) > 0 {
			t.Errorf("the audit has recorded the losses %v", losses)
		}
		s.call("DeleteBackup", `{"BackupArn":%q}`, arn)
		s.waitUntil("the manifest is deleted", func() bool { return len(peer.listFiles("manifests/")) == 0 })
	})
}

func TestBackupInProgressOutlastsAnUnmountAfterItsChainClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startStore(t, 1, 0, backup.Options{IsOnDemand: true})
		mount := mountLocation(s.location, s.location.Location)
		var isWritable atomic.Bool
		s.location.Location = gatedBackupFiles{mount, &isWritable}
		s.startAPINode()
		s.createTable("accounts")
		s.putItems("accounts", 3, "a")
		arn := s.createBackup()
		s.waitUntil("the chain has closed", func() bool { return s.getStatus().Chain == nil })
		mount.isUnmounted.Store(true)
		time.Sleep(30 * time.Second)
		isWritable.Store(true)
		mount.isUnmounted.Store(false)
		s.requireBackupItems(arn, s.scanItems("accounts", ""))
	})
}

// gatedBackupFiles refuses the files of on-demand backups until isWritable is set.
type gatedBackupFiles struct {
	blob.Location
	isWritable *atomic.Bool
}

func (l gatedBackupFiles) Write(ctx context.Context, name string, content []byte) error {
	if strings.HasPrefix(name, "tables/") && !l.isWritable.Load() {
		return errLocationDown
	}
	return l.Location.Write(ctx, name, content)
}
