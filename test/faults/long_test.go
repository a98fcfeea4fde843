package faults

import (
	"bytes"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	fullCallInterval  = 10 * time.Millisecond
	lightCallInterval = time.Second
)

// runLongScenario applies a fault for the duration in LAMINA_TEST_LONG_FAULT. The
// load is full at the fault's start and end, and light between them.
func runLongScenario(t *testing.T, options clusterOptions, injectFault func(*cluster) (repair func())) {
	text := os.Getenv("LAMINA_TEST_LONG_FAULT")
	if text == "" {
		t.Skip("set LAMINA_TEST_LONG_FAULT to a duration, such as 25m, to run this test")
	}
	duration, err := time.ParseDuration(text)
	laminatest.RequireNoError(t, err)
	options.shardMaxAge = duration / 10
	options.workload.ClientCount = 36
	runScenario(t, options, func(c *cluster) {
		c.run.SetCallInterval(fullCallInterval)
		c.runLoadFor(longFault)
		repair := injectFault(c)
		time.Sleep(longFault)
		c.run.SetCallInterval(lightCallInterval)
		time.Sleep(duration)
		c.run.SetCallInterval(fullCallInterval)
		repair()
		c.runLoadFor(longFault)
	})
}

// pauseUntilRepair fails the test if a node runs before the repair. The kernel resumes
// stopped processes when the shell that started their process group exits.
func (c *cluster) pauseUntilRepair(nodes []*node) (repair func()) {
	c.pauseNodes(nodes...)
	return func() {
		for _, n := range nodes {
			state, err := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(n.command.Process.Pid)).Output()
			if !bytes.HasPrefix(state, []byte("T")) {
				c.t.Errorf("%v has the state %q, error %v; expected it to be stopped. Start a background run with setsid", n, state, err)
			}
		}
		c.resumeNodes(nodes...)
	}
}

// The requests and forwarded writes in the nodes' socket buffers run when they resume.
func TestLongPauseOfAPINodesAndLeader(t *testing.T) {
	runLongScenario(t, clusterOptions{}, func(c *cluster) func() {
		return c.pauseUntilRepair(append(excludeNodes(c.apiNodes, c.chooseAPINode()), c.findLeader()))
	})
}

// Store time stands still meanwhile, and the clocks do not.
func TestLongPauseOfAllNodes(t *testing.T) {
	runLongScenario(t, clusterOptions{}, func(c *cluster) func() { return c.pauseUntilRepair(c.listNodes()) })
}

// The sequencers keep running, so store time advances. Every replica is intact
// afterwards, and the cluster must survive the loss of a disk.
func TestLongOutageOfAllStorage(t *testing.T) {
	roles := []string{"sequencer,log", "sequencer,log", "sequencer,log", "storage", "storage", "storage"}
	runLongScenario(t, clusterOptions{storeRoles: roles}, func(c *cluster) func() {
		storageNodes := c.storeNodes[3:]
		c.killNodes(storageNodes...)
		return func() {
			c.startNodes(storageNodes...)
			c.waitForCommits()
			lost := c.chooseNode(storageNodes)
			c.killNodes(lost)
			c.wipeDisks(lost)
			c.startNodes(lost)
		}
	})
}
