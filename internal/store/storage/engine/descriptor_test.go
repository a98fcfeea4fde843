package engine

import (
	"strings"
	"syscall"
	"testing"
)

func TestLowDescriptorLimitIsRefusedByName(t *testing.T) {
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 160, Max: original.Max}))
	err := CheckDescriptorLimit()
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	if err == nil || !strings.Contains(err.Error(), "(RLIMIT_NOFILE) is 160, expected at least 1024") {
		t.Errorf("error %v, expected one that names the limit", err)
	}
}
