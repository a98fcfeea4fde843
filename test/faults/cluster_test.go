package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/locator"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/history"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const allRoles = "sequencer,log,storage"

type clusterOptions struct {
	// storeRoles lists the roles of each store node. The default is six nodes,
	// five of them sequencers.
	storeRoles     []string
	storeArguments []string
	// shardMaxAge defaults to 5 s, so that the streams roll over during faults.
	shardMaxAge time.Duration
	// usesProxies routes the traffic between nodes through cluster.network.
	usesProxies bool
	// prepareDisk, if set, is called on each empty data directory.
	prepareDisk func(t *testing.T, directory string)
	// executable, if set, is an earlier release that creates and runs the cluster.
	executable   string
	apiArguments []string
	// createArguments is the command that creates the cluster, in place of init.
	createArguments []string
	// hasNoWorkload leaves the load to the test.
	hasNoWorkload bool
	// workload is completed with the transport, node count and seed.
	workload history.Config
}

// cluster is three API nodes and some store nodes in three zones, under load.
type cluster struct {
	t         *testing.T
	options   clusterOptions
	directory string
	random    *rand.Rand
	// The cluster has used usedPortCount of the reserved ports from firstPort.
	firstPort, usedPortCount int

	apiNodes, storeNodes []*node
	network              *network
	connection           *store.Connection // for status only
	transport            *history.HTTPTransport
	run                  *history.Run
}

// runScenario runs injectFaults on a new cluster, in parallel with other
// scenarios. injectFaults repairs its faults before it returns.
func runScenario(t *testing.T, options clusterOptions, injectFaults func(*cluster)) *history.History {
	t.Parallel()
	c := startCluster(t, options)
	injectFaults(c)
	c.waitUntilHealthy()
	recorded := c.finishAndCheck()
	c.runAdminCommand("verify") // compares the replicas, which clients read only in part
	return recorded
}

func startCluster(t *testing.T, options clusterOptions) *cluster {
	directory, err := os.MkdirTemp("", "lamina-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	laminatest.RequireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("seed %d; the history, logs and disks are in %s", seed, directory)
		} else {
			laminatest.RequireNoError(t, os.RemoveAll(directory))
		}
	})
	c := &cluster{t: t, options: options, directory: directory, random: rand.New(rand.NewPCG(seed, 0)), firstPort: laminatest.ReservePorts(t)}
	c.runCommand("certs", "create", "--certs-dir", c.getCertificateDirectory())
	identity, err := pki.Load(c.getCertificateDirectory())
	laminatest.RequireNoError(t, err)
	c.network = newNetwork(t, identity)
	t.Cleanup(c.stopAllNodes)

	if options.storeRoles == nil {
		options.storeRoles = append(slices.Repeat([]string{allRoles}, 5), "log,storage")
	}
	for _, roles := range options.storeRoles {
		c.addStoreNode(roles)
	}
	c.startNodes(c.storeNodes...)
	if options.createArguments == nil {
		options.createArguments = []string{"init"}
	}
	c.runAdminCommand(append(options.createArguments, "--timeout", laminatest.WaitTimeout.String())...)
	c.connection = store.Connect(identity.Dial, strings.Split(c.getSeeds(), ","), wire.Location{})
	t.Cleanup(c.connection.Close)
	for range 3 {
		c.addAPINode()
	}
	c.startNodes(c.apiNodes...)
	if options.executable == "" {
		c.waitUntilHealthy()
	} else { // c.connection may not speak its protocol
		c.runAdminCommand("status", "--wait", laminatest.WaitTimeout.String())
		c.waitForAPINodes() // A healthy status does not imply that they listen.
	}
	if !options.hasNoWorkload {
		c.startWorkload()
	}
	return c
}

func (c *cluster) allocateAddress() string {
	if c.usedPortCount == laminatest.ReservedPortCount {
		c.t.Fatalf("the cluster needs more than %d ports", laminatest.ReservedPortCount)
	}
	c.usedPortCount++
	return fmt.Sprintf("127.0.0.1:%d", c.firstPort+c.usedPortCount-1)
}

func (c *cluster) getCertificateDirectory() string { return filepath.Join(c.directory, "certs") }

func (c *cluster) getSeeds() string {
	var addresses []string
	for _, n := range c.storeNodes {
		addresses = append(addresses, n.peerAddress)
	}
	return strings.Join(addresses, ",")
}

