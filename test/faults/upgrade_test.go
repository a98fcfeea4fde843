package faults

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/internal/rpc"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/history"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// maxUpgradeOutage is promised in docs/operate/upgrades.md.
const maxUpgradeOutage = 5 * time.Second

// release is an earlier one, which speaks another protocol than this build.
type release struct {
	name, commit string
	protocol     int
	lacksPartiQL bool
	lacksBackups bool
	// needsBackupInit means that its nodes write no backup to a directory before `lamina backup init`.
	needsBackupInit bool
}

var (
	firstRelease    = release{name: "0.1.0", commit: "345d2ec", protocol: 4, lacksPartiQL: true, lacksBackups: true}
	handoffRelease  = release{name: "0.2.0", commit: "1574be4", protocol: 5}
	previousRelease = release{name: "b3752cb", commit: "b3752cb", protocol: 7, needsBackupInit: true}
	releases        = []release{firstRelease, handoffRelease, {name: "0.3.0", commit: "e059c36", protocol: 6}, previousRelease}
)

// buildRelease builds old from the history. $LAMINA_TEST_OLD_BINARY replaces the build of previousRelease.
func buildRelease(t *testing.T, old release) string {
	if executable := os.Getenv("LAMINA_TEST_OLD_BINARY"); executable != "" && old == previousRelease {
		return executable
	}
	if err := exec.Command("git", "cat-file", "-e", old.commit).Run(); err != nil {
		t.Skipf("this test needs commit %s in the git history: %v", old.commit, err)
	}
	directory := t.TempDir()
	build := exec.Command("bash", "-o", "pipefail", "-c", `git -C ../.. archive "$1" | tar -x -C "$2" && nice go build -C "$2" -trimpath -o lamina ./cmd/lamina`, "bash", old.commit, directory)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building commit %s: %v\n%s", old.commit, err, output)
	}
	return filepath.Join(directory, "lamina")
}

// CI runs this first, so that the other tests find the releases in the build cache.
func TestEarlierReleasesBuild(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	for _, old := range releases {
		buildRelease(t, old)
	}
}

// restartAllNodes follows docs/operate/upgrades.md. As under systemd, each node starts as soon as it has stopped.
func (c *cluster) restartAllNodes() {
	c.signalNodes(syscall.SIGTERM, c.storeNodes)
	c.killNodes(c.apiNodes...)
	c.startNodes(c.apiNodes...)
	stopping := slices.Clone(c.storeNodes)
	laminatest.WaitUntil(c.t, "the store nodes to stop", func() error {
		for _, n := range slices.Clone(stopping) {
			if n.hasExited() {
				c.startNodes(n)
				stopping = excludeNodes(stopping, n)
			}
		}
		if len(stopping) > 0 {
			return fmt.Errorf("%v still run", stopping)
		}
		return nil
	})
}

// measureOutage returns the time from the first retryable error to the last. It ignores
// throttling after the load: the final scans start all at once, so a busy machine may throttle one.
func measureOutage(recorded *history.History) time.Duration {
	var times []time.Duration
	for _, attempt := range recorded.Attempts {
		isThrottled := attempt.ErrorCode == "ThrottlingException" && attempt.InvokeTime <= recorded.LoadEnd
		if isThrottled || attempt.Status == 0 || attempt.Status >= http.StatusInternalServerError {
			times = append(times, attempt.ReturnTime)
		}
	}
	if len(times) == 0 {
		return 0
	}
	return slices.Max(times) - slices.Min(times)
}

// TestUpgradeUnderLoad does not run in parallel with other tests, since it measures time.
func TestUpgradeUnderLoad(t *testing.T) {
	requireFullSet(t)
	for _, old := range releases {
		t.Run(old.name, func(t *testing.T) {
			t.Parallel()
			upgradeUnderLoad(t, old)
		})
	}
}

