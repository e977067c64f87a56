package update

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// Outcome says when a node uses an update that was applied.
type Outcome string

// The outcomes.
const (
	OutcomeLoaded       Outcome = "the node has loaded it and is working again"
	OutcomeStopped      Outcome = "the node is stopped, and will load it when it starts"
	OutcomeNeedsRestart Outcome = "its addresses changed, so restart the node"
	OutcomeNeedsPeers   Outcome = "the orderer has loaded it; its certificate had expired, so update the remaining orderers now"

	OutcomeNeedsExecutors Outcome = "the node has loaded it; it refuses the earlier certificates, so update the remaining nodes now"
)

// Apply applies and deletes the update in updateDirectory. If the node at configPath is running, Apply makes it
// load the result, and waits until it works again or ctx is done. It then writes the node's state to
// updateDirectory. A repetition finishes an interrupted call.
func Apply(ctx context.Context, configPath, updateDirectory string) (Outcome, error) {
	return ApplyWith(ctx, configPath, updateDirectory, Options{})
}

// Options are the assertions of the operator at a node's machine.
type Options struct {
	// IsAfterLoss is for a node that cannot get an earlier update, or this one's imported records. It asserts
	// that the node has never run a collection that its configuration lacks.
	IsAfterLoss bool
	// Fingerprint is envelope.Envelope.TrustedFingerprint.
	Fingerprint string
}

// ApplyWith is Apply with options.
func ApplyWith(ctx context.Context, configPath, updateDirectory string, options Options) (Outcome, error) {
	outcome, err := applyUpdate(ctx, configPath, updateDirectory, options)
	if err != nil {
		return outcome, err
	}
	if err := nodestate.WriteCurrent(ctx, configPath, filepath.Join(updateDirectory, nodestate.FileName)); err != nil {
		return outcome, fmt.Errorf("the update is applied, but its confirmation needs \"cordon node state\": %w", err)
	}
	return outcome, nil
}