func (c *cluster) newNode(command string, index int, peerListenFlag string) *node {
	listenAddress, certificateDirectory := c.allocateAddress(), c.getCertificateDirectory()
	n := &node{name: fmt.Sprintf("%s-%d", command, index), zone: fmt.Sprintf("zone-%d", index%3), peerAddress: listenAddress}
	if c.options.usesProxies {
		n.peerAddress, certificateDirectory = c.allocateAddress(), certificateDirectory+"-"+n.name
		laminatest.RequireNoError(c.t, os.CopyFS(certificateDirectory, os.DirFS(c.getCertificateDirectory())))
		c.runCommand("certs", "renew", "--certs-dir", certificateDirectory)
		laminatest.RequireNoError(c.t, c.network.addProxy(n, listenAddress, filepath.Join(certificateDirectory, "node.pem")))
	}
	n.arguments = []string{
		command, "--name", n.name, "--zone", n.zone, "--certs-dir", certificateDirectory, peerListenFlag, listenAddress, "--advertise", n.peerAddress,
	}
	return n
}

func (c *cluster) addAPINode() {
	n := c.newNode("api", len(c.apiNodes), "--peer-listen")
	n.clientAddress, n.adminAddress = c.allocateAddress(), c.allocateAddress()
	shardMaxAge := cmp.Or(c.options.shardMaxAge, 5*time.Second)
	n.arguments = append(n.arguments, "--listen", n.clientAddress, "--admin-listen", n.adminAddress, "--shard-max-age", shardMaxAge.String())
	n.arguments = append(n.arguments, c.options.apiArguments...)
	c.apiNodes = append(c.apiNodes, n)
}

func (c *cluster) addStoreNode(roles string) *node {
	n := c.newNode("store", len(c.storeNodes), "--listen")
	n.dataDirectory = filepath.Join(c.directory, n.name)
	laminatest.RequireNoError(c.t, os.Mkdir(n.dataDirectory, 0o700))
	if c.options.prepareDisk != nil {
		c.options.prepareDisk(c.t, n.dataDirectory)
	}
	n.arguments = slices.Concat(n.arguments, []string{"--roles", roles, "--data-dir", n.dataDirectory, "--cache-size", "128MiB"}, c.options.storeArguments)
	c.storeNodes = append(c.storeNodes, n)
	return n
}

func (c *cluster) getExecutable() string {
	return cmp.Or(c.options.executable, laminatest.BuildLamina(c.t))
}

func (c *cluster) runCommand(arguments ...string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), laminatest.WaitTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, c.getExecutable(), arguments...).CombinedOutput(); err != nil {
		c.t.Fatalf("lamina %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
}

func (c *cluster) runAdminCommand(arguments ...string) {
	c.runCommand(append(arguments, "--join", c.getSeeds(), "--certs-dir", c.getCertificateDirectory())...)
}

// logEvent logs with the times that the nodes' logs and the history use.
func (c *cluster) logEvent(format string, arguments ...any) {
	c.t.Helper()
	var elapsed time.Duration
	if c.run != nil {
		elapsed = c.run.GetElapsedTime()
	}
	c.t.Logf("%s %7.3fs %s", time.Now().Format("15:04:05.000"), elapsed.Seconds(), fmt.Sprintf(format, arguments...))
}

func (c *cluster) listNodes() []*node { return slices.Concat(c.apiNodes, c.storeNodes) }

func (c *cluster) listZone(zone string) []*node {
	return slices.DeleteFunc(c.listNodes(), func(n *node) bool { return n.zone != zone })
}

func (c *cluster) chooseNode(candidates []*node) *node {
	return candidates[c.random.IntN(len(candidates))]
}

func (c *cluster) chooseAPINode() *node { return c.chooseNode(c.apiNodes) }

func (c *cluster) waitForStatus(description string, check func(*wire.ClusterStatus) error) (status wire.ClusterStatus) {
	laminatest.WaitUntil(c.t, description, func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
		defer cancel()
		status, err = locator.CallLeader(ctx, c.connection.Locator, wire.GetStatus, struct{}{})
		if err != nil {
			return err
		}
		return check(&status)
	})
	return status
}

func (c *cluster) getStatus() wire.ClusterStatus {
	return c.waitForStatus("a leader", func(*wire.ClusterStatus) error { return nil })
}

func (c *cluster) findLeader() *node {
	name := c.getStatus().Leader
	index := slices.IndexFunc(c.storeNodes, func(n *node) bool { return n.name == name })
	if index < 0 {
		c.t.Fatalf("the status names the unknown leader %q", name)
	}
	return c.storeNodes[index]
}

