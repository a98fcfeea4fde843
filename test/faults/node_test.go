package faults

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

// node is one member of a cluster. Only the test's goroutine changes it.
type node struct {
	name, zone                  string
	clientAddress, adminAddress string // of an API node
	dataDirectory               string // of a store node
	// peerAddress is where other nodes reach this one, possibly through a proxy.
	peerAddress string
	arguments   []string

	command *exec.Cmd // nil while the node is stopped
	exited  chan struct{}
}

func (n *node) String() string { return n.name }

func (n *node) hasExited() bool {
	select {
	case <-n.exited:
		return true
	default:
		return false
	}
}

func (n *node) checkReady() error {
	client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + n.clientAddress + "/ready")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/ready of %v returned status %d", n, response.StatusCode)
	}
	return nil
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func (c *cluster) getLogPath(n *node) string { return filepath.Join(c.directory, n.name+".log") }

func (c *cluster) startNodes(nodes ...*node) {
	c.logEvent("start %v", nodes)
	for _, n := range nodes {
		logFile, err := os.OpenFile(c.getLogPath(n), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		laminatest.RequireNoError(c.t, err)
		command, exited := exec.Command(c.getExecutable(), append(n.arguments, "--join", c.getSeeds())...), make(chan struct{})
		command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, laminatest.GetProcessAttributes()
		laminatest.RequireNoError(c.t, command.Start())
		n.command, n.exited = command, exited
		go func() {
			defer close(exited)
			defer logFile.Close()
			_ = command.Wait() // the result is in ProcessState
		}()
	}
}

func (c *cluster) signalNodes(signal syscall.Signal, nodes []*node) {
	c.logEvent("signal %q to %v", signal, nodes)
	for _, n := range nodes {
		if err := n.command.Process.Signal(signal); err != nil {
			<-n.exited
			c.t.Errorf("%v ended unexpectedly with %v; see %s", n, n.command.ProcessState, c.getLogPath(n))
		}
	}
}

func (c *cluster) pauseNodes(nodes ...*node)  { c.signalNodes(syscall.SIGSTOP, nodes) }
func (c *cluster) resumeNodes(nodes ...*node) { c.signalNodes(syscall.SIGCONT, nodes) }

func (c *cluster) killNodes(nodes ...*node) {
	c.signalNodes(syscall.SIGKILL, nodes)
	for _, n := range nodes {
		<-n.exited
		n.command = nil
	}
}

// terminateNode sends SIGTERM and requires a clean exit.
func (c *cluster) terminateNode(n *node) {
	c.signalNodes(syscall.SIGTERM, []*node{n})
	select {
	case <-n.exited:
	case <-time.After(laminatest.WaitTimeout):
		c.t.Fatalf("%v did not exit within %v of SIGTERM", n, laminatest.WaitTimeout)
	}
	if state := n.command.ProcessState; !state.Success() {
		c.t.Errorf("%v ended with %v after SIGTERM", n, state)
	}
	n.command = nil
}

// stopAllNodes ends the running nodes. After a failure, it makes them write
// their goroutine stacks to their logs.
func (c *cluster) stopAllNodes() {
	running := slices.DeleteFunc(c.listNodes(), func(n *node) bool { return n.command == nil })
	if !c.t.Failed() {
		c.killNodes(running...)
		return
	}
	c.resumeNodes(running...)
	c.signalNodes(syscall.SIGQUIT, running)
	for _, n := range running {
		<-n.exited
	}
}
