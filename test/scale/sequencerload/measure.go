package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/pki"
	"github.com/beacon-ledger/lamina/internal/store/wire"
)

func fetchURL(voter int, path string) ([]byte, error) {
	response, err := http.Get("http://" + getAdminAddress(voter) + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", path, body)
	}
	return body, err
}

// fetchStatistics returns those of the leader and of one follower.
func fetchStatistics() (leader, follower voterStatistics, err error) {
	for voter, statistics := range []*voterStatistics{&leader, &follower} {
		body, fetchError := fetchURL(voter, "/statistics")
		err = errors.Join(err, fetchError, json.Unmarshal(body, statistics))
	}
	return leader, follower, err
}

// startVoters returns once voter 0 has created the group. The caller calls stop, also after an error.
func startVoters() (stop func(), err error) {
	var commands []*exec.Cmd
	stop = func() {
		for _, command := range commands {
			_ = command.Process.Kill()
			_ = command.Wait()
		}
	}
	for index, cpus := range [voterCount]string{*leaderCPUs, *followerCPUs, *followerCPUs} {
		arguments := slices.Concat([]string{"-c", cpus, os.Args[0], fmt.Sprint("-voter=", index)}, os.Args[1:])
		command := exec.Command("taskset", arguments...)
		command.Stderr = os.Stderr
		_, err := command.StdinPipe() // The voter exits when this process does.
		if err := errors.Join(err, command.Start()); err != nil {
			return stop, err
		}
		commands = append(commands, command)
	}
	const attemptCount, attemptInterval = 50, 200 * time.Millisecond
	for range attemptCount {
		time.Sleep(attemptInterval)
		_, err = fetchURL(0, "/bootstrap")
		if err == nil {
			break
		}
	}
	return stop, err
}

// waitForDuration also writes the leader's profile if -profile is set.
func waitForDuration() error {
	if *profilePath == "" {
		time.Sleep(*duration)
		return nil
	}
	profile, err := fetchURL(0, fmt.Sprint("/debug/pprof/profile?seconds=", duration.Seconds()))
	return errors.Join(err, os.WriteFile(*profilePath, profile, 0o600))
}

// formatLatency returns the median and the 99th percentile in milliseconds.
func formatLatency(samples []time.Duration) string {
	if len(samples) == 0 {
		return ""
	}
	slices.Sort(samples)
	return fmt.Sprintf("%.1f/%.1f", samples[len(samples)/2].Seconds()*1e3, samples[len(samples)*99/100].Seconds()*1e3)
}

func runMeasurement() error {
	if *directory == "" || *leaderCPUs == "" || *followerCPUs == "" {
		return errors.New("-directory, -leader-cpus and -follower-cpus are required")
	}
	if err := os.Mkdir(*directory, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(*directory)
	debug.SetGCPercent(800)
	identity, err := pki.CreateOrRenew(filepath.Join(*directory, "certs"))
	if err != nil {
		return err
	}
	stopVoters, err := startVoters()
	defer stopVoters()
	if err != nil {
		return err
	}
	m, layout := new(measurement), buildLayout()
	subscribers, err := startStoreNodes(identity, layout)
	if err != nil {
		return err
	}
	if err := startClients(identity, layout, m); err != nil {
		return err
	}
	time.Sleep(*warmUpDuration)
	return measureAndReport(m, subscribers)
}

// getMaxLag returns how far the last of subscribers is behind version, in milliseconds.
func getMaxLag(subscribers []*subscriber, version kv.Version) (lag float64) {
	for _, s := range subscribers {
		lag = max(lag, float64(version-min(version, s.getVersion()))/float64(wire.VersionsIn(time.Millisecond)))
	}
	return lag
}

func measureAndReport(m *measurement, subscribers []*subscriber) error {
	firstLeader, firstFollower, firstError := fetchStatistics()
	warmUp, startTime, startCPUSeconds := m.takeTotals(), time.Now(), readCPUSeconds()
	waitError := waitForDuration()
	t, seconds, cpuSeconds := m.takeTotals(), time.Since(startTime).Seconds(), readCPUSeconds()-startCPUSeconds
	orderLag := getMaxLag(subscribers, t.newestVersion)
	leader, follower, lastError := fetchStatistics()
	if err := errors.Join(firstError, waitError, lastError); err != nil {
		return err
	}
	if count := warmUp.wrongVerdictCount + t.wrongVerdictCount; count > 0 {
		return fmt.Errorf("%d duplicate transactions committed", count)
	}
	getRate := func(amount float64) float64 { return math.Round(amount/seconds*100) / 100 }
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"kept_leader":           leader.IsLeader && leader.Term == firstLeader.Term,
		"failed_calls":          t.failureCount,
		"transactions_per_s":    int(float64(t.transactionCount) / seconds),
		"aborted":               t.transactionCount - t.commitCount,
		"validations_per_s":     int(float64(t.validationCount) / seconds),
		"submit_ms":             formatLatency(t.submitLatencies),
		"version_ms":            formatLatency(t.versionLatencies),
		"max_order_lag_ms":      orderLag,
		"leader_cores":          getRate(leader.CPUSeconds - firstLeader.CPUSeconds),
		"leader_loop_busy":      getRate(leader.BusySeconds - firstLeader.BusySeconds),
		"connection_loops_busy": getRate(leader.ConnectionBusySeconds - firstLeader.ConnectionBusySeconds),
		"worker_loop_busy":      getRate(leader.WorkerBusySeconds - firstLeader.WorkerBusySeconds),
		"leader_heap_mib":       leader.LiveHeapBytes >> 20,
		"follower_cores":        getRate(follower.CPUSeconds - firstFollower.CPUSeconds),
		"client_cores":          getRate(cpuSeconds),
	})
}
