//go:build !linux

package follower

import "os"

func enlargePipe(*os.File) {}
