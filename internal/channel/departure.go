package channel

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A signer has departed from an end once a minority has closed its copy of that end's collection. It can then neither
// deliver a message nor attest a verdict. The other end may still refund each message that the signer has never attested.

const (
	// departurePrefix is that of no record. A get of such a key asks a copy to attest its owner's departure.
	departurePrefix = KeyPrefix + "d"
	// attestationMarkerPrefix is that of the records whose position is that of a company's last query for an attestation.
	attestationMarkerPrefix = KeyPrefix + "a"
)

// BuildDepartureKey returns the key whose attestation shows that a signer has departed from e.
func (e *End) BuildDepartureKey() []byte {
	return hex.AppendEncode([]byte(departurePrefix), e.key.Address)
}

// ParseDepartureKey returns the hexadecimal address in a result of BuildDepartureKey.
func ParseDepartureKey(key []byte) (address []byte, found bool) {
	return bytes.CutPrefix(key, []byte(departurePrefix))
}

// ComputeDepartureLeaf returns what a cluster attests for a result of BuildDepartureKey.
func ComputeDepartureLeaf(key []byte) ledger.Hash { return hashFields("departure-leaf", key) }

// ComputePeerDepartureLeaf returns the leaf of a departure from the other end of e's channel.
func (e *End) ComputePeerDepartureLeaf() ledger.Hash {
	return ComputeDepartureLeaf(hex.AppendEncode([]byte(departurePrefix), e.key.PeerAddress))
}

// BuildAttestationMarkerKey returns a key on shard. Its record has the position at which company last asked that shard to
// attest a message from the end with the hexadecimal address. The empty address stands for all ends that are not installed.
func BuildAttestationMarkerKey(company ledger.CompanyID, address string, shard, shardCount int) []byte {
	for tag := 0; ; tag++ {
		if key := fmt.Appendf(nil, "%s{%d}", attestationMarkerPrefix, tag); ledger.ComputeShard(key, shardCount) == shard {
			return fmt.Appendf(key, "%d/%s", company, address)
		}
	}
}

// FindRefundLeaf returns the leaf of the rejection of an open message, if the signer of departure has never attested that message.
func FindRefundLeaf(departure *wire.SignerDeparture, encodedRecord []byte) (leaf ledger.Hash, found bool) {
	var record wire.MessageRecord
	if record.UnmarshalVTUnsafe(encodedRecord) != nil || record.SentPosition <= departure.LastAttestedPosition {
		return leaf, false
	}
	return ComputeLeaf(record.Id, wire.MessageVerdict_MESSAGE_VERDICT_REJECTED), true
}

// IsUnmarked reports whether encodedRecord is an open message that another company than company has sent after markerPosition.
func IsUnmarked(encodedRecord []byte, company uint32, markerPosition uint64) bool {
	var record wire.MessageRecord
	return record.UnmarshalVTUnsafe(encodedRecord) == nil && record.SentPosition > markerPosition && record.SendingCompany != company
}
