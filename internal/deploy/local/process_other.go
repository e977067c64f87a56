//go:build !linux

package local

import (
	"os"
	"syscall"
)

func newProcessAttributes(bool) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func configureThreadScheduling(int) {}

func lowerSessionPriority(int) {}

func isKnownToRun(*os.Process) bool { return false }
