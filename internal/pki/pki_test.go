package pki

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createAuthority(t *testing.T) string {
	directory := t.TempDir()
	requireNoError(t, Create(directory))
	return directory
}

// testNode sends one byte to each peer that completes a handshake.
type testNode struct {
	*Identity
	address string
}

func copyFiles(t *testing.T, source, destination string, names ...string) {
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(source, name))
		requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(destination, name), content, 0o600)))
	}
}

func startNode(t *testing.T, authority string) testNode {
	directory := t.TempDir()
	copyFiles(t, authority, directory, trustFile, nodeFile)
	identity, err := Load(directory)
	requireNoError(t, err)
	listener, err := identity.Listen("127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _ = connection.Write([]byte{1}) // fails for a refused peer
			connection.Close()
		}
	}()
	return testNode{identity, listener.Addr().String()}
}

func connectNodes(t *testing.T, client, server testNode) error {
	connection, err := client.Dial(t.Context(), server.address)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = io.ReadFull(connection, make([]byte, 1))
	return err
}

func requireRefusal(t *testing.T, a, b testNode) {
	t.Helper()
	for _, err := range []error{connectNodes(t, a, b), connectNodes(t, b, a)} {
		if err == nil || !strings.Contains(err.Error(), "tls:") {
			t.Errorf("the connection returned %v, expected a TLS error", err)
		}
	}
}

func appendTrust(t *testing.T, node testNode, authority string) {
	own, ownErr := os.ReadFile(filepath.Join(node.directory, trustFile))
	other, otherErr := os.ReadFile(filepath.Join(authority, trustFile))
	requireNoError(t, errors.Join(ownErr, otherErr, os.WriteFile(filepath.Join(node.directory, trustFile), append(own, other...), 0o600)))
}

func TestCertificateOfAnotherClusterIsRefused(t *testing.T) {
	authority, otherAuthority := createAuthority(t), createAuthority(t)
	node, otherNode := startNode(t, authority), startNode(t, otherAuthority)
	requireRefusal(t, node, otherNode)
	appendTrust(t, otherNode, authority)
	requireRefusal(t, node, otherNode)
	// With both authorities trusted, only the cluster id separates the clusters.
	appendTrust(t, node, otherAuthority)
	requireRefusal(t, node, otherNode)
	requireNoError(t, connectNodes(t, startNode(t, authority), node))
}

func TestNodesConnectAtEveryStepOfAuthorityRotation(t *testing.T) {
	authority := createAuthority(t)
	first, second, outdated := startNode(t, authority), startNode(t, authority), startNode(t, authority)
	distributeFile := func(name string) {
		for _, node := range []testNode{first, second} {
			copyFiles(t, authority, node.directory, name)
			requireNoError(t, errors.Join(connectNodes(t, first, second), connectNodes(t, second, first)))
		}
	}
	requireNoError(t, RotateAuthority(authority))
	if err := RetireAuthorities(authority); err == nil {
		t.Error("RetireAuthorities removed the authority of the current node certificate")
	}
	distributeFile(trustFile)
	requireNoError(t, Renew(authority))
	distributeFile(nodeFile)
	requireNoError(t, RetireAuthorities(authority))
	distributeFile(trustFile)

	appendTrust(t, outdated, authority)
	requireRefusal(t, first, outdated)
	if actual := startNode(t, authority).ClusterID; actual != first.ClusterID {
		t.Errorf("the cluster id is %s after the rotation, expected %s", actual, first.ClusterID)
	}
}

func TestCreateOverwritesNoKey(t *testing.T) {
	for _, removedFile := range []string{nodeFile, authorityFile} {
		directory := createAuthority(t)
		requireNoError(t, os.Remove(filepath.Join(directory, removedFile)))
		if err := Create(directory); !errors.Is(err, os.ErrExist) {
			t.Errorf("Create without %s returned %v, expected os.ErrExist", removedFile, err)
		}
	}
}

func TestCertificateExpiresAtExportedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, registry := t.TempDir(), prometheus.NewRegistry()
		identity, err := CreateOrRenew(directory)
		requireNoError(t, err)
		identity.RegisterMetrics(registry)
		families, err := registry.Gather()
		requireNoError(t, err)
		time.Sleep(time.Until(time.Unix(int64(families[0].GetMetric()[0].GetGauge().GetValue()), 0)))
		_, err = Load(directory)
		requireNoError(t, err)
		time.Sleep(time.Second)
		if _, err := Load(directory); err == nil || !strings.Contains(err.Error(), "lamina certs renew") {
			t.Errorf("Load of an expired certificate returned %v", err)
		}
		_, err = CreateOrRenew(directory)
		requireNoError(t, err)
	})
}
