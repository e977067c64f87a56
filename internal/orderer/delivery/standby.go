package delivery

// AttestAsStandby runs at a follower whose seat is disconnected, once its committed blocks through height are durable.
// Its own cluster then attests those blocks, as the seat would have.
func (d *Deliverer) AttestAsStandby(height uint64) {
	a := d.attester
	if height <= a.standbyHeight {
		return
	}
	firstHeight := max(a.standbyHeight, d.log.GetDelivered().Height) + 1
	a.standbyHeight, a.attestedHeight = height, max(a.attestedHeight, height)
	a.signAndSend(firstHeight, maxAttestationsAhead, a.clusterPeers...)
	a.deliverAttested()
}

// GetStandbyHeight returns the highest argument of AttestAsStandby.
func (d *Deliverer) GetStandbyHeight() uint64 { return d.attester.standbyHeight }

// canAttest reports whether this cluster attests the block at height, once it is durable.
func (a *attester) canAttest(height uint64) bool {
	return height <= a.standbyHeight || a.isVoterAt(height)
}
