package storetest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// That covers the loss, the tearing and the reordering of unfinished writes.
func TestPowerLossKeepsAnySubsetOfTheUnsyncedSectors(t *testing.T) {
	const sectorCount = 4
	disk, random := NewDisk(), rand.New(rand.NewPCG(5, 6))
	written, _ := disk.Create("/log", vfs.WriteCategoryUnspecified)
	directory, _ := disk.OpenDir("/")
	_, err := written.Write(bytes.Repeat([]byte("o"), sectorCount*sectorBytes))
	err = errors.Join(err, written.Sync(), directory.Sync())
	for _, offset := range []int64{0, 2 * sectorBytes} {
		_, writeError := written.WriteAt(bytes.Repeat([]byte("n"), 2*sectorBytes), offset)
		err = errors.Join(err, writeError)
	}
	if err != nil {
		t.Fatal(err)
	}
	outcomes := map[string]bool{}
	for range 2000 {
		outcomes[string(disk.CloneAfterPowerLoss(random).findInode("/log").data)] = true
	}
	if len(outcomes) != 1<<sectorCount {
		t.Errorf("%d distinct contents, expected %d", len(outcomes), 1<<sectorCount)
	}
}
