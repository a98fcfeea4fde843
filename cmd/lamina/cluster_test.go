package main

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/beacon-ledger/lamina/test/laminatest"
)

func TestStoreNodeRefusesCertificateOfAnotherCluster(t *testing.T) {
	t.Parallel()
	own, other := "--certs-dir="+t.TempDir(), "--certs-dir="+t.TempDir()
	runCommand(t, 0, "certs", "create", own)
	runCommand(t, 0, "certs", "create", other)
	address := "127.0.0.1:" + strconv.Itoa(laminatest.ReservePorts(t))
	server := startServer(t, "store", own, "--listen", address, "--join", address, "--zone=a", "--data-dir", t.TempDir(), "--cache-size=64MiB", "--admin-listen=127.0.0.1:0")
	laminatest.WaitForLog(t, server.logPath, "(status page)")
	requireContains(t, runCommand(t, 1, "init", other, "--join", address, "--timeout=2s"), "failed to verify certificate")
	requireContains(t, runCommand(t, 0, "init", own, "--join", address), "Created a cluster")
	requireContains(t, runCommand(t, 1, "status", other, "--join", address, "--timeout=2s"), "failed to verify certificate")
}

func TestClusterGrowsDrainsAndRecovers(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	target, basePort := "--data-dir="+directory, strconv.Itoa(laminatest.ReservePorts(t))
	startCluster := func(arguments ...string) (server serverProcess, endpoint string) {
		apiLogPath := filepath.Join(directory, "api-0.log")
		laminatest.RequireNoError(t, os.RemoveAll(apiLogPath))
		server = startServer(t, append([]string{"cluster", target, "--base-port", basePort, "--store-arg=--cache-size=64MiB", "--api-arg=--request-timeout=30s"}, arguments...)...)
		laminatest.WaitForLog(t, server.logPath, "(cluster is running)")
		return server, laminatest.WaitForEndpoint(t, apiLogPath)
	}
	server, endpoint := startCluster("--api-nodes=1", "--store-nodes=3")
	createAccount(t, endpoint)
	requireContains(t, runCommand(t, 0, "status", target, "--wait=1m"), "HEALTHY. Further failures tolerated: 1 store node", "up, leader", "zone-c")
	requireContains(t, runCommand(t, 1, "drain", "store-0", target), "add a node first")
	requireContains(t, runCommand(t, 1, "discard-ranges", "store-0", "store-1", "store-2", "--yes", target), "no lost range")
	requireContains(t, runCommand(t, 1, "accept-outdated", "store-9", "--yes", target), "no store node is named")
	requireContains(t, runCommand(t, 1, "drain", "store-9", target), `no store node is named "store-9"`)
	requireContains(t, runCommand(t, 1, "verify", target+"/store-0"), "holds only node")
	requireContains(t, runCommand(t, 1, "recover", target+"/store-0", "--accept-data-loss"), "another process")
	requireContains(t, runCommand(t, 1, "cluster", "--data-dir", t.TempDir(), "--base-port", basePort), "another --base-port")
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))

	server, _ = startCluster("--api-nodes=2", "--store-nodes=4")
	laminatest.WaitForLog(t, filepath.Join(directory, "store-3.log"), "(joined the cluster)")
	// The other nodes may still be starting, and the drain needs their logs.
	requireContains(t, runCommand(t, 0, "drain", "store-3", target, "--timeout=1m"), "store-3 has left the cluster")
	requireContains(t, runCommand(t, 0, "verify", target), "accounts: 1 items", "Replicas: 0 mismatches")
	laminatest.RequireNoError(t, server.stopWithSignal(syscall.SIGTERM))
	requireContains(t, runCommand(t, 1, "cluster", target, "--base-port", basePort, "--store-nodes=3"), "pass --store-nodes 4")

	for _, name := range []string{"store-1", "store-2", "store-3"} {
		laminatest.RequireNoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	requireContains(t, runCommand(t, 0, "recover", target+"/store-0", "--dry-run"), "Last version:", "not recovered")
	// The only replica may have applied a record that its own voter had not synced.
	requireContains(t, runCommand(t, 0, "recover", target+"/store-0", "--accept-data-loss", "--accept-diverged-storage"), "only voter")
	_, endpoint = startCluster("--api-nodes=1", "--store-nodes=3")
	requireBalance(t, endpoint)
	requireContains(t, runCommand(t, 0, "lookup", "credit", target), "COMMITTED")
}
