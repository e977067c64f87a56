package company

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// reshareUpdatesName is the subdirectory with copies of the updates of FinishReshare, until the next step. They have no
// secret that the company directory lacks.
const reshareUpdatesName = "reshare-updates"

// shareSwitch is a resharing whose survivors must keep their old shares until Verifiers accept the new ones.
type shareSwitch struct {
	// Request is the encoded wire.ReshareRequest, and Revision that of the updates of FinishReshare.
	Request  []byte `json:"request"`
	Revision uint64 `json:"revision"`
	// Verifiers get the new share keys in those updates. FaultBound of them may never confirm that.
	Verifiers  []ledger.NodeID `json:"verifiers"`
	FaultBound int             `json:"fault_bound"`
}

// requireConfirmation returns the error of check. Before it fails, it confirms the states of later revisions in the last update's directory.
func (d *Directory) requireConfirmation(check func() error) error {
	err := check()
	if err == nil {
		return nil
	}
	files, _ := nodestate.ListFiles([]string{d.state.UpdateDirectory}) // The operator may have moved it.
	if _, err := d.storeStates(files, true); err != nil {
		return err
	}
	return check()
}

// listUnconfirmedNodes returns those of nodes that have confirmed no state of at least revision.
func (d *Directory) listUnconfirmedNodes(nodes []ledger.NodeID, revision uint64) []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node ledger.NodeID) bool {
		state, found := d.findNodeState(node)
		return found && state.Revision >= revision
	})
}

// checkShareSwitch needs no state of replaced, which may be zero, since its bundle has the new share keys.
func (d *Directory) checkShareSwitch(replaced ledger.NodeID) error {
	pending := d.state.ShareSwitch
	if pending == nil {
		return nil
	}
	awaited := slices.DeleteFunc(d.listUnconfirmedNodes(pending.Verifiers, pending.Revision), func(node ledger.NodeID) bool { return node == replaced })
	if len(awaited) <= pending.FaultBound {
		return nil
	}
	return fmt.Errorf(`apply the updates of "cordon company finish-reshare", and pass the states of %d of %s to "cordon company confirm"; `+
		"if those updates are lost, repeat finish-reshare", len(awaited)-pending.FaultBound, d.formatNodeNames(awaited))
}

func (d *Directory) requireShareSwitch(replaced ledger.NodeID) error {
	if err := d.requireConfirmation(func() error { return d.checkShareSwitch(replaced) }); err != nil {
		return fmt.Errorf("the cluster of the last replaced executor may still need the old shares: %w", err)
	}
	return nil
}

// rewriteReshareUpdates omits the nodes that have confirmed theirs.
func (d *Directory) rewriteReshareUpdates(outputDirectory string) error {
	var request wire.ReshareRequest
	if err := request.UnmarshalVT(d.state.ShareSwitch.Request); err != nil {
		return err
	}
	return d.commitUpdates(outputDirectory, func(stagingDirectory string) error {
		for _, node := range d.listUnconfirmedNodes(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.state.ShareSwitch.Revision) {
			update, err := d.loadReshareUpdate(node)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err == nil {
				err = d.saveUpdate(filepath.Join(stagingDirectory, node.FormatName(d.getName())), &envelope.Content{Update: update})
			}
			if err != nil {
				return err
			}
		}
		return d.markReplaced(stagingDirectory, listReplacedExecutors(&request)...)
	})
}

func (d *Directory) getReshareUpdatePath(node ledger.NodeID) string {
	return filepath.Join(d.path, reshareUpdatesName, node.FormatName(d.getName()), envelope.FileName)
}

// keepReshareUpdate stores update for rewriteReshareUpdates, without an envelope. It has no secret that the directory lacks.
func (d *Directory) keepReshareUpdate(update *wire.NodeUpdate) error {
	path := d.getReshareUpdatePath(ledger.NodeID(update.Config.Node))
	content, err := config.EncodeNodeUpdate(update)
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o600)
}

func (d *Directory) loadReshareUpdate(node ledger.NodeID) (*wire.NodeUpdate, error) {
	content, err := boundedfile.Read(d.getReshareUpdatePath(node), maxFileBytes)
	if err != nil {
		return nil, err
	}
	return config.DecodeNodeUpdate(content)
}

