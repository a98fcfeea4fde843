package laminatest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// NewCommand returns a command that is killed when the test ends.
func NewCommand(t *testing.T, executable string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.SysProcAttr = GetProcessAttributes()
	return command
}

// GetProcessAttributes makes a child process exit when the test binary times out or is killed.
func GetProcessAttributes() *syscall.SysProcAttr { return newProcessAttributes(syscall.SIGKILL) }

// SetGracefulStop makes command get SIGTERM when its context ends or the test binary exits.
// `lamina cluster` needs that: after SIGKILL its nodes keep running.
func SetGracefulStop(command *exec.Cmd) {
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = newProcessAttributes(syscall.SIGTERM)
}

// StartCommand starts a command from NewCommand, and waits for it when the test ends.
func StartCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the error is the kill signal
}

// StartDev runs `lamina dev` with an empty data directory and returns its URL.
func StartDev(t *testing.T, arguments ...string) (endpoint string) {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "lamina.log"))
	RequireNoError(t, err)
	defer logFile.Close()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log of lamina dev:\n%s", ReadFile(t, logFile.Name()))
		}
	})
	command := NewCommand(t, BuildLamina(t), append([]string{"dev", "--listen", "127.0.0.1:0", "--data-dir", t.TempDir()}, arguments...)...)
	command.Stderr = logFile
	StartCommand(t, command)
	return WaitForEndpoint(t, logFile.Name())
}

// BuildClientEnvironment returns this process's environment without the user's AWS
// and proxy settings, and with settings that confine AWS clients to endpoint.
func BuildClientEnvironment(endpoint string) []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(strings.ToUpper(variable), "=")
		return strings.HasPrefix(name, "AWS_") || strings.HasSuffix(name, "_PROXY")
	})
	return append(inherited,
		"AWS_ENDPOINT_URL="+endpoint, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test", "AWS_REGION=us-east-1", "AWS_DEFAULT_REGION=us-east-1",
		"AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
}
