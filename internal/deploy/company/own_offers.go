package company

import (
	"fmt"
	"maps"
	"path/filepath"

	"pinegate.example/cordon/internal/crypto/seal"
)

// ownOffer holds the random parts of a proposal. Partners sign only one descriptor of a collection, so a
// directory that is restored from a backup must offer the same ones again.
type ownOffer struct {
	Offer          offer  `json:"offer"`
	DelegationSeed []byte `json:"delegation_seed"`
}

// writeOwnOffers writes the pending offers as a message to this company. Like a partner's copy, it is
// encrypted to a message key that Accept replaces.
func (d *Directory) writeOwnOffers(exchangeDirectory string) error {
	pending := d.listPending(d.getName())
	if !d.isFounded() || len(pending) == 0 {
		return nil
	}
	offers := d.readOwnOffers(exchangeDirectory)
	for _, collection := range pending {
		c := d.state.Collections[collection.Name]
		offers[collection.Name] = ownOffer{c.Offer, c.DelegationSeed}
	}
	round, err := formatOwnRound(d.state.MessageSecret)
	if err != nil {
		return err
	}
	return d.writeMessage(exchangeDirectory, round, d.getName(), offers)
}

// formatOwnRound names the message after its key, so that the next agreement does not overwrite it.
func formatOwnRound(messageSecret []byte) (string, error) {
	key, err := seal.NewCollectionKey(messageSecret)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s-%.4x", proposalRound, key.GetPublicKey()), nil
}

// readOwnOffers returns none if the message is absent or belongs to an earlier agreement.
func (d *Directory) readOwnOffers(exchangeDirectory string) map[string]ownOffer {
	offers, name := map[string]ownOffer{}, d.getName()
	for _, secret := range [][]byte{d.state.BackupMessageSecret, d.state.MessageSecret} {
		var read map[string]ownOffer
		round, err := formatOwnRound(secret)
		if err == nil && d.readMessage(filepath.Join(exchangeDirectory, formatMessageName(round, name, name)), name, &read) == nil {
			maps.Copy(offers, read)
		}
	}
	return offers
}