func upgradeUnderLoad(t *testing.T, old release) {
	c := startCluster(t, clusterOptions{executable: buildRelease(t, old), workload: history.Config{ClientCount: 24, OmitsPartiQL: old.lacksPartiQL}})
	c.runLoadFor(trimDelay)
	c.options.executable = ""
	start := c.run.GetElapsedTime()
	c.restartAllNodes()
	c.runAdminCommand("status", "--wait", laminatest.WaitTimeout.String())
	c.runLoadFor(trimDelay)
	end := c.run.GetElapsedTime()
	c.runAdminCommand("verify")
	recorded := c.finishAndCheck()

	statistics, outage := recorded.ComputeStatistics(start, end), measureOutage(recorded)
	t.Logf("retryable errors for %d ms; %v", outage.Milliseconds(), statistics)
	if max(outage, statistics.CommitStall) >= maxUpgradeOutage {
		t.Errorf("calls failed for %v and no write committed for %v, expected under %v", outage, statistics.CommitStall, maxUpgradeOutage)
	}
	if statistics.FailureCount == 0 {
		t.Error("no call failed, so none was retried across the upgrade")
	}
}

// getStatusByCommand is getStatus for an earlier release, whose protocol c.connection may not speak.
func (c *cluster) getStatusByCommand() (status wire.ClusterStatus) {
	ctx, cancel := context.WithTimeout(c.t.Context(), laminatest.WaitTimeout)
	defer cancel()
	laminatest.WaitUntil(c.t, "a leader", func() error {
		// The command also fails for an unhealthy cluster, after it has printed the status.
		output, err := exec.CommandContext(ctx, c.getExecutable(), "status", "--json", "--join", c.getSeeds(), "--certs-dir", c.getCertificateDirectory()).Output()
		if json.Unmarshal(output, &status) != nil || status.Version == 0 {
			return fmt.Errorf("lamina status printed no version in %q: %w", output, err)
		}
		return nil
	})
	return status
}

// All replicas are killed with unflushed writes, and release 0.2.0 trims the commit log past them.
func TestUpgradeKeepsWritesThatAreOnlyInHandoffLogs(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	c := startCluster(t, clusterOptions{
		// Release 0.2.0 evicts a replica that is behind for the rebuild delay while the two others
		// count as live, which killed nodes do for 2 s. An evicted replica gets no handoff log.
		executable: buildRelease(t, handoffRelease), storeArguments: []string{"--rebuild-delay=10s"},
		storeRoles: slices.Concat(slices.Repeat([]string{"sequencer,log"}, 3), slices.Repeat([]string{"storage"}, 3)),
		workload:   history.Config{CallInterval: 40 * time.Millisecond},
	})
	absent := slices.Clone(c.storeNodes[3:])
	keepers := []*node{c.addStoreNode("storage"), c.addStoreNode("storage")}
	waitForHandoffLogs := func(expectedCount int) {
		laminatest.WaitUntil(t, fmt.Sprintf("%d handoff logs", expectedCount), func() error {
			paths, err := filepath.Glob(filepath.Join(c.directory, "store-*", "storage-handoff", "*"))
			laminatest.RequireNoError(t, err)
			// A keeper that stalls for 15 s starts another log of the same node, at a later epoch.
			logs := map[string]bool{}
			for _, path := range paths {
				logs[strings.TrimRight(path, "0123456789")] = true
			}
			if len(logs) != expectedCount {
				return fmt.Errorf("found %q", paths)
			}
			return nil
		})
	}
	c.killNodes(absent...)
	time.Sleep(longFault) // so that no range moves to the keepers
	missedVersion := c.getStatusByCommand().Version
	c.startNodes(keepers...)
	time.Sleep(wire.FlushInterval + 40*time.Second) // the logs start 60 s after the last flush
	waitForHandoffLogs(len(absent) * len(keepers))
	laminatest.WaitUntil(t, "a trim past the absent nodes", func() error {
		if trimVersion := c.getStatusByCommand().TrimVersion; trimVersion <= missedVersion {
			return fmt.Errorf("trim version %d has not passed %d", trimVersion, missedVersion)
		}
		return nil
	})
	c.killNodes(excludeNodes(c.listNodes(), absent...)...)

	c.options.executable = ""
	for _, n := range c.storeNodes {
		n.arguments = append(n.arguments, "--rebuild-delay=1s") // so that rebuilds race with the replay
	}
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
	c.finishAndCheck()
	c.runAdminCommand("verify")
	waitForHandoffLogs(0)
}

