package separation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// guardTimeout is what the probes add to a start if they get no answer.
	guardTimeout = 750 * time.Millisecond
	// guardSampleSize bounds the probed endpoints of each class.
	guardSampleSize = 32
	// claimAddress is an abstract Unix socket, so it is unique per network namespace and vanishes with its process.
	claimAddress = "@cordon-node"
)

// Enforce returns an error, with its remedy, if the node must not start on this
// machine. Otherwise no other node can start here until claim is closed.
func Enforce(ctx context.Context, config *wire.NodeConfig, directory *ledger.Directory, logger *slog.Logger) (claim io.Closer, err error) {
	m, err := parseMachine(config, directory)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkOperatingSystem(), m.checkAddresses(config), m.checkOwnAddresses()); err != nil {
		return nil, err
	}
	if claim, err = claimMachine(); err != nil {
		return nil, err
	}
	if err := m.runGuards(ctx, config.DataDirectory, logger); err != nil {
		return nil, errors.Join(err, claim.Close())
	}
	return claim, nil
}

func claimMachine() (io.Closer, error) {
	conn, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: claimAddress})
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("another node runs on this machine; stop it or give each node its own machine (\"ss -xap src %s\" names its process)", claimAddress)
	}
	if err != nil {
		return nil, fmt.Errorf("bind %s: %w", claimAddress, err)
	}
	return conn, nil
}

func (m *machine) runGuards(ctx context.Context, dataDirectory string, logger *slog.Logger) error {
	sampled := *m
	sampled.isStarting = true
	sampled.nonAdjacent, sampled.otherForbidden = selectSample(m.nonAdjacent), selectSample(m.otherForbidden)
	checks := []Check{CheckForwarding, CheckReversePath, CheckNonAdjacent}
	if !m.isVirtual {
		checks = append(checks, CheckOtherForbidden, CheckLinkLayer)
	}
	var findings []string
	for _, result := range sampled.runChecks(ctx, checks, guardTimeout) {
		if errors.Is(result.err, errNoRawSockets) {
			logger.Info("skipped a startup check; \"cordon net verify\" runs it as root", "check", result.Check, "cause", result.err)
		} else if result.err != nil {
			return fmt.Errorf("check %s: %w", result.Check, result.err)
		}
		m.applyLinkLayerRecord(&result, dataDirectory)
		for _, warning := range result.Warnings {
			logger.Warn("starting despite a startup check", "check", result.Check, "cause", warning)
		}
		findings = append(findings, result.Findings...)
	}
	switch len(findings) {
	case 0:
		return nil
	case 1:
		return errors.New(findings[0])
	default:
		return fmt.Errorf("%s (and %d more findings, which \"cordon net verify\" lists)", findings[0], len(findings)-1)
	}
}

// selectSample prefers the node's own cluster, and picks other targets afresh at each start.
func selectSample(targets []target) []target {
	var sample, others []target
	for _, index := range rand.Perm(len(targets)) {
		if targets[index].isOwnCluster {
			sample = append(sample, targets[index])
		} else {
			others = append(others, targets[index])
		}
	}
	return slices.Concat(sample, others)[:min(len(targets), guardSampleSize)]
}
