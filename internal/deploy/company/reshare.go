package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// TranscriptName is the file beside the bundles of ReplaceExecutors that travels between the executors.
const TranscriptName = "reshare.json"

// ReplaceExecutors writes a bundle without a share or collection secrets for each of options.NodeNames, and the
// transcript of their cluster's resharing. It abandons any earlier one. options.ReusedConfigPath instead names one
// executor by its configuration, whose addresses and mode the new one takes; that bundle has no system files.
func (d *Directory) ReplaceExecutors(options BundleOptions) error {
	if err := d.requireShareSwitch(0); err != nil {
		return err
	}
	if d.isInOverlap() {
		return errors.New(`the profiles of the earlier authority key could not verify the cluster's next receipts; first continue the rotation through ` +
			`"cordon company retire-authority", with --skip-checks if only a lost executor prevents that`)
	}
	member, err := d.joinForReshare()
	if err != nil {
		return err
	}
	var plan *wiring.Plan
	var configs []*wire.NodeConfig
	if options.ReusedConfigPath != "" {
		configs, err = d.buildReplacementLike(member, options.ReusedConfigPath)
	} else if plan, err = d.buildPublishedPlan(options.Inventory); err == nil {
		configs, err = d.buildReplacements(member, plan, options)
	}
	if err != nil {
		return err
	}
	authority, err := d.newAuthoritySigner()
	if err != nil {
		return err
	}
	d.advanceReshareSerial()
	if err := d.issueReshareCertificates(configs); err != nil {
		return err
	}
	var recoveryKey []byte
	if d.state.ReshareSecret, recoveryKey, err = seal.GenerateMessageKey(d.env.Random); err != nil {
		return err
	}
	replacesReleaseKey := member.GetApprovedFormat() >= ledger.Format3
	transcript, err := reshare.Start(d.env.Random, member.Directory, authority, d.state.Revision, d.state.ReshareSerial, recoveryKey, replacesReleaseKey, configs)
	if err != nil {
		return err
	}
	d.state.ReshareRequest, d.state.ReshareInventory = transcript.Request, newSavedInventory(options.Inventory)
	return d.commitOutput(options.OutputDirectory, func(stagingDirectory string) (err error) {
		for _, nodeConfig := range configs {
			if plan != nil {
				err = d.writeBundle(stagingDirectory, member, plan, nodeConfig, false)
			} else {
				err = d.saveBundleConfig(stagingDirectory, nodeConfig)
			}
			if err != nil {
				return err
			}
		}
		return config.SaveReshareTranscript(filepath.Join(stagingDirectory, TranscriptName), transcript)
	})
}

// advanceReshareSerial uses the time, which also exceeds the serials that a lost copy of the directory has issued.
func (d *Directory) advanceReshareSerial() {
	d.state.ReshareSerial = max(d.state.ReshareSerial+1, uint32(d.env.Now.Unix()))
}

func (d *Directory) buildReplacements(member *provision.Member, plan *wiring.Plan, options BundleOptions) (configs []*wire.NodeConfig, _ error) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(options.NodeNames))) {
		index := slices.IndexFunc(plan.Machines, func(machine *wiring.Machine) bool { return machine.NodeName == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown node %q; \"cordon net plan\" lists the nodes", name)
		}
		nodeConfig, err := member.BuildNodeConfig(d.env, plan.Machines[index].Node, plan.GetAddress)
		if err != nil {
			return nil, err
		}
		d.setDevelopmentMode(nodeConfig, plan, options.IsDevelopment)
		configs = append(configs, nodeConfig)
	}
	return configs, nil
}

func (d *Directory) buildReplacementLike(member *provision.Member, path string) ([]*wire.NodeConfig, error) {
	earlier, err := config.ReadNodeConfig(path)
	if err != nil {
		return nil, err
	}
	nodeConfig, err := member.BuildNodeConfig(d.env, ledger.NodeID(earlier.Node), d.findOrdererAddress)
	if err != nil {
		return nil, err
	}
	nodeConfig.Peers, nodeConfig.ListenAddresses, nodeConfig.OperatorAddress = earlier.Peers, earlier.ListenAddresses, earlier.OperatorAddress
	nodeConfig.Wiring, nodeConfig.DevelopmentMode, nodeConfig.NodesOnMachine = earlier.Wiring, earlier.DevelopmentMode, earlier.NodesOnMachine
	nodeConfig.DataDirectory, nodeConfig.AdminSocket = earlier.DataDirectory, earlier.AdminSocket
	return []*wire.NodeConfig{nodeConfig}, nil
}

