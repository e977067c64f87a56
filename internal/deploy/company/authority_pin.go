package company

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/ledger"
)

// A node takes a new authority key only with the signature of a key that it has pinned. That key derives from the
// recovery key, so the directory never holds it, and a thief of the directory can neither rotate nor change the pin.

// loadPinnedKey returns the signer and the public key that derive from the recovery key at path.
func (d *Directory) loadPinnedKey(path string) (_ crypto.Signer, pin []byte, _ error) {
	recoveryKey, err := keybackup.LoadRecoveryKey(path)
	if err != nil {
		return nil, nil, err
	}
	seed, err := hkdf.Key(sha256.New, recoveryKey.Secret, d.company.Manifest.AuthorityKey, "cordon authority pin", crypto.SeedSize)
	if err == nil {
		pin, err = crypto.DerivePublicKey(seed)
	}
	if err != nil {
		return nil, nil, err
	}
	signer, err := d.env.Suite.NewSigner(seed)
	return signer, pin, err
}

func (d *Directory) getPin() []byte {
	return ledger.GetAuthorityPin(d.company.Manifest, d.state.AuthorityPin)
}

// pinRecoveryKey makes the next bundles and updates pin the recovery key at path, unless the directory has a pin.
func (d *Directory) pinRecoveryKey(path string) error {
	_, pin, err := d.loadPinnedKey(path)
	switch nodes := d.company.Parameters.ListCompanyNodes(d.company.GetID()); {
	case err != nil:
		return err
	case len(d.getPin()) == 0:
		d.state.AuthorityPin, d.company.AuthorityPin = pin, pin
		if slices.ContainsFunc(nodes, func(node ledger.NodeID) bool { return d.findKey(node) != nil && !d.hasKey(node) }) {
			d.state.PinRevision = d.computeNextRevision()
		}
	case !bytes.Equal(pin, d.getPin()):
		d.warnings = append(d.warnings, `the nodes still pin the earlier recovery key; keep it until "cordon company rotate-authority --new-secret-key" has replaced it`)
	}
	return nil
}

// listOtherPins returns the nodes that have confirmed another pin of epoch 0 than the directory's.
func (d *Directory) listOtherPins() []ledger.NodeID {
	return slices.DeleteFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), func(node ledger.NodeID) bool {
		state, _ := d.findNodeState(node)
		return d.getAuthorityEpoch() > 0 || len(state.AuthorityPin) == 0 || len(d.state.AuthorityPin) == 0 || bytes.Equal(state.AuthorityPin, d.state.AuthorityPin)
	})
}

// checkPin requires that every node accepts an authority that the key with pin signs.
func (d *Directory) checkPin(pin []byte) error {
	const remedy = `with --unpinned, such a node needs "cordon node apply --fingerprint" on its machine`
	nodes := d.company.Parameters.ListCompanyNodes(d.company.GetID())
	switch unconfirmed := d.listUnconfirmedNodes(nodes, d.state.PinRevision); {
	case len(d.getPin()) == 0:
		return fmt.Errorf(`the nodes pin no recovery key; pass it to "cordon company protect", update the nodes, and confirm their states; %s`, remedy)
	case !bytes.Equal(pin, d.getPin()):
		return fmt.Errorf("the nodes pin another recovery key than --secret-key; %s", remedy)
	case len(d.listOtherPins()) > 0:
		return fmt.Errorf("another recovery key is pinned by %s; %s", d.formatNodeNames(d.listOtherPins()), remedy)
	case d.getAuthorityEpoch() == 0 && d.state.PinRevision > 0 && len(unconfirmed) > 0:
		return fmt.Errorf("no confirmed state shows the pinned recovery key on %s; update those nodes, and confirm their states; %s", d.formatNodeNames(unconfirmed), remedy)
	}
	return nil
}
