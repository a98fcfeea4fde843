package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// CheckRunning returns an error unless another process runs the cluster in directory, or one of its nodes.
// A copy of the directory has the same addresses and certificates, so those cannot tell.
func CheckRunning(directory string, nodes []Node) error {
	if isLocked(directory) || slices.ContainsFunc(nodes, func(node Node) bool { return isLocked(filepath.Join(directory, node.Name)) }) {
		return nil
	}
	return fmt.Errorf("no node is running in %s; start them with `lamina cluster --data-dir %[1]s`", directory)
}

// isLocked reports whether another process holds store.LockDirectory. It takes no lock, which would fail a starting node.
func isLocked(directory string) bool {
	file, err := os.Open(filepath.Join(directory, "LOCK"))
	if err != nil {
		return false
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_RDLCK}
	return syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK
}
