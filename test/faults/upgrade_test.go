package faults

import (
	"crypto/sha256"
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
	"github.com/beacon-ledger/lamina/test/history"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

const (
	// The previous release, which speaks another protocol than this build.
	previousReleaseCommit = "345d2ec"
	previousProtocol      = 4

	// maxUpgradeOutage is promised in docs/operate/upgrades.md.
	maxUpgradeOutage = 5 * time.Second
)

// getPreviousRelease returns $LAMINA_TEST_OLD_BINARY, or else builds the previous release from the history.
func getPreviousRelease(t *testing.T) string {
	if executable := os.Getenv("LAMINA_TEST_OLD_BINARY"); executable != "" {
		return executable
	}
	if err := exec.Command("git", "cat-file", "-e", previousReleaseCommit).Run(); err != nil {
		t.Skipf("this test needs commit %s in the git history, or LAMINA_TEST_OLD_BINARY: %v", previousReleaseCommit, err)
	}
	directory := t.TempDir()
	build := exec.Command("bash", "-o", "pipefail", "-c", `git -C ../.. archive "$1" | tar -x -C "$2" && go build -C "$2" -o lamina ./cmd/lamina`, "bash", previousReleaseCommit, directory)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building commit %s: %v\n%s", previousReleaseCommit, err, output)
	}
	return filepath.Join(directory, "lamina")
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

// measureOutage returns the time from the load's first retryable error to its last. The
// final scans start all at once, so a busy machine may throttle one.
func measureOutage(recorded *history.History) time.Duration {
	var times []time.Duration
	for _, attempt := range recorded.Attempts {
		isRetryable := attempt.Status == 0 || attempt.Status >= http.StatusInternalServerError || attempt.ErrorCode == "ThrottlingException"
		if isRetryable && attempt.InvokeTime <= recorded.LoadEnd {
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
	c := startCluster(t, clusterOptions{executable: getPreviousRelease(t), workload: history.Config{ClientCount: 24, OmitsPartiQL: true}})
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

// requireCommandFailure runs a command of this build.
func (c *cluster) requireCommandFailure(name string, expected ...string) {
	output, err := laminatest.NewCommand(c.t, laminatest.BuildLamina(c.t), name, "--join", c.getSeeds(), "--certs-dir", c.getCertificateDirectory()).CombinedOutput()
	for _, part := range expected {
		if err == nil || !strings.Contains(string(output), part) {
			c.t.Errorf("lamina %s returned %v, expected a failure with %q:\n%s", name, err, part, output)
		}
	}
}

func TestMixedReleasesAreNamedAndChangeNothing(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	previousRelease := getPreviousRelease(t)
	c := startCluster(t, clusterOptions{executable: previousRelease, workload: history.Config{OmitsPartiQL: true}})
	n := c.storeNodes[0]
	mismatchLog := fmt.Sprintf("peer_protocol=%d protocol=%d", previousProtocol, rpc.ProtocolVersion)
	mismatchError := []string{fmt.Sprint("protocol version ", previousProtocol), fmt.Sprint("this program speaks version ", rpc.ProtocolVersion)}
	c.requireCommandFailure("status", mismatchError...)
	c.requireCommandFailure("verify", mismatchError...)

	// An operator starts a rolling upgrade by mistake, and goes back.
	c.terminateNode(n)
	before := digestDirectory(t, n.dataDirectory)
	c.options.executable = ""
	c.startNodes(n)
	c.waitForLog(n, mismatchLog)
	c.terminateNode(n)
	laminatest.RequireEqual(t, "files after a start beside the previous release", digestDirectory(t, n.dataDirectory), before)
	c.options.executable = previousRelease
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
	c.options.executable = previousRelease
	c.startNodes(n, apiNode)
	c.waitForLog(n, "run a newer release")
	<-n.exited
	laminatest.RequireEqual(t, "files after a start of the previous release", digestDirectory(t, n.dataDirectory), before)
	c.waitForLog(c.storeNodes[1], mismatchLog)
	c.requireCommandFailure("status", append(mismatchError, "upgrades.md", "API node "+apiNode.peerAddress)...)

	c.options.executable = ""
	c.killNodes(apiNode)
	c.startNodes(n, apiNode)
	c.waitUntilHealthy()
	c.finishAndCheck()
}
