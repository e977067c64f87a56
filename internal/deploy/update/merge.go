package update

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// mergeConfig returns current with the changes of content. approvals is the result of extractExecutorApprovals.
// After a theft, current may have the thief's updates, so it need not be consistent with content.
func mergeConfig(current *wire.NodeConfig, content *envelope.Content, approvals []*wire.ChangeApproval) (*wire.NodeConfig, error) {
	update, changes := content.Update, content.Update.Config
	directory, err := ledger.NewDirectory(changes.GetDirectory(), crypto.NewSuite())
	if err != nil {
		return nil, err
	}
	node := ledger.NodeID(current.Node)
	if changes.Revision <= current.Revision && !content.IsAfterTheft {
		return nil, NewRevisionError(changes.Revision, current)
	}
	merged := proto.CloneOf(current)
	merged.SigningSeed = envelope.GetSeed(current)
	if err := recoverShare(merged, directory, update); err != nil {
		return nil, err
	}
	changes = addIssuedKeys(changes, update.IssuedKeys, merged, func(secret *wire.CollectionSecret) bool {
		return isAgreedKey(secret, directory, approvals)
	})
	if content.IsAfterTheft {
		err = checkSharedCollectionsKept(current, changes.Directory, directory)
	} else {
		err = checkConsistency(current, changes, directory, content.RetentionRevisions)
	}
	if err != nil {
		return nil, err
	}
	isEqual := func(a, b *wire.Restart) bool { return proto.Equal(a, b) }
	if update.RestorePlan == nil && !content.IsAfterTheft && !slices.EqualFunc(changes.Directory.Restarts, current.Directory.Restarts, isEqual) {
		return nil, errors.New("it follows an update from \"cordon company restore\" that this node lacks; apply that first, or replace the node")
	}
	merged.Revision, merged.Directory, merged.Tls = changes.Revision, changes.Directory, cmp.Or(changes.Tls, merged.Tls)
	merged.UnfinishedAdditions = changes.UnfinishedAdditions
	if len(merged.AuthorityPin) == 0 {
		merged.AuthorityPin = changes.AuthorityPin
	}
	if content.IsAfterTheft {
		merged.ClientSuspension, merged.RecoveryTimeNs = nil, 0
	}
	// A recovered or restored company directory lacks some revocations, so the node keeps its own.
	revoked, err := transport.ParseFingerprints(slices.Concat(merged.RevokedCertificates, changes.RevokedCertificates))
	if err != nil {
		return nil, err
	}
	merged.RevokedCertificates = revoked.Encode()
	merged.ClientSuspension = transport.MergeSuspensions(merged.ClientSuspension, changes.ClientSuspension)
	merged.Supplements = mergeSupplements(merged.Supplements, changes.Supplements)
	if err := mergeSecrets(merged, changes, directory); err != nil {
		return nil, err
	}
	if err := errors.Join(mergeAddresses(merged, changes), reshare.SwitchShare(merged), checkSigningKey(merged, directory), checkSecrets(merged, directory), transport.CheckIdentity(directory, node, merged.Tls)); err != nil {
		return nil, err
	}
	if err := generateUpdateSecret(merged); err != nil {
		return nil, err
	}
	// An abandoned key is kept, in case an orderer that the recovery did not read has got its approval into the log.
	merged.RecoveryTimeNs = max(merged.RecoveryTimeNs, changes.RecoveryTimeNs)
	for _, secret := range merged.CollectionSecrets {
		named := keyring.FindSecret(changes.CollectionSecrets, secret.Collection, secret.KeyEpoch)
		secret.IsAbandoned = secret.KeyEpoch > 0 && (named == nil || named.IsAbandoned)
	}
	return merged, nil
}

// mergeSupplements keeps the credentials in current if update has none, as from a company directory that may lack revocations.
func mergeSupplements(current, update *wire.SupplementSet) *wire.SupplementSet {
	if update == nil || update.Collections != nil {
		return cmp.Or(update, current)
	}
	return &wire.SupplementSet{Moves: update.Moves, Collections: current.GetCollections(), Cohorts: current.GetCohorts()}
}

// NewRevisionError explains the refusal of an update with revision, which the node with current has reached.
func NewRevisionError(revision uint64, current *wire.NodeConfig) error {
	return fmt.Errorf("it has revision %d, and the node is already at revision %d; if the company directory is from a backup, "+
		"confirm every node's state, and follow \"cordon company status\"", revision, current.Revision)
}

// isMerged reports whether current is the result of the update with changes.
func isMerged(current, changes *wire.NodeConfig) bool {
	return changes.GetNode() == current.Node && changes.GetRevision() == current.Revision &&
		proto.Equal(changes.GetDirectory(), current.Directory) && (changes.GetTls() == nil || proto.Equal(changes.Tls, current.Tls))
}

