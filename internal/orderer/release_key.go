package orderer

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func (o *Orderer) getReleaseKey() *ledger.ReleaseKey { return o.releaseKey }

// adoptReleaseKey takes a later release key that a filter has learned from another orderer, and probes all filters with it.
func (o *Orderer) adoptReleaseKey(announcement *wire.ReleaseKeyAnnouncement) error {
	key, err := o.directory.AdvanceReleaseKey(o.self.Cluster(), o.releaseKey, announcement)
	if key == o.releaseKey {
		return err
	}
	o.releaseKey = key
	for _, log := range o.logs {
		for _, filter := range o.directory.ListInnerNeighbors(o.self) {
			log.firewall.senders.HandleLinkUp(filter)
		}
	}
	return nil
}
