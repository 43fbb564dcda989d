//go:build unix

package main

import (
	"os/exec"
	"syscall"
)

// inOwnGroup returns what ends the processes that a command leaves behind, as a test does when it times out.
func inOwnGroup(cmd *exec.Cmd) (end func()) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return func() {
		if cmd.Process != nil {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // there may be none
		}
	}
}
