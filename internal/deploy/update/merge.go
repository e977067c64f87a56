package update

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// mergeConfig returns current with the changes of update.
func mergeConfig(current *wire.NodeConfig, update *wire.NodeUpdate) (*wire.NodeConfig, error) {
	changes := update.Config
	directory, err := ledger.NewDirectory(changes.GetDirectory(), crypto.NewSuite())
	if err != nil {
		return nil, err
	}
	node := ledger.NodeID(current.Node)
	switch {
	case changes.Node != current.Node:
		return nil, fmt.Errorf("it is for %s, but this node is %s", directory.FormatNodeName(ledger.NodeID(changes.Node)), directory.FormatNodeName(node))
	case !bytes.Equal(findAuthorityKey(changes), findAuthorityKey(current)):
		return nil, errors.New("it is from another company directory")
	case changes.Revision <= current.Revision:
		return nil, fmt.Errorf("it has revision %d, and the node is already at revision %d", changes.Revision, current.Revision)
	}
	if err := checkConsistency(current, changes, directory); err != nil {
		return nil, err
	}
	merged := proto.CloneOf(current)
	if err := recoverShare(merged, directory, update.ReshareTranscript); err != nil {
		return nil, err
	}
	merged.Revision, merged.Directory, merged.Tls = changes.Revision, changes.Directory, cmp.Or(changes.Tls, merged.Tls)
	if err := mergeSecrets(merged, changes, directory); err != nil {
		return nil, err
	}
	if err := errors.Join(mergeAddresses(merged, changes), reshare.SwitchShare(merged), checkSigningKey(merged, directory), checkSecrets(merged, directory), transport.CheckIdentity(directory, node, merged.Tls)); err != nil {
		return nil, err
	}
	return merged, nil
}

func findAuthorityKey(nodeConfig *wire.NodeConfig) []byte {
	for _, company := range nodeConfig.Directory.GetCompanies() {
		if ledger.CompanyID(company.GetId()) == ledger.NodeID(nodeConfig.Node).Cluster().Company {
			return company.AuthorityKey
		}
	}
	return nil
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
		err = errors.New("this machine's signing key is retired; the update is for its replacement")
	}
	return err
}

// mergeSecrets adds the secrets of changes, and requires that the node has those that changes only names.
func mergeSecrets(merged, changes *wire.NodeConfig, directory *ledger.Directory) error {
	for _, secret := range changes.CollectionSecrets {
		if keyring.FindSecret(merged.CollectionSecrets, secret.GetCollection(), secret.GetKeyEpoch()) != nil {
			continue
		}
		if !keyring.HasKey(secret) {
			return fmt.Errorf("key epoch %d of collection %q is in an earlier update; apply that one first",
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
		hasSecret := slices.ContainsFunc(merged.CollectionSecrets, func(secret *wire.CollectionSecret) bool { return secret.GetCollection() == uint64(collection.ID) })
		if !hasSecret && ledger.NodeID(merged.Node).Role() == ledger.RoleExecutor {
			return fmt.Errorf("the secret of collection %q is in an earlier update; apply that one first", collection.Name)
		}
	}
	return nil
}

// checkNewCollections checks the update's assertion that the node has never run, or voted in, its new collections.
// An orderer must not skip the update with that assertion either. It would have to recover in the collection, and that
// never ends if over f of its cluster do. One without data recovers anyway.
func checkNewCollections(current *wire.NodeConfig, update *wire.NodeUpdate, dataDirectory string) error {
	earlier, earlierErr := ledger.NewDirectory(current.Directory, crypto.NewSuite())
	later, err := ledger.NewDirectory(update.Config.Directory, crypto.NewSuite())
	if err := errors.Join(earlierErr, err); err != nil {
		return err
	}
	for _, id := range update.NewCollections {
		if held := earlier.FindCollection(ledger.CollectionID(id)); held != nil {
			return explainOldCopy(fmt.Errorf("it introduces collection %q, which the node already has", held.Name))
		}
	}
	if entries, _ := os.ReadDir(dataDirectory); len(entries) == 0 || ledger.NodeID(current.Node).Role() != ledger.RoleOrderer {
		return nil
	}
	for _, collection := range later.Collections {
		if earlier.FindCollection(collection.ID) == nil && !slices.Contains(update.NewCollections, uint64(collection.ID)) {
			return fmt.Errorf("collection %q is in an earlier update; apply that one first or, if it is lost, stop this orderer and empty its data directory", collection.Name)
		}
	}
	return nil
}
