package compatibility

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/beacon-ledger/lamina/internal/durable"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// Every node loses power during its first start on a release's directory: in each of
// the first syncs, then at growing intervals until after the first flush.
func TestPowerLossDuringFirstStartLosesNothing(t *testing.T) {
	runForEachRelease(t, "cluster", func(t *testing.T, directory string, recorded transcript) {
		const syncLatency = time.Millisecond
		disks, random := extractCluster(t, directory), rand.New(rand.NewPCG(1, 1))
		for _, disk := range disks {
			disk.SetSyncLatency(syncLatency)
		}
		var survivors [][]*storetest.Disk
		var sampling sync.WaitGroup
		sampling.Go(func() {
			time.Sleep(syncLatency / 2)
			for delay := syncLatency; delay < wire.FlushInterval; time.Sleep(delay) {
				var clones []*storetest.Disk
				for _, disk := range disks {
					clones = append(clones, disk.CloneAfterPowerLoss(random))
				}
				survivors = append(survivors, clones)
				if len(survivors) > 10 {
					delay *= 2
				}
			}
		})
		stopCluster := startCluster(t, disks, simnet.New(1))
		sampling.Wait()
		stopCluster()

		for index, survivor := range survivors {
			network := simnet.New(1)
			stopCluster := startCluster(t, survivor, network)
			connection := store.Connect(network.NewHost("api").Dial, storeAddresses, "")
			waitUntilReadable(t, connection)
			checkReads(newServiceClient(t, connection), recorded)
			connection.Close()
			stopCluster()
			if t.Failed() {
				t.Fatalf("the data differs after power loss %d", index)
			}
		}
	})
}

func readDiskFile(t *testing.T, disk vfs.FS, name string) []byte {
	file, err := disk.Open(name)
	laminatest.RequireNoError(t, err)
	content, err := io.ReadAll(file)
	laminatest.RequireNoError(t, errors.Join(err, file.Close()))
	return content
}

// digestFiles returns the checksum of each file under directory, by path.
func digestFiles(t *testing.T, disk vfs.FS, directory string) map[string]string {
	digests := map[string]string{}
	for pending := []string{directory}; len(pending) > 0; pending = pending[1:] {
		info, err := disk.Stat(pending[0])
		laminatest.RequireNoError(t, err)
		if !info.IsDir() {
			digests[pending[0]] = fmt.Sprintf("%x", sha256.Sum256(readDiskFile(t, disk, pending[0])))
			continue
		}
		names, err := disk.List(pending[0])
		laminatest.RequireNoError(t, err)
		digests[pending[0]] = "directory"
		for _, name := range names {
			pending = append(pending, path.Join(pending[0], name))
		}
	}
	return digests
}

func TestNodeRefusesNewerDirectoryAndChangesNothing(t *testing.T) {
	runForEachRelease(t, "cluster", func(t *testing.T, directory string, _ transcript) {
		disk := extractCluster(t, directory)[0]
		clusterID := readIdentity(t, disk).ClusterID
		// A later release may have dropped a subdirectory.
		laminatest.RequireNoError(t, disk.RemoveAll(dataDirectory+"/log"))
		identity := fmt.Appendf(nil, `{"format_version":99,"cluster_id":%q,"name":"store-0"}`, clusterID)
		laminatest.RequireNoError(t, durable.WriteFile(disk, dataDirectory+"/node.json", identity))
		before := digestFiles(t, disk, dataDirectory)
		if _, err := openNode(disk, simnet.New(1), clusterID, 0); err == nil || !strings.Contains(err.Error(), "format version 99") {
			t.Fatalf("opening a directory of version 99 returned %v", err)
		}
		laminatest.RequireEqual(t, "files", digestFiles(t, disk, dataDirectory), before)
	})
}

// A misread expiry only makes a log node trim too early, which no read shows at once.
func TestBatchesOfEarlierReleasesKeepTheirExpiry(t *testing.T) {
	const segmentHeaderSize, saltSize, lengthSize = 20, 8, 4
	runForEachRelease(t, "cluster", func(t *testing.T, directory string, _ transcript) {
		disk := extractCluster(t, directory)[0]
		names, err := disk.List(dataDirectory + "/log")
		laminatest.RequireNoError(t, err)
		record := readDiskFile(t, disk, dataDirectory+"/log/"+names[0])[segmentHeaderSize+saltSize:]
		batch, err := wire.DecodeBatch(record[lengthSize:][:binary.LittleEndian.Uint32(record)])
		laminatest.RequireNoError(t, err)
		if batch.Expiry <= batch.MinVersion || len(batch.Mutations) == 0 {
			t.Errorf("the first batch has %d bytes of mutations for the versions from %d to %d", len(batch.Mutations), batch.MinVersion, batch.Expiry)
		}
	})
}
