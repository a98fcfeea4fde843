package compatibility

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/beacon-ledger/lamina/internal/platform/durable"
	"github.com/beacon-ledger/lamina/internal/rpc/simnet"
	"github.com/beacon-ledger/lamina/internal/store"
	"github.com/beacon-ledger/lamina/internal/store/storetest"
	"github.com/beacon-ledger/lamina/internal/store/wire"
	"github.com/beacon-ledger/lamina/test/laminatest"
)

// Every node loses power during its first start on a release's directory: in each of
// the first syncs, then at growing intervals until after the first flush.
func TestPowerLossDuringFirstStartLosesNothing(t *testing.T) {
	runForEachRelease(t, releases, "cluster", func(t *testing.T, directory string, recorded transcript) {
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
			connection := store.Connect(network.NewHost("api").Dial, storeAddresses, wire.Location{})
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

// editFirstFile rewrites the first file in a role's directory.
func editFirstFile(t *testing.T, disk vfs.FS, role wire.Role, edit func(content []byte)) {
	names, err := disk.List(storetest.GetRoleDirectory(role))
	laminatest.RequireNoError(t, err)
	name := path.Join(storetest.GetRoleDirectory(role), slices.Min(names))
	content := readDiskFile(t, disk, name)
	edit(content)
	laminatest.RequireNoError(t, durable.WriteFile(disk, name, content))
}

// newerFormats give one part of a data directory the version 99, with valid checksums.
var newerFormats = map[string]func(t *testing.T, disk vfs.FS){
	"directory": func(t *testing.T, disk vfs.FS) {
		identity := fmt.Appendf(nil, `{"format_version":99,"cluster_id":%q,"name":"store-0"}`, readIdentity(t, disk).ClusterID)
		laminatest.RequireNoError(t, durable.WriteFile(disk, dataDirectory+"/node.json", identity))
		// A later release may have dropped a subdirectory.
		laminatest.RequireNoError(t, disk.RemoveAll(storetest.GetRoleDirectory(wire.RoleLog)))
	},
	"commit log": func(t *testing.T, disk vfs.FS) {
		editFirstFile(t, disk, wire.RoleLog, func(segment []byte) {
			segment[4] = 99
			binary.LittleEndian.PutUint32(segment[16:], crc32.ChecksumIEEE(segment[:16]))
		})
	},
	"sequencer log": func(t *testing.T, disk vfs.FS) {
		editFirstFile(t, disk, wire.RoleSequencer, func(segment []byte) {
			segment[16] = 99
			frameEnd := 33 + binary.LittleEndian.Uint32(segment[12:])
			binary.LittleEndian.PutUint64(segment[4:], xxh3.Hash(segment[12:frameEnd]))
		})
	},
	"storage": func(t *testing.T, disk vfs.FS) {
		laminatest.RequireNoError(t, durable.WriteFile(disk, storetest.GetRoleDirectory(wire.RoleStorage)+"/marker.format-version.000099.099", nil))
	},
}

func TestNodeRefusesNewerFormatsAndChangesNothing(t *testing.T) {
	runForEachRelease(t, releases, "cluster", func(t *testing.T, directory string, _ transcript) {
		for name, raiseVersion := range newerFormats {
			disk := extractCluster(t, directory)[0]
			clusterID := readIdentity(t, disk).ClusterID
			raiseVersion(t, disk)
			before := digestFiles(t, disk, dataDirectory)
			node, err := openNode(disk, simnet.New(1), clusterID, noRegions, 0)
			if err == nil {
				err = node.Close()
			}
			if err == nil || !strings.Contains(err.Error(), "99") || !strings.Contains(err.Error(), "run a newer release") {
				t.Errorf("opening a %s of version 99 returned %v", name, err)
			}
			if after := digestFiles(t, disk, dataDirectory); !maps.Equal(after, before) {
				t.Errorf("refusing a %s of version 99 changed the files from %v to %v", name, before, after)
			}
		}
	})
}

// A misread expiry only makes a log node trim too early, which no read shows at once.
func TestBatchesOfEarlierReleasesKeepTheirExpiry(t *testing.T) {
	const segmentHeaderSize, saltSize, lengthSize = 20, 8, 4
	runForEachRelease(t, releases, "cluster", func(t *testing.T, directory string, _ transcript) {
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
