package engine

import (
	"strings"
	"syscall"
	"testing"
)

// checkWithSoftLimit returns the result of CheckDescriptorLimit while the soft limit is softLimit.
func checkWithSoftLimit(t *testing.T, softLimit uint64) error {
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: softLimit, Max: original.Max}))
	err := CheckDescriptorLimit()
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	return err
}

func TestLowDescriptorLimitIsRefusedByName(t *testing.T) {
	err := checkWithSoftLimit(t, 160)
	if err == nil || !strings.Contains(err.Error(), "(RLIMIT_NOFILE) is 160, expected at least 1024") {
		t.Errorf("error %v, expected one that names the limit", err)
	}
}

// Go's runtime raises the soft limit of such a process to 1023.
func TestHardDescriptorLimitOf1024IsAccepted(t *testing.T) {
	requireNoError(t, checkWithSoftLimit(t, 1023))
}