// joinForReshare requires that the executors have been given every key, since the survivors pass them on.
func (d *Directory) joinForReshare() (*provision.Member, error) {
	if slices.ContainsFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.hasKey) {
		return nil, errors.New("some nodes have no bundle yet; run \"cordon company bundle\" first")
	}
	if d.hasUnissuedCollections() {
		return nil, errors.New("the nodes lack a collection or a key that was accepted; update them, and then start the replacement")
	}
	d.releaseConfirmedKeys() // A replaced executor's confirmation ends, and an orderer's bundle needs the approvals of the updates.
	return d.join()
}

// FinishReshare adopts the share keys of a complete transcript, and writes to outputDirectory the updates
// with which the cluster accepts them, and every peer of a replaced executor refuses its certificate.
// The next ordinary update makes the executors erase their old shares. Until then, a repetition writes the same updates again.
func (d *Directory) FinishReshare(transcriptPath, outputDirectory string) error {
	if _, err := d.resolveOutputPath(outputDirectory); err != nil {
		return err
	}
	encoded, err := config.LoadReshareTranscript(transcriptPath)
	if err != nil {
		return err
	}
	if d.state.ShareSwitch != nil && bytes.Equal(encoded.Request, d.state.ShareSwitch.Request) {
		return d.rewriteReshareUpdates(outputDirectory)
	}
	member, err := d.joinForReshare()
	if err != nil {
		return err
	}
	transcript, err := d.verifyCompleteTranscript(member, encoded, transcriptPath)
	if err != nil {
		return err
	}
	plan, err := d.buildSavedPlan(d.state.ReshareInventory)
	if err != nil {
		return err
	}
	if err := d.adoptExecutorKeys(transcript); err != nil {
		return err
	}
	replaced := listReplacedExecutors(&transcript.Request)
	for _, node := range replaced {
		err = errors.Join(err, d.retireCertificates(node, transcript.Request.Serial))
	}
	if err := errors.Join(err, d.saveTranscript(transcript)); err != nil {
		return err
	}
	executors := slices.DeleteFunc(member.Parameters.ListCompanyNodes(member.GetID()), func(node ledger.NodeID) bool {
		return node.Role() != ledger.RoleExecutor || slices.Contains(replaced, node)
	})
	d.advanceRevision()
	d.state.Inventory = cmp.Or(d.state.ReshareInventory, d.state.Inventory)
	d.state.ReshareRequest, d.state.ReshareInventory, d.state.ReshareSecret = nil, nil, nil
	return d.commitUpdates(outputDirectory, func(stagingDirectory string) error {
		if err := d.removeReshareUpdates(); err != nil {
			return err
		}
		// The executors' updates lack the new share keys, so that no survivor switches before the filters have those.
		if err := d.writeReshareUpdates(stagingDirectory, member, plan, transcript, executors); err != nil {
			return err
		}
		// member shares these keys with the manifest.
		keys := d.state.Manifest.Company.Clusters[transcript.Cluster.Shard]
		recipients, faultBound := member.Parameters.ListOuterNeighbors(replaced[0]), member.Parameters.FilterFaults
		if transcript.Request.ReplacesReleaseKey {
			// The filters learn a new key from the orderers, so that all of them switch together.
			if err := errors.Join(d.writeReshareUpdates(stagingDirectory, member, plan, transcript, recipients), d.certifyReleaseKey(transcript)); err != nil {
				return err
			}
			recipients, faultBound = member.Parameters.ListOrderers(transcript.Cluster), member.Parameters.OrdererFaults
		} else {
			keys.PreviousShareKeys = keys.ShareKeys
		}
		keys.ShareKeys, keys.ShareGeneration = transcript.NextKeys.ShareKeys, transcript.NextKeys.ShareGeneration
		err := d.writeReshareUpdates(stagingDirectory, member, plan, transcript, recipients)
		keys.PreviousShareKeys, d.state.ShareSwitch = nil, &shareSwitch{encoded.Request, d.state.Revision, recipients, faultBound}
		return errors.Join(err, d.markReplaced(stagingDirectory, replaced...), d.signManifest())
	})
}

