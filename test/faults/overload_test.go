package faults

import (
	"crypto/rand"
	"crypto/rsa"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/beacon-ledger/lamina/test/laminatest"
	"github.com/beacon-ledger/lamina/test/sdkload"
)

// httpsLoad is the Go SDK's load on an API node that has one thread and a 4,096-bit RSA certificate.
type httpsLoad struct {
	*cluster
	node       *node
	client     *sdkload.Client
	normalRate int

	senders sync.WaitGroup
	mutex   sync.Mutex
	seconds [][]sdkload.Result // in the order in which they ended
}

func startHTTPSLoad(t *testing.T, normalRate int, apiArguments ...string) *httpsLoad {
	requireFullSet(t)
	c := startCluster(t, clusterOptions{storeRoles: slices.Repeat([]string{allRoles}, 3), hasNoWorkload: true})
	key, err := rsa.GenerateKey(rand.Reader, 4096)
	laminatest.RequireNoError(t, err)
	certificateFile, keyFile := filepath.Join(c.directory, "api.crt"), filepath.Join(c.directory, "api.key")
	laminatest.WriteCertificate(t, key, certificateFile, keyFile)
	certificate, err := os.ReadFile(certificateFile)
	laminatest.RequireNoError(t, err)

	c.addAPINode()
	n := c.apiNodes[len(c.apiNodes)-1]
	n.arguments = slices.Concat(n.arguments, []string{"--tls-cert", certificateFile, "--tls-key", keyFile}, apiArguments)
	t.Setenv("GOMAXPROCS", "1")
	c.startNodes(n)
	load := &httpsLoad{cluster: c, node: n, normalRate: normalRate, client: sdkload.NewClient("https://"+n.clientAddress, certificate, "test", "test", nil)}
	laminatest.WaitUntil(t, "a table", func() error { return load.client.CreateTable(t.Context()) })
	t.Cleanup(load.senders.Wait)
	load.sendUntilNormal()
	return load
}

// sendFor returns when the last call has started, so that consecutive uses make one open loop.
func (l *httpsLoad) sendFor(rate int, duration time.Duration) {
	l.senders.Go(func() {
		results := l.client.SendCalls(l.t.Context(), rate, duration)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.seconds = append(l.seconds, results)
	})
	time.Sleep(duration)
}

// sendUntilNormal keeps up the load until all calls of one second have succeeded within a second.
func (l *httpsLoad) sendUntilNormal() {
	const timeout = 30 * time.Second
	start := time.Now()
	isNormal := func(results []sdkload.Result) bool {
		return results[0].Start.After(start) &&
			!slices.ContainsFunc(results, func(r sdkload.Result) bool { return r.Err != nil || r.End.Sub(r.Start) > time.Second })
	}
	for !slices.ContainsFunc(l.listSeconds(), isNormal) {
		if time.Since(start) > timeout {
			l.t.Fatalf("calls still fail or are slow after %v", timeout)
		}
		l.sendFor(l.normalRate, time.Second)
	}
	l.logEvent("normal after %v", time.Since(start))
}

func (l *httpsLoad) listSeconds() [][]sdkload.Result {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.seconds)
}

// countResults waits for all calls, and counts those that match.
func (l *httpsLoad) countResults(matches func(sdkload.Result) bool) int {
	l.senders.Wait()
	return len(slices.DeleteFunc(slices.Concat(l.seconds...), func(r sdkload.Result) bool { return !matches(r) }))
}

func (l *httpsLoad) checkPayments() {
	acknowledgedCount := l.countResults(func(r sdkload.Result) bool { return r.IsPayment && r.Err == nil })
	sentCount := l.countResults(func(r sdkload.Result) bool { return r.IsPayment })
	appliedCount, err := l.client.CountPayments(l.t.Context())
	laminatest.RequireNoError(l.t, err)
	if appliedCount < acknowledgedCount || appliedCount > sentCount {
		l.t.Errorf("%d payments took effect, expected %d to %d", appliedCount, acknowledgedCount, sentCount)
	}
}

func TestHTTPSClientsRecoverFromStalls(t *testing.T) {
	// These calls take a few percent of one core. A handshake for each would take more than all of it.
	load := startHTTPSLoad(t, 250)
	for _, stalled := range [][]*node{{load.node}, load.storeNodes} {
		for _, duration := range []time.Duration{200 * time.Millisecond, time.Second, 5 * time.Second} {
			load.pauseNodes(stalled...)
			load.sendFor(load.normalRate, duration)
			load.resumeNodes(stalled...)
			load.sendUntilNormal()
		}
	}
	load.checkPayments()
}

// With one slot the store's latency sets the capacity, which is then low on any machine.
func TestOverloadKeepsThePaymentsShareAndEnds(t *testing.T) {
	load := startHTTPSLoad(t, 10, "--max-in-flight-requests", "1")
	start := time.Now()
	load.sendFor(1500, 3*time.Second)
	isCounted := func(r sdkload.Result) bool { return r.Start.After(start) && r.Err == nil }
	callCount := float64(load.countResults(isCounted))
	paymentCount := float64(load.countResults(func(r sdkload.Result) bool { return isCounted(r) && r.IsPayment }))
	t.Logf("%v calls succeeded, %v of them payments", callCount, paymentCount)
	// A quarter of the calls are payments. The margin is six standard deviations.
	if callCount == 0 || paymentCount < callCount/4-2.6*math.Sqrt(callCount) {
		t.Error("expected a quarter of the successful calls to be payments")
	}
	load.sendUntilNormal()
	load.checkPayments()
}
