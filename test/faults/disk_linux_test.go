package faults

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func mountSmallDisk(t *testing.T, directory string) {
	if err := syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=512m"); err != nil {
		t.Skipf("this test needs the right to mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { laminatest.RequireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

// fillDisks takes all free space, as another program on the machine might.
func (c *cluster) fillDisks(nodes ...*node) (releaseSpace func()) {
	block := make([]byte, 1<<20)
	for _, n := range nodes {
		file, err := os.Create(filepath.Join(n.dataDirectory, "filler"))
		laminatest.RequireNoError(c.t, err)
		for err == nil {
			_, err = file.Write(block)
		}
		laminatest.RequireNoError(c.t, file.Close())
		if !errors.Is(err, syscall.ENOSPC) {
			c.t.Fatal(err)
		}
	}
	c.logEvent("filled the disks of %v", nodes)
	return func() {
		c.logEvent("release the space on %v", nodes)
		for _, n := range nodes {
			laminatest.RequireNoError(c.t, os.Remove(filepath.Join(n.dataDirectory, "filler")))
		}
	}
}

// restartExitedNodes acts as a process supervisor. A node may stop on a disk error.
func (c *cluster) restartExitedNodes() {
	for _, n := range c.storeNodes {
		if n.hasExited() {
			c.logEvent("%v ended with %v", n, n.command.ProcessState)
			c.startNodes(n)
		}
	}
}

func TestFullDisks(t *testing.T) {
	requireFullSet(t)
	runScenario(t, clusterOptions{prepareDisk: mountSmallDisk, workload: getDeadlineWorkload()}, func(c *cluster) {
		releaseSpace := c.fillDisks(c.findLeader())
		c.runLoadFor(trimDelay)
		releaseSpace()
		c.restartExitedNodes()
		c.waitUntilHealthy()

		releaseSpace = c.fillDisks(c.storeNodes...)
		time.Sleep(trimDelay)
		releaseSpace()
		c.restartExitedNodes()
	})
}

// injectSyncFault applies a fault, in strace's syntax, to each sync of n. A log's sync is an io_submit
// or an fdatasync, and does not end before that call has returned.
func (c *cluster) injectSyncFault(n *node, fault string) (removeFault func()) {
	c.logEvent("inject %s into each sync of %v", fault, n)
	var output strings.Builder
	command := exec.CommandContext(c.t.Context(), "strace", "-f", "-qq", "-e", "signal=none", "-e", "trace=fsync,fdatasync,io_submit",
		"-e", "inject=fsync,fdatasync,io_submit:"+fault, "-p", strconv.Itoa(n.command.Process.Pid))
	command.Stderr, command.SysProcAttr = &output, laminatest.GetProcessAttributes()
	if err := command.Start(); err != nil {
		c.t.Skipf("this test needs strace: %v", err)
	}
	return func() {
		c.logEvent("remove the sync fault")
		_ = command.Process.Signal(syscall.SIGTERM) // fails if strace ended with its node
		_ = command.Wait()                          // reports that signal
		if !strings.Contains(output.String(), "sync(") && !strings.Contains(output.String(), "io_submit(") {
			c.t.Skipf("this test needs the right to trace a node: %s", output.String())
		}
	}
}

func TestFailingSync(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	for name, fault := range map[string]string{"slow": "delay_exit=400ms", "stuck": "delay_exit=10s", "error": "error=EIO"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, clusterOptions{}, func(c *cluster) {
				for _, chooseTarget := range []func() *node{c.chooseFollower, c.findLeader} {
					removeFault := c.injectSyncFault(chooseTarget(), fault)
					c.runLoadFor(longFault)
					removeFault()
					c.restartExitedNodes()
					c.waitUntilHealthy()
				}
			})
		})
	}
}