func (d *Directory) removeReshareUpdates() error {
	return os.RemoveAll(filepath.Join(d.path, reshareUpdatesName))
}

// checkFirstQuorums refuses the replacement of orderer if a collection that may not have started could then never start.
// Only the keys of its descriptor and its delegations vote in the first epoch.
func (d *Directory) checkFirstQuorums(member *provision.Member, orderer ledger.NodeID) error {
	company := member.Directory.FindCompany(member.GetID())
	for _, collection := range member.Directory.Collections {
		generation := d.state.Collections[collection.Name].UnstartedGeneration
		if generation == nil || collection.IsAbandoned || collection.FindFirstSeat(member.GetID()).Cluster != orderer.Cluster() {
			continue
		}
		replaced := slices.DeleteFunc(member.Parameters.ListOrderers(orderer.Cluster()), func(other ledger.NodeID) bool {
			return other == orderer || company.GetKeyGeneration(other) <= *generation
		})
		if len(replaced) > 0 && len(replaced) >= member.Parameters.OrdererFaults {
			return fmt.Errorf("collection %q may not have started, and never could without the old keys of both this orderer and %s; "+
				`once it has, pass an orderer's state to "cordon company confirm", or else list it as abandoned`, collection.Name, d.formatNodeNames(replaced))
		}
	}
	return nil
}

// ListNextSteps describes what the operator has yet to do, in order, as far as the confirmed states show.
func (d *Directory) ListNextSteps() (steps []string, _ error) {
	if err := d.checkCurrent(); err != nil {
		return []string{err.Error()}, nil
	}
	if d.checkNoReplacement() != nil {
		return []string{`run "cordon node reshare" on the executors, and then "cordon company finish-reshare"; an update would abandon that replacement`}, nil
	}
	if err := d.checkShareSwitch(0); err != nil {
		return []string{err.Error()}, nil
	}
	addStep := func(isNeeded bool, format string, arguments ...any) {
		if isNeeded {
			steps = append(steps, fmt.Sprintf(format, arguments...))
		}
	}
	var proposed, unstarted []string
	for _, name := range slices.Sorted(maps.Keys(d.state.Collections)) {
		if c := d.state.Collections[name]; !c.IsAccepted {
			proposed = append(proposed, name)
		} else if c.UnstartedGeneration != nil && !slices.Contains(d.listAbandonedNames(), name) {
			unstarted = append(unstarted, name)
		}
	}
	addStep(len(d.state.Collections) == 0, `agree on the collections, starting with "cordon collection propose"`)
	addStep(len(proposed) > 0, `finish the agreement on %q with "cordon collection sign" and "accept"`, proposed)
	nodes := d.company.Parameters.ListCompanyNodes(d.company.GetID())
	if slices.ContainsFunc(nodes, d.hasKey) {
		return append(steps, `write the remaining nodes' bundles with "cordon company bundle"`), nil
	}
	ahead := d.listNodesAhead()
	behind := slices.DeleteFunc(d.listUnconfirmedNodes(nodes, d.state.Revision), func(node ledger.NodeID) bool {
		return slices.Contains(ahead, node) || d.isUnstartedReplacement(node)
	})
	addStep(len(behind) > 0 && d.state.Revision > 0 && d.state.ShareSwitch == nil && d.state.RevisionGap == 0,
		`apply revision %d with "cordon fleet push", and pass the states to "cordon company confirm": %s; if an update is lost, %s`,
		d.state.Revision, d.formatNodeNames(behind), d.describeLostUpdate(behind))
	// Such a node refuses every update that lacks a change of the lost one. RecoverState needs the orderers at this directory's revision.
	addStep(len(ahead) > 0, "an update that this directory lacks is on %s, which is faulty unless the directory is from a backup; "+
		"if it is, confirm the other nodes' states, and then %s", d.formatNodeNames(ahead), d.describeRecovery())
	unclosed := slices.DeleteFunc(d.listAbandonedNames(), func(name string) bool {
		_, isNeeded := d.planAbandonedClosure(name)
		return !isNeeded
	})
	addStep(len(unclosed) > 0, `the abandoned collections %q are open, which can stop erasures; to close those that the consortium file lists, `+
		`pass it to "cordon collection propose --config"`, unclosed)
	joining := slices.Sorted(maps.Keys(d.state.JoinKeys))
	addStep(len(joining) > 0, `once the members of %q have sent their invitations and exports, run "cordon collection join --exports"; `+
		"if they have canceled the addition, pass --abandon instead", joining)
	addStep(len(d.listOtherPins()) > 0, "another recovery key than this directory's is pinned by %s; unless you have pinned that one, "+
		"the authority key is stolen, so replace it", d.formatNodeNames(d.listOtherPins()))
	addStep(d.describeRotationStep() != "", "%s", d.describeRotationStep())
	addStep(d.hasSuspendedClients(), `repeat the revocations and purges that the restore may have lost, and then run "cordon company resume-clients"`)
	isWithholding, err := d.isWithholdingSupplements()
	if err != nil {
		return nil, err
	}
	addStep(isWithholding && !d.hasSuspendedClients(), `no profile learns a collection from this copy of the directory; `+
		`revoke each client that "cordon client list" wrongly shows as valid, and then run "cordon company resume-clients"`)
	digest, err := d.computeIssuedDigest()
	hasChange := d.state.IssuedDigest != nil && !slices.Equal(digest, d.state.IssuedDigest) || d.state.RevisionGap > 0 ||
		d.hasUnissuedCollections() || slices.ContainsFunc(d.ListWithheldRotations(), WithheldRotation.IsConfirmed)
	addStep(len(d.company.Manifest.RetiredKeys) > int(d.state.RefusedKeyCount),
		`start the new orderer with "cordon node install", wait until it is ready, and then run "cordon fleet states" and "cordon company confirm"`)
	addStep(d.state.ShareSwitch != nil, `start the new executor with "systemctl enable --now cordon", and wait until it is ready`)
	addStep(d.state.RevisionGap > 0, `exchange manifests with the partners, and pass --inventory and --exchange to the next update`)
	addStep(hasChange || d.state.ShareSwitch != nil, "the directory has a change that no update has: %s", d.describeNextUpdate(nodes))
	addStep(len(steps) == 0 && len(unstarted) > 0, "once the other members have started %q, and each has a transaction, confirm an orderer's state", unstarted)
	return steps, err
}

