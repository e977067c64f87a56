package company

import "path/filepath"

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
	return d.writeMessage(exchangeDirectory, proposalRound, d.getName(), offers)
}

// readOwnOffers returns none if the message is absent or belongs to an earlier agreement.
func (d *Directory) readOwnOffers(exchangeDirectory string) map[string]ownOffer {
	offers, name := map[string]ownOffer{}, d.getName()
	if d.readMessage(filepath.Join(exchangeDirectory, formatMessageName(proposalRound, name, name)), name, &offers) != nil {
		clear(offers)
	}
	return offers
}