func mergeAddresses(merged, changes *wire.NodeConfig) error {
	if changes.Wiring != nil {
		merged.Wiring, merged.Peers, merged.ListenAddresses, merged.OperatorAddress = changes.Wiring, changes.Peers, changes.ListenAddresses, changes.OperatorAddress
		return nil
	}
	for _, peer := range changes.Peers {
		if slices.ContainsFunc(merged.Peers, func(known *wire.Endpoint) bool { return proto.Equal(known, peer) }) {
			continue
		}
		if merged.Wiring != nil {
			return errors.New("it has a new address of a partner, which the node's wiring lacks; write another update with --inventory")
		}
		merged.Peers = append(slices.DeleteFunc(merged.Peers, func(known *wire.Endpoint) bool { return known.Node == peer.GetNode() }), peer)
	}
	return nil
}

// checkSigningKey keeps a replaced orderer's old machine from taking its successor's update.
func checkSigningKey(merged *wire.NodeConfig, directory *ledger.Directory) error {
	node := ledger.NodeID(merged.Node)
	if node.Role() != ledger.RoleOrderer {
		return nil
	}
	signer, err := directory.Suite.NewSigner(merged.SigningSeed)
	if err != nil {
		return err
	}
	verifier, err := directory.GetOrdererVerifier(node)
	if message := ledger.FrameMessage("key-check", nil); err == nil && !verifier.Verify(message, signer.Sign(message)) {
		err = errors.New("this machine's signing key is retired; the update is for its replacement, unless signing_seed is damaged")
	}
	return err
}

// mergeSecrets adds the secrets of changes, and requires that the node has those that changes only names, unless they are abandoned.
func mergeSecrets(merged, changes *wire.NodeConfig, directory *ledger.Directory) error {
	for _, secret := range changes.CollectionSecrets {
		if secret.GetIsAbandoned() || keyring.FindSecret(merged.CollectionSecrets, secret.GetCollection(), secret.GetKeyEpoch()) != nil {
			continue
		}
		if !keyring.HasKey(secret) {
			return fmt.Errorf("key epoch %d of collection %q is in an earlier update; "+lostRotationRemedy,
				secret.GetKeyEpoch(), directory.FormatCollectionName(ledger.CollectionID(secret.GetCollection())))
		}
		merged.CollectionSecrets = append(merged.CollectionSecrets, secret)
		if _, err := keyring.LoadKey(merged, ledger.CollectionID(secret.Collection), secret.KeyEpoch); err != nil {
			return fmt.Errorf("key epoch %d of collection %q is damaged: %w",
				secret.KeyEpoch, directory.FormatCollectionName(ledger.CollectionID(secret.Collection)), err)
		}
	}
	return nil
}

func checkSecrets(merged *wire.NodeConfig, directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		hasSecret := keyring.HasKey(keyring.FindSecret(merged.CollectionSecrets, uint64(collection.ID), 0))
		if !hasSecret && ledger.NodeID(merged.Node).Role() == ledger.RoleExecutor {
			return fmt.Errorf("the secret of collection %q is in an earlier update; "+lostUpdateRemedy, collection.Name)
		}
	}
	return nil
}

// listNewCollections checks the update's assertion that the node has never run, or voted in, its new collections, and
// returns those. An orderer must not skip the update with that assertion either. It would have to recover in the
// collection, and that never ends if over f of its cluster do. An executor would lack the imported records. A node without
// data recovers anyway, and so must one with a configuration from a key backup, whose lost machine may have voted in them.
// For any other, isAfterLoss means that the operator makes the assertion for the collections of the skipped updates.
func listNewCollections(current *wire.NodeConfig, content *envelope.Content, dataDirectory string, isAfterLoss bool) ([]uint64, error) {
	update := content.Update
	earlier, earlierErr := ledger.NewDirectory(current.Directory, crypto.NewSuite())
	later, err := ledger.NewDirectory(update.Config.Directory, crypto.NewSuite())
	if err := errors.Join(earlierErr, err); err != nil {
		return nil, err
	}
	ids := slices.Clone(update.NewCollections)
	for _, id := range ids {
		if held := earlier.FindCollection(ledger.CollectionID(id)); held != nil {
			return nil, explainOldCopy(fmt.Errorf("it introduces collection %q, which the node already has", held.Name))
		}
		if later.FindCollection(ledger.CollectionID(id)) == nil {
			return nil, fmt.Errorf("it has no descriptor of its new collection with ID %d", id)
		}
	}
	if entries, _ := os.ReadDir(dataDirectory); len(entries) == 0 || content.IsFromKeyBackup || ledger.NodeID(current.Node).Role() == ledger.RoleFilter {
		return ids, nil
	}
	for _, collection := range later.Collections {
		if earlier.FindCollection(collection.ID) == nil && !slices.Contains(ids, uint64(collection.ID)) {
			if !isAfterLoss {
				return nil, fmt.Errorf("collection %q is in an earlier update; apply that one first or, "+
					"if it is lost or refused and this node has never had the collection, run \"cordon node apply --after-loss\" on its machine", collection.Name)
			}
			ids = append(ids, uint64(collection.ID))
		}
	}
	return ids, nil
}