func digestDirectory(t *testing.T, directory string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	laminatest.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			digests[path] = sha256.Sum256([]byte(laminatest.ReadFile(t, path)))
		}
		return err
	}))
	return digests
}

func (c *cluster) waitForLog(n *node, text string) {
	laminatest.WaitForLog(c.t, c.getLogPath(n), "("+regexp.QuoteMeta(text)+")")
}

// checkCommandFailure runs a command of this build, which must fail with each expected text.
func (c *cluster) checkCommandFailure(name string, expected ...string) error {
	output, err := laminatest.NewCommand(c.t, laminatest.BuildLamina(c.t), name, "--join", c.getSeeds(), "--certs-dir", c.getCertificateDirectory()).CombinedOutput()
	for _, part := range expected {
		if err == nil || !strings.Contains(string(output), part) {
			return fmt.Errorf("lamina %s (failed: %t), expected a failure with %q:\n%s", name, err != nil, part, output)
		}
	}
	return nil
}

func TestMixedReleasesAreNamedAndChangeNothing(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	oldExecutable := buildRelease(t, previousRelease)
	c := startCluster(t, clusterOptions{executable: oldExecutable})
	n := c.storeNodes[0]
	mismatchLog := fmt.Sprintf("peer_protocol=%d protocol=%d", previousRelease.protocol, rpc.ProtocolVersion)
	mismatchError := []string{fmt.Sprint("protocol version ", previousRelease.protocol), fmt.Sprint("this program speaks version ", rpc.ProtocolVersion)}
	laminatest.RequireNoError(t, c.checkCommandFailure("status", mismatchError...))
	laminatest.RequireNoError(t, c.checkCommandFailure("verify", mismatchError...))

	// An operator starts a rolling upgrade by mistake, and goes back.
	c.terminateNode(n)
	before := digestDirectory(t, n.dataDirectory)
	c.options.executable = ""
	c.startNodes(n)
	c.waitForLog(n, mismatchLog)
	c.terminateNode(n)
	laminatest.RequireEqual(t, "files after a start beside the previous release", digestDirectory(t, n.dataDirectory), before)
	c.options.executable = oldExecutable
	c.startNodes(n)
	c.runAdminCommand("status", "--wait", laminatest.WaitTimeout.String())

	c.options.executable = ""
	c.restartAllNodes()
	c.waitUntilHealthy()

	// The previous release is started on a converted directory, and as an API node.
	apiNode := c.apiNodes[0]
	c.terminateNode(n)
	c.killNodes(apiNode)
	before = digestDirectory(t, n.dataDirectory)
	c.options.executable = oldExecutable
	c.startNodes(n, apiNode)
	c.waitForLog(n, "run a newer release")
	<-n.exited
	laminatest.RequireEqual(t, "files after a start of the previous release", digestDirectory(t, n.dataDirectory), before)
	c.waitForLog(c.storeNodes[1], mismatchLog)
	laminatest.WaitUntil(t, "a status that names the API node", func() error { // that log line may be from before its start
		return c.checkCommandFailure("status", append(mismatchError, "upgrades.md", "API node "+apiNode.name+": protocol mismatch", apiNode.peerAddress)...)
	})

	c.options.executable = ""
	c.killNodes(apiNode)
	c.startNodes(n, apiNode)
	c.waitUntilHealthy()
	c.finishAndCheck()
}
