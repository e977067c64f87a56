package separation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxProbeCount bounds the open sockets of one check.
const maxProbeCount = 256

const disconnectRemedy = "remove the cable, route or network rule that connects them"

func checkAllowedPaths(ctx context.Context, result *Result, targets []target, timeout time.Duration) error {
	failures, err := probeTargets(ctx, targets, timeout)
	result.ItemCount = len(targets)
	for index, failure := range failures {
		if failure != nil {
			result.addFinding("%s is allowed but unreachable (%v); check that machine and the segment", targets[index], failure)
		}
	}
	return err
}

// checkForbiddenPaths lets no partner prevent a start. In a virtual network, its manifest can name any address that answers this machine.
func (m *machine) checkForbiddenPaths(ctx context.Context, result *Result, targets []target, timeout time.Duration) error {
	failures, err := probeTargets(ctx, targets, timeout)
	result.ItemCount = len(targets)
	for index, failure := range failures {
		switch probed := targets[index]; {
		case failure != nil:
		case probed.isOfPartner && m.isVirtual && m.isStarting:
			result.Warnings = append(result.Warnings, fmt.Sprintf("%s is forbidden but reachable; have that company correct its manifest, or %s", probed, disconnectRemedy))
		default:
			result.addFinding("%s is forbidden but reachable; %s", probed, disconnectRemedy)
		}
	}
	return err
}

// probeTargets returns, for each target, why it is unreachable, or nil if its
// machine accepted or reset a TCP connection. err means that a probe was not sent.
func probeTargets(ctx context.Context, targets []target, timeout time.Duration) (failures []error, err error) {
	failures = make([]error, len(targets))
	var group errgroup.Group
	group.SetLimit(maxProbeCount)
	for index, probed := range targets {
		group.Go(func() error {
			conn, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", probed.address.String())
			errno, isErrno := errors.AsType[syscall.Errno](err)
			switch {
			case err == nil:
				_ = conn.Close()
			case errno == syscall.ECONNREFUSED || errno == syscall.ECONNRESET:
			case errno == syscall.EMFILE || errno == syscall.ENFILE || errno == syscall.ENOMEM || errno == syscall.ENOBUFS:
				return err
			case isErrno:
				failures[index] = errno
			default:
				failures[index] = fmt.Errorf("no answer within %s", timeout)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return failures, nil
}
