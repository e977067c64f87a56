package company

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
)

// maxListedNodes keeps a message about many nodes short.
const maxListedNodes = 12

// confirmedState is the last state of a node that ConfirmStates has verified.
type confirmedState struct {
	nodestate.State
	// CertificateGeneration identifies the machine that signed it.
	CertificateGeneration uint32 `json:"certificate_generation"`
	// ConfirmedAt is by the directory's clock, or State.WrittenAt if that is earlier. v0.3.0 refuses the latter field, so it is not stored.
	ConfirmedAt time.Time `json:"confirmed_at"`
}

// ConfirmStates verifies and stores the node states in paths, which are files or directories, and returns the number of nodes.
func (d *Directory) ConfirmStates(paths []string) (nodeCount int, _ error) {
	files, err := nodestate.ListFiles(paths)
	if err == nil {
		err = d.recordLaterRevisions(files)
	}
	if err == nil {
		nodeCount, err = d.storeStates(files, false)
	}
	if err != nil {
		return 0, err
	}
	return nodeCount, d.saveState()
}

// storeStates keeps the latest of a node's states in files. With needsLaterRevision, it replaces no confirmed state of the same revision, which may be newer.
func (d *Directory) storeStates(files []string, needsLaterRevision bool) (nodeCount int, _ error) {
	member, err := d.join()
	if err != nil {
		return 0, err
	}
	writtenAtByNode := map[ledger.NodeID]int64{}
	for _, path := range files {
		state, err := nodestate.Load(path, member.Directory)
		stored, found := d.findNodeState(state.Node)
		switch {
		case errors.Is(err, transport.ErrForeignCertificate):
			return 0, fmt.Errorf(`%w; if this directory is a backup from before a rotation of the authority key, run "cordon company recover" first`, err)
		case err != nil:
			return 0, err
		case state.Node.Cluster().Company != member.GetID():
			return 0, fmt.Errorf("%s is the state of another company's node", path)
		case state.Revision > d.state.Revision+d.state.RevisionGap:
			return 0, fmt.Errorf("%s has a revision above this directory's, which is %d; if the directory is an old copy, "+
				"restore the latest one or run \"cordon company recover\"", path, d.state.Revision)
		case d.lacksUpdate(state.Node, state.Revision, state.Certificate) && !d.mayBeFromThief(state.Certificate):
			return 0, fmt.Errorf("%s has revision %d from another copy of this directory; follow \"cordon company status\"", path, state.Revision)
		case found && state.Revision < stored.Revision:
			d.warnings = append(d.warnings, fmt.Sprintf("ignored %s, since its node has confirmed the later revision %d", path, stored.Revision))
			continue
		case found && state.Revision == stored.Revision && (needsLaterRevision || state.WrittenAt < writtenAtByNode[state.Node]):
			continue
		}
		if err := errors.Join(d.adoptUpdateKey(state), d.adoptEnvelopeKey(state)); err != nil {
			return 0, fmt.Errorf("%s: %w", path, err)
		}
		d.storeNodeState(state, member.Directory)
		// A replacement starts only after the other nodes know its key, so its retired one attests nothing new.
		if state.IsRunning {
			d.refuseKeys(member.Directory.FindCompany(member.GetID()).GetKeyGeneration(state.Node))
		}
		writtenAtByNode[state.Node] = state.WrittenAt
	}
	return len(writtenAtByNode), nil
}

// refuseKeys makes later updates refuse at least the first keyCount retired orderer keys.
func (d *Directory) refuseKeys(keyCount uint32) {
	d.state.RefusedKeyCount = max(d.state.RefusedKeyCount, keyCount)
	d.company.RefusedKeyCount = d.state.RefusedKeyCount
}

// storeNodeState keeps only the company's collections and its withheld keys, so that no node can enlarge the directory's state.
func (d *Directory) storeNodeState(state nodestate.State, directory *ledger.Directory) {
	var collections []nodestate.Collection
	for _, reported := range state.Collections {
		if collection := directory.FindCollection(reported.ID); collection != nil {
			reported.Keys = slices.DeleteFunc(reported.Keys, func(key nodestate.Key) bool {
				_, isWithheld := d.state.Collections[collection.Name].WithheldKeys[key.KeyEpoch]
				return !isWithheld
			})
			if collections = append(collections, reported); reported.IsStarted {
				d.state.Collections[collection.Name].UnstartedGeneration = nil
			}
		}
	}
	if d.state.NodeStates == nil {
		d.state.NodeStates = map[uint32]confirmedState{}
	}
	confirmedAt := d.env.Now
	if writtenAt := time.Unix(state.WrittenAt, 0); state.WrittenAt != 0 && writtenAt.Before(confirmedAt) {
		confirmedAt = writtenAt
	}
	state.Collections, state.Export, state.Certificate, state.EnvelopeKey, state.WrittenAt = collections, nil, nil, nil, 0
	d.state.NodeStates[uint32(state.Node)] = confirmedState{state, d.getCertificateGeneration(state.Node), confirmedAt.UTC()}
}

// findNodeState ignores the state of a machine that was replaced since.
func (d *Directory) findNodeState(node ledger.NodeID) (_ nodestate.State, found bool) {
	stored, found := d.state.NodeStates[uint32(node)]
	if !found || stored.CertificateGeneration != d.getCertificateGeneration(node) {
		return nodestate.State{}, false
	}
	return stored.State, true
}

func (d *Directory) getCertificateGeneration(node ledger.NodeID) uint32 {
	return ledger.FindCertificateGeneration(d.company.Manifest.CertificateGenerations, node)
}

// GetRevision returns the number of the last update.
func (d *Directory) GetRevision() uint64 { return d.state.Revision }

func (d *Directory) formatNodeNames(nodes []ledger.NodeID) string {
	var names []string
	for _, node := range nodes[:min(len(nodes), maxListedNodes)] {
		names = append(names, node.FormatName(d.getName()))
	}
	if len(nodes) > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(nodes)-len(names))
	}
	return strings.Join(names, ", ")
}
