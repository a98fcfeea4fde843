package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/history"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// restoreTolerance is the bound of docs/develop/testing.md on the time of a restored state.
const restoreTolerance = 250 * time.Millisecond

// The earlier release is killed under load, and so is this build at several points of its first start.
func TestUpgradeKeepsWritesAndBackupsThroughCrashes(t *testing.T) {
	requireFullSet(t)
	t.Parallel()
	for _, old := range releases {
		t.Run(old.name, func(t *testing.T) {
			t.Parallel()
			upgradeThroughCrashes(t, old)
		})
	}
}

func upgradeThroughCrashes(t *testing.T, old release) {
	oldExecutable, backupArguments := buildRelease(t, old), []string{"--backup-url", t.TempDir()}
	options := clusterOptions{executable: oldExecutable, workload: history.Config{CallInterval: 40 * time.Millisecond, OmitsPartiQL: old.lacksPartiQL}}
	if !old.lacksBackups {
		options.apiArguments = backupArguments
	}
	if old.needsBackupInit {
		laminatest.RequireNoError(t, laminatest.NewCommand(t, oldExecutable, append([]string{"backup", "init"}, backupArguments...)...).Run())
	}
	c := startCluster(t, options)
	// Release 0.2.0 cannot restore the last seconds before the upgrade, as CHANGELOG.md says.
	var earlySecond time.Time
	if !old.lacksBackups {
		earlySecond = c.waitForRestorableSecond(backupArguments)
	}
	c.runLoadFor(trimDelay)

	lastSecondBefore := time.Now().Truncate(time.Second)
	c.killNodes(c.listNodes()...)
	c.options.executable = ""
	if old.lacksBackups {
		c.runCommand(append([]string{"backup", "init"}, backupArguments...)...)
		for _, n := range c.apiNodes {
			n.arguments = append(n.arguments, backupArguments...)
		}
	}
	for uptime := 25 * time.Millisecond; uptime < 2*time.Second; uptime *= 2 {
		c.startNodes(c.listNodes()...)
		time.Sleep(uptime)
		c.killNodes(c.listNodes()...)
	}
	c.startNodes(c.listNodes()...)
	c.waitUntilHealthy()
	c.waitForCommits()
	secondAfter := c.waitForRestorableSecond(backupArguments)
	c.finishAndCheck()
	c.runAdminCommand("verify")
	c.killNodes(c.listNodes()...)

	historyPath := filepath.Join(c.directory, "history.jsonl")
	t.Run("RestoreAfter", func(t *testing.T) { checkRestore(t, "", backupArguments, secondAfter, historyPath) })
	if !old.lacksBackups {
		t.Run("RestoreBefore", func(t *testing.T) { checkRestore(t, "", backupArguments, lastSecondBefore, historyPath) })
		t.Run("RestoreByEarlierRelease", func(t *testing.T) { checkRestore(t, oldExecutable, backupArguments, earlySecond, historyPath) })
	}
}

// waitForRestorableSecond returns a second after the call that `lamina backup verify` accepts.
func (c *cluster) waitForRestorableSecond(backupArguments []string) (second time.Time) {
	verifyBackup := func(arguments ...string) error {
		if output, err := laminatest.NewCommand(c.t, c.getExecutable(), slices.Concat([]string{"backup", "verify"}, backupArguments, arguments)...).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	laminatest.WaitUntil(c.t, "the first snapshot", func() error { return verifyBackup() })
	second = time.Now().Add(time.Second).Truncate(time.Second)
	laminatest.WaitUntil(c.t, "a backup of "+second.String(), func() error { return verifyBackup("--time", second.Format(time.RFC3339)) })
	return second
}

// checkRestore restores second into a new cluster, and checks its items and tokens against the history.
func checkRestore(t *testing.T, executable string, backupArguments []string, second time.Time, historyPath string) {
	target := startCluster(t, clusterOptions{
		executable: executable, storeRoles: slices.Repeat([]string{allRoles}, 3), hasNoWorkload: true,
		createArguments: append([]string{"restore", "--time", second.Format(time.RFC3339)}, backupArguments...),
	})
	recorded, err := history.ReadFile(historyPath)
	laminatest.RequireNoError(t, err)
	transport := history.NewHTTPTransport([]string{target.apiNodes[0].clientAddress}, "test", "test", nil)
	defer transport.Close()
	ctx, cancel := context.WithTimeout(t.Context(), laminatest.WaitTimeout)
	defer cancel()
	laminatest.RequireNoError(t, recorded.AddRestoredState(ctx, transport, second, restoreTolerance))
	laminatest.RequireNoError(t, history.Check(recorded).Err())
	target.runAdminCommand("verify")
}
