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
	// attestationMarkerPrefix is that of the empty records whose position is that of a company's query for the attestation of one message.
	attestationMarkerPrefix = KeyPrefix + "a"
	// refundPrefix is that of the empty records of the messages that a departed signer has never attested.
	refundPrefix = KeyPrefix + "r"
	// markerDigestBytes is how much of the hash of an outbox key a marker's key has. A collision only prevents a refund.
	markerDigestBytes = 16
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

// BuildShardKey returns a key on shard that has no record. Every key with that prefix is on shard too.
func BuildShardKey(shard, shardCount int) []byte {
	for tag := 0; ; tag++ {
		if key := fmt.Appendf(nil, "%s{%d}", attestationMarkerPrefix, tag); ledger.ComputeShard(key, shardCount) == shard {
			return key
		}
	}
}

// BuildAttestationMarkerKey returns a key on the shard of outboxKey. If company has asked for an attestation
// while a message was open under outboxKey, the position of that key's record is above the message's.
func BuildAttestationMarkerKey(company ledger.CompanyID, outboxKey []byte, shardCount int) []byte {
	digest := hashFields("attestation-marker", outboxKey)
	return fmt.Appendf(BuildShardKey(ledger.ComputeShard(outboxKey, shardCount), shardCount), "%d/%x", company, digest[:markerDigestBytes])
}

// BuildRefundKey returns the key whose record shows that a departure has ruled out the acceptance of a message.
func BuildRefundKey(messageID []byte) []byte {
	return hex.AppendEncode([]byte(refundPrefix), messageID)
}

// FindRefundLeaf returns the leaf of the rejection of an open message, if it was sent after markerPosition.
func FindRefundLeaf(encodedRecord []byte, markerPosition uint64) (leaf ledger.Hash, found bool) {
	var record wire.MessageRecord
	if record.UnmarshalVTUnsafe(encodedRecord) != nil || record.SentPosition <= markerPosition {
		return leaf, false
	}
	return ComputeLeaf(record.Id, wire.MessageVerdict_MESSAGE_VERDICT_REJECTED), true
}

// IsUnmarked reports whether encodedRecord is an open message that another company than company has sent after markerPosition.
func IsUnmarked(encodedRecord []byte, company uint32, markerPosition uint64) bool {
	var record wire.MessageRecord
	return record.UnmarshalVTUnsafe(encodedRecord) == nil && record.SentPosition > markerPosition && record.SendingCompany != company
}