// isUnstartedReplacement reports whether node is a new orderer without a state, which has a bundle instead of an update.
func (d *Directory) isUnstartedReplacement(node ledger.NodeID) bool {
	_, hasState := d.findNodeState(node)
	retiredKeys := d.company.Manifest.RetiredKeys
	return !hasState && slices.ContainsFunc(retiredKeys[min(int(d.state.RefusedKeyCount), len(retiredKeys)):], func(retired *wire.RetiredKey) bool {
		return ledger.NodeID(retired.Orderer) == node
	})
}

// inferIssuedDigest sets the digest, which v0.2.0 did not store, before the first command changes such a directory.
// Only a later program can have approved format 3, so that approval is in no update, and the digest must not match.
func (d *Directory) inferIssuedDigest() {
	nodes := d.company.Parameters.ListCompanyNodes(d.company.GetID())
	if d.state.IssuedDigest != nil || !d.isFounded() || slices.ContainsFunc(nodes, d.hasKey) {
		return
	}
	// A command that needs the member reports the error.
	if member, err := d.join(); err == nil && member.GetApprovedFormat() >= ledger.Format3 {
		d.state.IssuedDigest = make([]byte, sha256.Size)
	} else if err == nil {
		d.state.IssuedDigest, _ = d.computeIssuedDigest()
	}
}

// computeIssuedDigest covers the public content of an update, apart from certificates and addresses.
func (d *Directory) computeIssuedDigest() ([]byte, error) {
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	content := &wire.NodeConfig{Node: uint32(ledger.ClusterID{Company: member.GetID()}.Orderer(0)), Directory: member.EncodeOrdererDirectory()}
	content.UnfinishedAdditions, content.AuthorityPin = member.ListUnfinishedAdditions(), d.state.AuthorityPin
	err = d.addRevokedCertificates(content)
	digest := sha256.Sum256(wire.Encode(content))
	return digest[:], err
}