// chooseFollower returns a store node outside the leader's zone.
func (c *cluster) chooseFollower() *node {
	return c.chooseNode(excludeNodes(c.storeNodes, c.listZone(c.findLeader().zone)...))
}

// waitUntilHealthy waits until the cluster again tolerates its full number of failures.
func (c *cluster) waitUntilHealthy() {
	// Status lags behind a fault: a node counts as down only after 2 s without a report.
	const stablePeriod = 2*time.Second + 3*wire.ReportInterval
	var healthySince time.Time
	c.waitForStatus("a healthy cluster", func(status *wire.ClusterStatus) error {
		if !status.IsHealthy || healthySince.IsZero() {
			healthySince = time.Now()
		}
		if time.Since(healthySince) < stablePeriod {
			return errors.New(strings.Join(status.Problems, "; "))
		}
		return nil
	})
	c.waitForAPINodes()
	c.logEvent("healthy")
}

func (c *cluster) waitForAPINodes() {
	for _, n := range c.apiNodes {
		laminatest.WaitUntil(c.t, "a ready API node", n.checkReady)
	}
}

// waitUntilReplaced waits until other nodes have all replicas and votes of nodes.
func (c *cluster) waitUntilReplaced(nodes ...*node) {
	c.waitForStatus("replacement replicas and voters", func(status *wire.ClusterStatus) error {
		for _, member := range status.Nodes {
			if slices.ContainsFunc(nodes, func(n *node) bool { return n.name == member.Name }) && (member.ReplicaCount > 0 || member.IsVoter) {
				return fmt.Errorf("%s has %d replicas; voter: %t", member.Name, member.ReplicaCount, member.IsVoter)
			}
		}
		if status.UnderReplicatedRangeCount > 0 || status.ActiveVoterCount < status.TargetVoterCount {
			return errors.New(strings.Join(status.Problems, "; "))
		}
		return nil
	})
	c.logEvent("replaced %v", nodes)
}

func (c *cluster) startWorkload() {
	var endpoints []string
	for _, n := range c.apiNodes {
		endpoints = append(endpoints, n.clientAddress)
	}
	c.transport = history.NewHTTPTransport(endpoints, "test", "test", nil)
	c.t.Cleanup(c.transport.Close)
	config := c.options.workload
	config.Transport, config.NodeCount, config.Seed = c.transport, len(endpoints), seed
	config.WarmWriteUnits = cmp.Or(config.WarmWriteUnits, 2000)
	if !isFullSet {
		config.CallInterval = 40 * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), laminatest.WaitTimeout)
	defer cancel()
	run, err := history.Start(ctx, config)
	laminatest.RequireNoError(c.t, err)
	c.run = run
	c.t.Cleanup(func() {
		if c.run != nil { // the test failed early
			c.saveAndCheckHistory(10 * time.Second)
		}
	})
	c.waitForCommits()
}

// waitForCommits waits for more commits than can have been in flight.
func (c *cluster) waitForCommits() {
	expected := c.run.GetCommitCount() + 100
	laminatest.WaitUntil(c.t, "commits", func() error {
		if actual := c.run.GetCommitCount(); actual < expected {
			return fmt.Errorf("%d writes committed, expected %d", actual, expected)
		}
		return nil
	})
	c.logEvent("committing")
}

// runLoadFor waits for duration, then requires that the cluster commits despite any current fault.
func (c *cluster) runLoadFor(duration time.Duration) {
	time.Sleep(duration)
	c.waitForCommits()
}

func (c *cluster) finishAndCheck() *history.History {
	c.waitForCommits()
	return c.saveAndCheckHistory(laminatest.WaitTimeout)
}

func (c *cluster) saveAndCheckHistory(timeout time.Duration) *history.History {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	recorded, err := c.run.Finish(ctx)
	c.run = nil
	c.t.Log(recorded.ComputeStatistics(recorded.LoadStart, recorded.LoadEnd))
	if err := errors.Join(err, recorded.WriteFile(filepath.Join(c.directory, "history.jsonl")), history.Check(recorded).Err()); err != nil {
		c.t.Error(err)
	}
	return recorded
}

func requireNoFailedAttempt(t *testing.T, recorded *history.History) {
	t.Helper()
	statistics := recorded.ComputeStatistics(recorded.LoadStart, recorded.LoadEnd)
	if first := statistics.FirstFailure; first != nil {
		t.Errorf("%d attempts failed, expected none; %v returned %s %q", statistics.FailureCount, first, first.ErrorCode, first.Message)
	}
}
