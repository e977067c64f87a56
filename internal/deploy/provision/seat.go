package provision

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// GetSeat returns the company's last approved seat in one of its collections, without its keys.
func (m *Member) GetSeat(collection *ledger.Collection) *wire.Seat {
	for _, approval := range m.Directory.FindCollection(collection.ID).Approvals {
		if seat := approval.Seat; seat != nil {
			return &wire.Seat{Shard: seat.Shard, Generation: seat.Generation, Revision: seat.Revision}
		}
	}
	seat := collection.FindFirstSeat(m.GetID())
	return &wire.Seat{Shard: uint32(seat.Cluster.Shard), Generation: seat.Generation}
}

// BuildSeatChange returns the change that seats the current orderers of shard in collection, or nil if it is approved already.
// A joining member's first change keeps its orderers, and makes them count for quorums.
func (m *Member) BuildSeatChange(collection *ledger.Collection, shard int) *wire.Change {
	earlier, seat := m.GetSeat(collection), ledger.BuildSeat(m.Manifest, shard)
	isJoining := earlier.Revision == 0 && ledger.NewGenesisHeader(collection).IsJoining(m.GetID())
	if seat.Shard == earlier.Shard && seat.Generation == earlier.Generation && !isJoining {
		return nil
	}
	seat.Revision = earlier.Revision + 1
	return &wire.Change{Collection: uint64(collection.ID), Seat: seat}
}

// ListSeatChanges returns a change for each collection whose seat is of an earlier generation than the company.
func (m *Member) ListSeatChanges() (changes []*wire.Change) {
	for _, collection := range m.Directory.Collections {
		if change := m.BuildSeatChange(collection, int(m.GetSeat(collection).Shard)); change != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

// ReplaceOrdererKey returns the member in its next generation, in which orderer has a new key.
// The logs learn of it through ListSeatChanges.
func (m *Member) ReplaceOrdererKey(env Environment, orderer ledger.NodeID) (*Member, error) {
	if m.Parameters.OrdererFaults == 0 {
		return nil, fmt.Errorf("%s cannot be replaced: with a fault bound of 0, no other orderer has its blocks", orderer.FormatName(m.Manifest.Name))
	}
	seed, publicKey, err := crypto.GenerateSigningKey(env.Random)
	if err != nil {
		return nil, fmt.Errorf("generate key of %s: %w", orderer.FormatName(m.Manifest.Name), err)
	}
	company, shard := *m.Company, orderer.Cluster().Shard
	company.Manifest, company.Clusters = proto.CloneOf(m.Manifest), slices.Clone(m.Clusters)
	keys, secrets := company.Manifest.Clusters[shard].OrdererKeys, &company.Clusters[shard]
	company.Manifest.RetiredKeys = append(company.Manifest.RetiredKeys, &wire.RetiredKey{Orderer: uint32(orderer), Key: keys[orderer.Index()]})
	secrets.OrdererSeeds = slices.Clone(secrets.OrdererSeeds)
	keys[orderer.Index()], secrets.OrdererSeeds[orderer.Index()] = publicKey, seed
	return m.replaceCompany(env, &company)
}

// RefuseRetiredKeys returns the member whose nodes refuse every key that it has retired.
func (m *Member) RefuseRetiredKeys(env Environment) (*Member, error) {
	company := *m.Company
	company.RefusedKeyCount = uint32(len(m.Manifest.RetiredKeys))
	return m.replaceCompany(env, &company)
}

// replaceCompany returns company with the collections of m.
func (m *Member) replaceCompany(env Environment, company *Company) (*Member, error) {
	var agreements []Agreement
	for _, collection := range m.Directory.Collections {
		agreements = append(agreements, m.agreements[collection.ID])
	}
	return company.Join(env, slices.Collect(maps.Values(m.manifests)), agreements)
}
