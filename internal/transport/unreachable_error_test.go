package transport

import (
	"net"
	"os"
	"syscall"
	"testing"
)

func TestDialWithoutRouteIsUnreachable(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{
		syscall.ENETUNREACH: true, syscall.EHOSTUNREACH: true, syscall.EACCES: true, syscall.EINVAL: true, syscall.EADDRNOTAVAIL: false,
	} {
		if err := (&net.OpError{Op: "dial", Err: os.NewSyscallError("connect", errno)}); isUnreachableError(err) != expected {
			t.Errorf("isUnreachableError(%v) is %t, expected %t", err, !expected, expected)
		}
	}
}
