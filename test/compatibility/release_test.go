package compatibility

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/kv"
	"github.com/beacon-ledger/lamina/internal/kv/kvtest"
	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// releases have a directory under testdata.
var releases = []string{"0.1.0", "0.2.0", "0.3.0", "b3752cb"}

// upgradeDuration is the time between a recording and the start of this build.
const upgradeDuration = time.Minute

// runForEachRelease runs test on a fake clock, at upgradeDuration after the recording of dataSet.
func runForEachRelease(t *testing.T, releases []string, dataSet string, test func(t *testing.T, directory string, recorded transcript)) {
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			directory := filepath.Join("testdata", release)
			recorded := readTranscript(t, filepath.Join(directory, dataSet+".json"))
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(recorded.WallTime) + upgradeDuration)
				test(t, directory, recorded)
			})
		})
	}
}

func readTranscript(t *testing.T, path string) (recorded transcript) {
	laminatest.RequireNoError(t, json.Unmarshal([]byte(laminatest.ReadFile(t, path)), &recorded))
	return recorded
}

func readCompressedFile(t *testing.T, path string) []byte {
	compressed, err := os.ReadFile(path)
	laminatest.RequireNoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	laminatest.RequireNoError(t, err)
	content, err := io.ReadAll(reader)
	laminatest.RequireNoError(t, err)
	return content
}

func loadRows(t *testing.T, path string, recorded transcript) kv.Store {
	var rows []kv.Row
	for line := range strings.Lines(string(readCompressedFile(t, path))) {
		keyText, valueText, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		key, keyErr := hex.DecodeString(keyText)
		value, valueErr := hex.DecodeString(valueText)
		laminatest.RequireNoError(t, errors.Join(keyErr, valueErr))
		rows = append(rows, kv.Row{Key: key, Value: value})
	}
	return kvtest.LoadModel(rows, kv.Version(recorded.Version), recorded.StoreTime+upgradeDuration)
}

func TestOpensRowsOfEarlierReleases(t *testing.T) {
	runForEachRelease(t, releases, "rows", func(t *testing.T, directory string, recorded transcript) {
		checkDataSet(t, loadRows(t, filepath.Join(directory, "rows.txt.gz"), recorded), recorded)
	})
}

func TestOpensKilledClusterOfEarlierReleases(t *testing.T) {
	runForEachRelease(t, releases, "cluster", func(t *testing.T, directory string, recorded transcript) {
		disks, network := extractCluster(t, directory), simnet.New(1)
		stopCluster := startCluster(t, disks, network)
		connection := store.Connect(network.NewHost("api").Dial, storeAddresses, wire.Location{})
		defer connection.Close()
		waitUntilReadable(t, connection)
		checkReads(newServiceClient(t, connection), recorded)
		laminatest.RequireEqual(t, "directory version, which stops earlier releases", readIdentity(t, disks[0]).FormatVersion > 2, true)
		directoryID := readIdentity(t, disks[0]).DirectoryID
		laminatest.RequireEqual(t, "the directory has an id", directoryID != 0, true)

		// Whatever the first start migrated must open too.
		stopCluster()
		stopCluster = startCluster(t, disks, network)
		defer stopCluster()
		waitUntilReadable(t, connection)
		checkDataSet(t, connection, recorded)
		laminatest.RequireEqual(t, "directory id after a restart", readIdentity(t, disks[0]).DirectoryID, directoryID)
	})
}

// dataDirectory is where a simulated disk expects a node's files.
var dataDirectory = path.Dir(storetest.GetRoleDirectory(wire.RoleLog))

// extractCluster returns the disk of each recorded node.
func extractCluster(t *testing.T, directory string) []*storetest.Disk {
	return extractDisks(t, filepath.Join(directory, "cluster.tar.gz"))
}

func extractDisks(t *testing.T, archivePath string) (disks []*storetest.Disk) {
	disksByName := map[string]*storetest.Disk{}
	for index := range storeAddresses {
		disks = append(disks, storetest.NewDisk())
		disks[index].SetFreeBytes(storetest.DefaultFreeBytes)
		disksByName[getStoreName(index)] = disks[index]
	}
	archive := tar.NewReader(bytes.NewReader(readCompressedFile(t, archivePath)))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return disks
		}
		laminatest.RequireNoError(t, err)
		nodeName, relativePath, _ := strings.Cut(path.Clean(header.Name), "/")
		disk, name := disksByName[nodeName], path.Join(dataDirectory, relativePath)
		if disk == nil {
			continue // the archive's root
		}
		if header.Typeflag == tar.TypeDir {
			laminatest.RequireNoError(t, durable.MakeDirectory(disk, name))
			continue
		}
		if header.Typeflag == tar.TypeLink {
			_, targetPath, _ := strings.Cut(path.Clean(header.Linkname), "/")
			laminatest.RequireNoError(t, durable.WriteFile(disk, name, readDiskFile(t, disk, path.Join(dataDirectory, targetPath))))
			continue
		}
		content, err := io.ReadAll(archive)
		laminatest.RequireNoError(t, errors.Join(err, durable.WriteFile(disk, name, content)))
	}
}

func readIdentity(t *testing.T, disk vfs.FS) store.Identity {
	identity, err := store.ReadIdentity(disk, dataDirectory)
	laminatest.RequireNoError(t, err)
	return identity
}

func openNode(disk vfs.FS, network *simnet.Network, clusterID string, regions nodeRegions, index int) (*store.Node, error) {
	name, address := getStoreName(index), storeAddresses[index]
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("LAMINA_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", name)
	}
	host := network.NewHost(name)
	return store.Open(store.Config{
		Self: wire.Node{
			Name: name, Region: regions[index], Zone: storetest.GetZone(index), Address: address,
			Roles: []wire.Role{wire.RoleSequencer, wire.RoleLog, wire.RoleStorage},
		},
		ClusterID: clusterID, Seeds: storeAddresses, Listener: host.Listen(address), Dial: host.Dial,
		FS: disk, Directory: dataDirectory, CacheBytes: 4 << 20, WallClock: time.Now, Logger: logger,
	})
}

func startCluster(t *testing.T, disks []*storetest.Disk, network *simnet.Network) (stop func()) {
	return startClusterInRegions(t, disks, network, noRegions)
}

func startClusterInRegions(t *testing.T, disks []*storetest.Disk, network *simnet.Network, regions nodeRegions) (stop func()) {
	var nodes []*store.Node
	stop = func() {
		for _, node := range nodes {
			if err := node.Close(); err != nil {
				t.Errorf("closing a store node: %v", err)
			}
		}
		nodes = nil
	}
	t.Cleanup(stop)
	for index, disk := range disks {
		node, err := openNode(disk, network, readIdentity(t, disk).ClusterID, regions, index)
		laminatest.RequireNoError(t, err)
		nodes = append(nodes, node)
	}
	return stop
}

func waitUntilReadable(t *testing.T, backend kv.Store) {
	api := newServiceClient(t, backend)
	laminatest.WaitUntil(t, "the cluster serves", func() error {
		if result := api.sendCall(newCall("Scan", `{"TableName":"accounts"}`)); result.Response["Items"] == nil {
			return fmt.Errorf("status %d, response %v", result.Status, result.Response)
		}
		return nil
	})
}