func listReplacedExecutors(request *wire.ReshareRequest) (nodes []ledger.NodeID) {
	cluster := ledger.ClusterID{Company: ledger.CompanyID(request.Company), Shard: int(request.Shard)}
	for index, key := range request.ReplacementKeys {
		if len(key) > 0 {
			nodes = append(nodes, cluster.Executor(index))
		}
	}
	return nodes
}

func (d *Directory) certifyReleaseKey(transcript *reshare.Transcript) error {
	authority, err := d.newAuthoritySigner()
	if err == nil {
		d.setReleaseKeys(ledger.ReplaceReleaseKey(d.state.ReleaseKeys, ledger.CertifyReleaseKey(authority, transcript.Cluster, transcript.NextKeys)))
	}
	return err
}

func (d *Directory) setReleaseKeys(certificates []*wire.ReleaseKeyCertificate) {
	d.state.ReleaseKeys, d.company.ReleaseKeys = certificates, certificates
}

// writeReshareUpdates writes updates without a TLS identity, since a survivor needs its own to recover its new share.
func (d *Directory) writeReshareUpdates(
	parentDirectory string, member *provision.Member, plan *wiring.Plan, transcript *reshare.Transcript, nodes []ledger.NodeID,
) error {
	for _, node := range nodes {
		update, err := d.buildUpdate(member, plan, node)
		if err != nil {
			return err
		}
		update.Config.Tls = nil
		if node.Role() == ledger.RoleExecutor && node.Cluster() == transcript.Cluster {
			update.ReshareTranscript = wire.Encode(transcript.Encoded)
			update.RecoverySalt = d.state.ExecutorKeys[uint32(node)].RecoverySalt
		}
		path := filepath.Join(parentDirectory, node.FormatName(d.getName()))
		if err := errors.Join(d.saveUpdate(path, &envelope.Content{Update: update}), d.keepReshareUpdate(update)); err != nil {
			return err
		}
	}
	return nil
}

func (d *Directory) getTranscriptPath(shard int, generation uint32) string {
	return filepath.Join(d.path, fmt.Sprintf("reshare-%d-%d.json", shard, generation))
}

func (d *Directory) saveTranscript(transcript *reshare.Transcript) error {
	path := d.getTranscriptPath(transcript.Cluster.Shard, transcript.NextKeys.ShareGeneration)
	return config.SaveReshareTranscript(path, transcript.Encoded)
}

// encodeLastTranscript returns the transcript that led to the current share keys of shard, or nil if the directory has none.
func (d *Directory) encodeLastTranscript(shard int) ([]byte, error) {
	transcript, err := config.LoadReshareTranscript(d.getTranscriptPath(shard, d.company.Manifest.Clusters[shard].ShareGeneration))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return wire.Encode(transcript), nil
}

func (d *Directory) verifyCompleteTranscript(member *provision.Member, encoded *wire.ReshareTranscript, path string) (*reshare.Transcript, error) {
	if len(d.state.ReshareRequest) == 0 || !bytes.Equal(encoded.Request, d.state.ReshareRequest) {
		return nil, fmt.Errorf("%s is not the transcript of the replacement in progress", path)
	}
	transcript, err := reshare.Verify(member.Directory, ledger.CompanyID(member.Manifest.Id), encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if transcript.Request.Revision != d.state.Revision {
		return nil, fmt.Errorf("updates were written after %s, which is for revision %d; apply them, and start the replacement again", path, transcript.Request.Revision)
	}
	if names := transcript.ListAwaitedNames(); len(names) > 0 {
		return nil, fmt.Errorf("%s is incomplete; run \"cordon node reshare\" on %s", path, strings.Join(names, ", "))
	}
	return transcript, nil
}
