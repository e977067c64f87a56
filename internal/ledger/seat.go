package ledger

import (
	"fmt"
	"sync"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// Seat is the cluster that orders a collection for one member, with the keys that vote.
type Seat struct {
	Cluster    ClusterID
	Generation uint32
	keys       [][]byte
	verifiers  []lazyVerifier
	// getDelegationVerifier is nil unless the seat is that of a descriptor, and has a delegation key.
	getDelegationVerifier lazyVerifier
}

// lazyVerifier parses its key on first use, since a node uses few of the keys that it knows.
type lazyVerifier func() (crypto.Verifier, error)

// getLazyVerifier returns one verifier for each key, however many seats have it.
func (d *Directory) getLazyVerifier(key []byte) lazyVerifier {
	verifier, _ := d.verifierByKey.LoadOrStore(string(key), lazyVerifier(sync.OnceValues(func() (crypto.Verifier, error) {
		return d.Suite.NewVerifier(key)
	})))
	return verifier.(lazyVerifier)
}

// BuildSeat returns a seat of revision 0 with the current keys of a shard of manifest.
func BuildSeat(manifest *wire.Company, shard int) *wire.Seat {
	return &wire.Seat{
		Company: manifest.Id, Shard: uint32(shard),
		OrdererKeys: manifest.Clusters[shard].OrdererKeys, Generation: uint32(len(manifest.RetiredKeys)),
	}
}

// CheckSeat verifies that seat names a shard, and has a key for each of its orderers.
func (p Parameters) CheckSeat(seat *wire.Seat) error {
	if int(seat.GetShard()) >= p.ShardCount || len(seat.GetOrdererKeys()) != p.OrdererCount() {
		return fmt.Errorf("seat has shard %d and %d keys, expected a shard below %d and %d keys",
			seat.GetShard(), len(seat.GetOrdererKeys()), p.ShardCount, p.OrdererCount())
	}
	return nil
}

// NewSeat takes a seat that has passed CheckSeat.
func (d *Directory) NewSeat(encoded *wire.Seat) *Seat {
	seat := &Seat{Cluster: ClusterID{CompanyID(encoded.Company), int(encoded.Shard)}, Generation: encoded.Generation, keys: encoded.OrdererKeys}
	for _, key := range encoded.OrdererKeys {
		seat.verifiers = append(seat.verifiers, d.getLazyVerifier(key))
	}
	return seat
}

// GetVerifier returns the verifier of the votes of the seat's orderer with the given index.
func (s *Seat) GetVerifier(index int) (crypto.Verifier, error) { return s.verifiers[index]() }

// EndsEpoch reports whether the block replaces a seat or changes the membership.
func (h *Header) EndsEpoch() bool {
	return h.Change != nil && (h.Change.GetNewSeat() != nil || h.Change.membership != nil)
}

// getSeatVersion returns the version, with this block's change, of the seat with the given index.
func (h *Header) getSeatVersion(seat int) *wire.SeatVersion {
	if len(h.SeatVersions) > 0 {
		return h.SeatVersions[seat]
	}
	return &wire.SeatVersion{Generation: h.collection.Seats[seat].Generation}
}

// listSeatVersions returns a new slice that is aligned with listSeatOwners.
func (h *Header) listSeatVersions() []*wire.SeatVersion {
	versions := make([]*wire.SeatVersion, h.countSeatOwners())
	for index := range versions {
		versions[index] = h.getSeatVersion(index)
	}
	return versions
}

// GetGeneration returns the generation of a member's orderer keys that attests the block.
func (h *Header) GetGeneration(company CompanyID) uint32 {
	switch seat := h.findSeatIndex(company); {
	case seat < 0:
		return 0
	case seat >= len(h.collection.Seats):
		return h.SeatVersions[seat].Generation
	case len(h.SeatVersions) > 0:
		return max(h.collection.Seats[seat].Generation, h.SeatVersions[seat].Generation)
	default:
		return h.collection.Seats[seat].Generation
	}
}
