package ledger

import (
	"bytes"
	"slices"
)

// A signature does not show when it was made, so stolen retired keys could attest a block of their generation that never
// committed. Once a replacement is complete, its retired key is therefore refused, and the orderers renew its attestations.

// RefuseKeys refuses lastKey, unless it is empty, and the keys that its company retired earlier. d must not be in use yet.
func (d *Directory) RefuseKeys(lastKey []byte) {
	for _, company := range d.Companies {
		isLast := func(key retiredKey) bool { return len(lastKey) > 0 && bytes.Equal(key.publicKey, lastKey) }
		company.refusedKeyCount = uint32(slices.IndexFunc(company.retiredKeys, isLast) + 1)
	}
}

// GetRefusedKeyCount returns the number of the company's retired keys that are refused.
func (c *Company) GetRefusedKeyCount() uint32 { return c.refusedKeyCount }

// HasRefusedKey reports whether an orderer of cluster had a key in generation that is now refused.
func (c *Company) HasRefusedKey(cluster ClusterID, generation uint32) bool {
	return slices.ContainsFunc(c.retiredKeys[min(generation, c.refusedKeyCount):c.refusedKeyCount], func(key retiredKey) bool {
		return key.orderer.Cluster() == cluster
	})
}

// GetAttestingGeneration returns the lowest generation whose keys may attest a block or checkpoint of generation for company.
func (d *Directory) GetAttestingGeneration(company CompanyID, generation uint32) uint32 {
	if found := d.FindCompany(company); found != nil && !d.trustsRetiredKeys {
		return max(generation, found.refusedKeyCount)
	}
	return generation
}

// TrustRetiredKeys returns a view of d that refuses no key. It is for data whose
// authenticity has another proof: the node's own disk, or the hash in a later block.
func (d *Directory) TrustRetiredKeys() *Directory {
	view := *d
	view.trustsRetiredKeys = true
	return &view
}
