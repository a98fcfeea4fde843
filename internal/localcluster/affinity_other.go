//go:build !linux

package localcluster

import "os/exec"

func startOnCores(command *exec.Cmd, _, _ int) error { return command.Start() }
