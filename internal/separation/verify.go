package separation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
)

// Check is a class of findings.
type Check string

// The checks. docs/internals/separation.md describes them.
const (
	CheckForwarding     Check = "forwarding"
	CheckReversePath    Check = "reverse-path"
	CheckInterfaces     Check = "interfaces"
	CheckRoutes         Check = "routes"
	CheckAllowed        Check = "allowed"
	CheckNonAdjacent    Check = "non-adjacent"
	CheckOtherForbidden Check = "other-forbidden"
	CheckLinkLayer      Check = "link-layer"
)

// DefaultTimeout lets TCP retransmit a lost probe once.
const DefaultTimeout = 2 * time.Second

var errNoRawSockets = errors.New("ARP probes need root or CAP_NET_RAW, and the AF_PACKET address family")

// ListChecks returns the name of every check, in the order of a Report.
func ListChecks() []string {
	var names []string
	for _, check := range allChecks {
		names = append(names, string(check))
	}
	return names
}

var allChecks = []Check{
	CheckForwarding, CheckReversePath, CheckInterfaces, CheckRoutes, CheckAllowed, CheckNonAdjacent, CheckOtherForbidden, CheckLinkLayer,
}

// VerifyOptions are the inputs of Verify.
type VerifyOptions struct {
	ConfigPath string
	// Checks holds names from ListChecks. Empty means all.
	Checks []string
	// Timeout is the wait for one probe's answer.
	Timeout time.Duration
	// IsAtStart treats the link-layer check as a node's start does: once it has passed, its findings are warnings.
	IsAtStart bool
}

// Verify checks this machine against the wiring in a node's configuration. The node may be running.
func Verify(ctx context.Context, options VerifyOptions) (*Report, error) {
	checks, err := parseChecks(options.Checks)
	if err := cmp.Or(err, checkOperatingSystem()); err != nil {
		return nil, err
	}
	if options.Timeout <= 0 {
		return nil, fmt.Errorf("timeout is %s, expected a positive duration", options.Timeout)
	}
	nodeConfig, err := config.LoadNodeConfig(options.ConfigPath)
	if err != nil {
		return nil, err
	}
	directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
	if err != nil {
		return nil, fmt.Errorf("node configuration %s: %w", options.ConfigPath, err)
	}
	m, err := parseMachine(nodeConfig, directory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.ConfigPath, err)
	}
	report := &Report{Node: directory.FormatNodeName(ledger.NodeID(nodeConfig.Node)), Machine: nodeConfig.Wiring.Machine}
	report.Results = m.runChecks(ctx, checks, options.Timeout)
	for index := range report.Results {
		result := &report.Results[index]
		if options.IsAtStart {
			m.applyLinkLayerRecord(result, nodeConfig.DataDirectory)
		}
		if result.err != nil {
			result.Findings = append(result.Findings, "the check could not run: "+result.err.Error())
		}
		report.FindingCount += len(result.Findings)
	}
	return report, ctx.Err()
}

func parseChecks(names []string) ([]Check, error) {
	for _, name := range names {
		if !slices.Contains(allChecks, Check(name)) {
			return nil, fmt.Errorf("unknown check %.80q; the checks are %s", name, strings.Join(ListChecks(), ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(allChecks), func(check Check) bool { return len(names) > 0 && !slices.Contains(names, string(check)) }), nil
}

// runChecks runs checks concurrently.
func (m *machine) runChecks(ctx context.Context, checks []Check, timeout time.Duration) []Result {
	results := make([]Result, len(checks))
	var group sync.WaitGroup
	for index, check := range checks {
		group.Go(func() {
			results[index] = Result{Check: check, Findings: []string{}}
			results[index].err = m.runCheck(ctx, &results[index], timeout)
		})
	}
	group.Wait()
	return results
}

func (m *machine) runCheck(ctx context.Context, result *Result, timeout time.Duration) error {
	switch result.Check {
	case CheckForwarding:
		return checkForwarding(result)
	case CheckReversePath:
		return m.checkReversePath(result)
	case CheckInterfaces:
		return m.checkInterfaces(result)
	case CheckRoutes:
		return m.checkRoutes(result)
	}
	if err := m.checkOwnAddresses(); err != nil {
		return err
	}
	switch result.Check {
	case CheckAllowed:
		return checkAllowedPaths(ctx, result, m.allowed, timeout)
	case CheckNonAdjacent:
		return m.checkForbiddenPaths(ctx, result, m.nonAdjacent, timeout)
	case CheckOtherForbidden:
		return m.checkForbiddenPaths(ctx, result, m.otherForbidden, timeout)
	default:
		return m.checkLinkLayer(ctx, result, timeout)
	}
}