func applyUpdate(ctx context.Context, configPath, updateDirectory string, options Options) (Outcome, error) {
	sealed, err := envelope.Load(updateDirectory)
	if errors.Is(err, fs.ErrNotExist) && !durable.IsAbsent(getPendingReloadPath(updateDirectory)) {
		return resumeReload(ctx, configPath, updateDirectory)
	}
	if err != nil {
		return "", err
	}
	stored, hasChecksum, err := config.ReadUnverifiedNodeConfig(configPath)
	if err != nil {
		return "", err
	}
	paths, err := config.ResolvePaths(configPath, stored)
	if err != nil {
		return "", err
	}
	sealed.TrustedFingerprint = options.Fingerprint
	content, err := OpenEnvelope(sealed, stored)
	if err != nil {
		return "", fmt.Errorf("update %s: %w", updateDirectory, err)
	}
	update := content.Update
	merged, approvals := stored, extractExecutorApprovals(update)
	pending, _ := loadPendingReload(updateDirectory) // Only a repetition finds the file.
	if !isMerged(stored, update.Config) {
		var newCollections []uint64
		if !hasChecksum {
			adoptPublicValues(stored, update.Config)
		}
		if merged, err = mergeConfig(stored, content, approvals); err == nil {
			err = checkApprovedKeys(merged, approvals)
		}
		if err == nil && update.RestorePlan == nil && !content.IsAfterTheft {
			err = checkReplacedSettings(stored, merged, content.RevisionTags)
		}
		if err == nil && !hasChecksum {
			err = checkStoredSecrets(merged, approvals)
		}
		if err == nil {
			newCollections, err = listNewCollections(stored, content, paths.DataDirectory, options.IsAfterLoss)
		}
		if err == nil {
			err = installRestorePlan(update, paths.DataDirectory)
		}
		if err != nil {
			return "", fmt.Errorf("update %s: %w", updateDirectory, err)
		}
		incoming := incomingWriter{paths.DataDirectory, updateDirectory, content, merged, options.IsAfterLoss}
		if err := incoming.writeCollections(newCollections); err != nil {
			return "", errors.Join(err, incoming.removeCollections(newCollections))
		}
		pending = pendingReload{
			Node: ledger.NodeID(merged.Node), Revision: merged.Revision, MovedPeers: listMovedPeers(stored, merged),
			NeedsRestart: daemon.NeedsRestart(stored, merged), NeedsExecutors: retiresInnerCertificates(stored, merged),
		}
		// This file distinguishes a repetition from a copy of an update that was applied.
		pending.saveFile(updateDirectory)
		if err := config.RewriteNodeConfig(configPath, merged); err != nil {
			return "", err
		}
	}
	// The update outlasts the signal, so that a repetition can send that.
	var before *host.Status
	pid, err := daemon.FindLockHolder(paths.DataDirectory)
	if pid != 0 && !pending.NeedsRestart {
		before, err = startReload(ctx, pid, paths.AdminSocket)
	}
	if err != nil {
		return "", fmt.Errorf("%w; repeat this command", err)
	}
	pending.Node, pending.Revision, pending.Before = ledger.NodeID(merged.Node), merged.Revision, before
	isLoaded := before != nil && merged == stored && before.Revision == stored.Revision && durable.IsAbsent(getPendingReloadPath(updateDirectory))
	if before != nil && !isLoaded {
		pending.saveFile(updateDirectory)
	}
	if err := envelope.Remove(updateDirectory); err != nil {
		return "", fmt.Errorf("the update is applied, but must still be deleted: %w", err)
	}
	switch {
	case pid == 0:
		return OutcomeStopped, os.RemoveAll(getPendingReloadPath(updateDirectory))
	case before == nil:
		return OutcomeNeedsRestart, os.RemoveAll(getPendingReloadPath(updateDirectory))
	case isLoaded:
		return "", fmt.Errorf("update %s: %w", updateDirectory, NewRevisionError(sealed.Revision, stored))
	default:
		return pending.awaitOutcome(ctx, configPath, paths.AdminSocket, updateDirectory)
	}
}

// OpenEnvelope returns the content of sealed, if the company has signed it for the node with current, and the node is not at a later revision.
func OpenEnvelope(sealed *envelope.Envelope, current *wire.NodeConfig) (*envelope.Content, error) {
	content, err := sealed.Open(current)
	isOtherKey := errors.Is(err, envelope.ErrOtherKey)
	switch {
	case err == nil && sealed.Revision < current.Revision && !content.IsAfterTheft, isOtherKey && sealed.Revision <= current.Revision:
		return nil, NewRevisionError(sealed.Revision, current)
	case isOtherKey:
		return nil, fmt.Errorf("%w. If this machine is retired because it was replaced, the update is for its replacement. Otherwise the company directory "+
			"is an old copy or has another bundle's key, so confirm this node's state, and follow \"cordon company status\"", err)
	}
	return content, err
}

// retiresInnerCertificates reports whether every filter and executor has a higher certificate generation in later than
// in earlier, as after the update of the upgrade from v0.1.0.
func retiresInnerCertificates(earlier, later *wire.NodeConfig) bool {
	parameters, err := ledger.ParseParameters(later.Directory.GetParameters())
	return err == nil && !slices.ContainsFunc(parameters.ListCompanyNodes(ledger.NodeID(later.Node).Cluster().Company), func(node ledger.NodeID) bool {
		return node.Role() != ledger.RoleOrderer && findGeneration(later, node) <= findGeneration(earlier, node)
	})
}

func findGeneration(nodeConfig *wire.NodeConfig, node ledger.NodeID) uint32 {
	for _, company := range nodeConfig.Directory.GetCompanies() {
		if ledger.CompanyID(company.GetId()) == node.Cluster().Company {
			return ledger.FindCertificateGeneration(company.CertificateGenerations, node)
		}
	}
	return 0
}
