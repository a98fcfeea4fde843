package faults

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// trimDelay is long enough for storage to flush and for the commit log to be trimmed.
const trimDelay = 13 * time.Second

func (c *cluster) wipeDisks(nodes ...*node) {
	c.logEvent("wipe the disks of %v", nodes)
	for _, n := range nodes {
		laminatest.RequireNoError(c.t, os.RemoveAll(n.dataDirectory))
	}
}

// backUpDisk copies the disk of n during a restart.
func (c *cluster) backUpDisk(n *node) (restore func()) {
	backup := n.dataDirectory + "-backup"
	c.killNodes(n)
	laminatest.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(n.dataDirectory)))
	c.startNodes(n)
	c.waitUntilHealthy()
	return func() {
		c.wipeDisks(n)
		c.logEvent("restore the old disk of %v", n)
		laminatest.RequireNoError(c.t, os.Rename(backup, n.dataDirectory))
	}
}

// corruptFiles inverts a few bytes in the written part of each file under directory.
func (c *cluster) corruptFiles(directory, pattern string) {
	fileCount := 0
	laminatest.RequireNoError(c.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if isMatch, err := filepath.Match(pattern, entry.Name()); !isMatch {
			return err
		}
		content, err := os.ReadFile(path)
		size := len(bytes.TrimRight(content, "\x00"))
		if err != nil || size == 0 {
			return err
		}
		for range 1 + size/(64<<10) {
			content[c.random.IntN(size)] ^= 0xff
		}
		fileCount++
		return os.WriteFile(path, content, 0o600)
	}))
	c.logEvent("corrupted %d files in %s", fileCount, directory)
	if fileCount == 0 {
		c.t.Fatalf("no file in %s matches %s", directory, pattern)
	}
}

// killOtherReplicas removes the stores of another zone, so that the final reads
// depend on the recovered node.
func (c *cluster) killOtherReplicas(recovered *node) {
	other := c.chooseNode(excludeNodes(c.storeNodes, c.listZone(recovered.zone)...))
	c.killNodes(excludeNodes(c.listZone(other.zone), c.apiNodes...)...)
}

func TestWipeTwoDisks(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, delay := range []time.Duration{0, trimDelay, 0} {
			time.Sleep(delay)
			pair := []*node{c.findLeader(), c.chooseFollower()}
			c.killNodes(pair...)
			c.wipeDisks(pair...)
			c.startNodes(pair...)
			c.waitUntilHealthy()
		}
	})
}

func TestRollBackDisk(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	for name, isColdStart := range map[string]bool{"live quorum": false, "cold start": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, clusterOptions{}, func(c *cluster) {
				for _, age := range []time.Duration{0, trimDelay} {
					stopped := []*node{c.findLeader()}
					restore := c.backUpDisk(stopped[0])
					c.runLoadFor(age)
					if isColdStart {
						stopped = c.listNodes()
					}
					c.killNodes(stopped...)
					restore()
					c.startNodes(stopped...)
					c.waitUntilHealthy()
				}
			})
		})
	}
}

func TestCorruptDisk(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	for _, target := range []struct{ name, directory, pattern string }{
		{"sequencer", "sequencer", "*"}, {"log", "log", "*"}, {"storage", "storage", "*"}, {"storage tables", "storage", "*.sst"},
	} {
		t.Run(target.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clusterOptions{})
			c.runLoadFor(trimDelay)
			n := c.findLeader()
			c.killNodes(n)
			c.corruptFiles(filepath.Join(n.dataDirectory, target.directory), target.pattern)
			c.startNodes(n)
			c.runLoadFor(longFault)
			c.waitUntilHealthy()
			c.killOtherReplicas(n)
			c.finishAndCheck()
		})
	}
}
