package storetest

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// FlipBit inverts one random synced bit of a random file under directory.
// It returns the file's path, or "" if all files are empty.
func (d *Disk) FlipBit(directory string, random *rand.Rand) (name string, offset int) {
	return d.damageFile(directory, random, func(file *inode, offset int) {
		mask := byte(1) << random.IntN(8)
		file.data[offset] ^= mask
		file.syncedData[offset] ^= mask
	})
}

// BreakSector is FlipBit for a sector whose reads return EIO, also after a power loss, until it is written.
func (d *Disk) BreakSector(directory string, random *rand.Rand) (name string, offset int) {
	return d.damageFile(directory, random, func(file *inode, offset int) {
		file.badSectors = append(file.badSectors, offset/sectorBytes)
	})
}

// HasBadSector reports whether a file under directory has a result of BreakSector.
func (d *Disk) HasBadSector(directory string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	parent := d.findInode(directory)
	return parent != nil && slices.ContainsFunc(parent.listFiles(), func(file *inode) bool { return len(file.badSectors) > 0 })
}

func (d *Disk) damageFile(directory string, random *rand.Rand, damage func(file *inode, offset int)) (name string, offset int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	names := d.listWrittenFiles(directory)
	if len(names) == 0 {
		return "", 0
	}
	name = names[random.IntN(len(names))]
	file := d.findInode(name)
	size := len(file.syncedData)
	for size > 1 && file.syncedData[size-1] == 0 { // preallocated space
		size--
	}
	offset = random.IntN(size)
	damage(file, offset)
	return name, offset
}

// listWrittenFiles returns the sorted paths of the files at or under name that have synced bytes.
func (d *Disk) listWrittenFiles(name string) (names []string) {
	found := d.findInode(name)
	if found == nil {
		return nil
	}
	if len(found.syncedData) > 0 {
		return []string{name}
	}
	for _, base := range slices.Sorted(maps.Keys(found.entries)) {
		names = append(names, d.listWrittenFiles(path.Join(name, base))...)
	}
	return names
}

// matchSectors returns a predicate for the sectors that hold one of the size bytes at offset.
func matchSectors(offset int64, size int) func(sector int) bool {
	return func(sector int) bool {
		return size > 0 && int(offset)/sectorBytes <= sector && sector <= (int(offset)+size-1)/sectorBytes
	}
}
