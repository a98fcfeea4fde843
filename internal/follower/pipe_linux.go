package follower

import (
	"os"

	"golang.org/x/sys/unix"
)

// enlargePipe lets a pipe hold a whole write. With the default 64 KiB, its writer and reader take turns.
func enlargePipe(file *os.File) {
	if raw, err := file.SyscallConn(); err == nil {
		// It fails for any other kind of file.
		_ = raw.Control(func(descriptor uintptr) {
			_, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, lineBufferBytes)
		})
	}
}
