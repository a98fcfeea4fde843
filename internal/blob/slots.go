package blob

import (
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// maxBlockedCallCount bounds the threads that a hung mount can hold.
const maxBlockedCallCount = 256

// mountPathEscaper writes a path as the kernel's mount table does.
var mountPathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// callLimiter bounds the file system calls in progress on the volume of a directory.
// The calls on a volume that has been replaced may never return, so they do not count.
type callLimiter struct {
	// listMounts touches no volume.
	listMounts func() ([]*procfs.MountInfo, error)

	mutex sync.Mutex
	// path is the directory's, without the symbolic links that were last seen in it.
	path string
	// slots has an element for each call in progress.
	slots chan struct{}
	// mountIDs are those of path and its parents when slots was created.
	mountIDs []int
}

func newCallLimiter(path string, listMounts func() ([]*procfs.MountInfo, error)) *callLimiter {
	l := &callLimiter{listMounts: listMounts, path: path, slots: make(chan struct{}, maxBlockedCallCount)}
	l.renewSlots()
	return l
}

func (l *callLimiter) setPath(path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.path = path
}

// getSlots returns the channel to which a call sends before it starts, and from which it receives when it ends.
func (l *callLimiter) getSlots() chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.slots) == cap(l.slots) {
		l.renewSlots()
	}
	return l.slots
}

// renewSlots replaces l.slots if the mounts of l.path have changed. A mount keeps its id while any call on it is blocked.
func (l *callLimiter) renewSlots() {
	mounts, err := l.listMounts()
	var mountIDs []int
	for _, mount := range mounts {
		if strings.HasPrefix(mountPathEscaper.Replace(l.path)+"/", strings.TrimSuffix(mount.MountPoint, "/")+"/") {
			mountIDs = append(mountIDs, mount.MountID)
		}
	}
	if err == nil && !slices.Equal(mountIDs, l.mountIDs) {
		l.slots, l.mountIDs = make(chan struct{}, maxBlockedCallCount), mountIDs
	}
}
