package store

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// CheckDirectoryOwner returns an error if this process would create files of root in the data directory
// of another user's node, which could not open them. Any other user has only the access that it was granted.
func CheckDirectoryOwner(directory string) error {
	// The node creates lockFile and nothing replaces it. The directory itself may be a volume of root.
	return CheckOwner(directory, filepath.Join(directory, lockFile))
}

// CheckOwner is CheckDirectoryOwner for any directory, whose user is the owner of referencePath.
func CheckOwner(directory, referencePath string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	referenceInfo, err := os.Stat(referencePath)
	if err != nil || getUserID(referenceInfo) == 0 {
		return nil //nolint:nilerr // A new directory has no owner, and the caller reports an unreadable one.
	}
	// Some file systems, such as NFS with root_squash, give root's files to another user.
	newFile, err := os.CreateTemp(directory, "owner-check-")
	if err != nil {
		return err
	}
	newInfo, err := newFile.Stat()
	if err := errors.Join(err, newFile.Close(), os.Remove(newFile.Name())); err != nil || getUserID(newInfo) == getUserID(referenceInfo) {
		return err
	}
	ownerID := strconv.Itoa(getUserID(referenceInfo))
	ownerName := "uid " + ownerID
	if owner, err := user.LookupId(ownerID); err == nil {
		ownerName = owner.Username + " (" + ownerName + ")"
	}
	return fmt.Errorf("the files in %s belong to %s, but this command runs as root, and would create files that the node cannot open; "+
		"run it as that user, or give the files to root if the node runs as root", directory, ownerName)
}

func getUserID(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
