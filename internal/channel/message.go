package channel

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Limits of a message. docs/transfers.md repeats them.
const (
	MaxNameBytes = 256
	MaxDataBytes = 128 << 10
)

// The prefixes of the system records of messages.
const (
	// KeyPrefix is common to all of them.
	KeyPrefix = "m"
	// OutboxPrefix is that of the messages that a collection has sent, and whose verdict it has not applied.
	OutboxPrefix = KeyPrefix + "o"
	inboxPrefix  = KeyPrefix + "i"
	noncePrefix  = KeyPrefix + "n"
)

// IsRecordKey reports whether key, or every key with that prefix, is a message record's.
func IsRecordKey(key []byte) bool { return bytes.HasPrefix(key, []byte(KeyPrefix)) }

// BuildOutboxKey returns the key of an open message. Only name can contain a {tag}.
func (e *End) BuildOutboxKey(name string) []byte {
	return FormatOutboxKey(hex.EncodeToString(e.key.Address), name)
}

// FormatOutboxKey is BuildOutboxKey for the end with the hexadecimal address.
func FormatOutboxKey(address, name string) []byte { return []byte(OutboxPrefix + address + name) }

// HasOutboxKey reports whether one of keys is that of a message from e.
func (e *End) HasOutboxKey(keys [][]byte) bool {
	prefix := e.BuildOutboxKey("")
	return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.HasPrefix(key, prefix) })
}

// ParseOutboxKey returns the hexadecimal address of the end, and the name, in a result of BuildOutboxKey.
func ParseOutboxKey(key string) (address, name string) {
	nameOffset := len(OutboxPrefix) + hex.EncodedLen(len(ledger.Hash{}))
	if len(key) < nameOffset {
		return "", ""
	}
	return key[len(OutboxPrefix):nameOffset], key[nameOffset:]
}

// SelectVerdictSigners returns the field of an open message's record that holds the signers of verdict.
func SelectVerdictSigners(record *wire.MessageRecord, verdict wire.MessageVerdict) *uint64 {
	if verdict == wire.MessageVerdict_MESSAGE_VERDICT_REJECTED {
		return &record.RejectionSigners
	}
	return &record.Signers
}

// BuildInboxKey returns the key of a message at its destination.
func BuildInboxKey(messageID []byte) []byte { return hex.AppendEncode([]byte(inboxPrefix), messageID) }

// BuildGenerationKey returns the key of the highest generation of cluster's release key that a delivery has shown.
func BuildGenerationKey(company ledger.CompanyID, shard uint32) []byte {
	return fmt.Appendf(nil, "%sg%d/%d", KeyPrefix, company, shard)
}

// BuildMessage returns the record of a message that e sends at position. No name is open twice at one position, so the
// nonce is unique. The salt hides both from the destination.
func (e *End) BuildMessage(name string, position uint64, data []byte) *wire.MessageRecord {
	return e.buildRecord(e.computeNonce(name, binary.BigEndian.AppendUint64(nil, position)), data)
}

// BuildFollowUpMessage is BuildMessage for the handler of a verdict in a closed copy. settledNonce is that of the verdict's
// message. The nonce is the same in all copies, although they apply that verdict at different positions, and may give it other data.
func (e *End) BuildFollowUpMessage(name string, settledNonce, data []byte) *wire.MessageRecord {
	return e.buildRecord(append(e.computeNonce(name, settledNonce), 0), data)
}

// IsFollowUpNonce reports whether nonce is from BuildFollowUpMessage. The message's ID covers that, so its signers attest it.
func IsFollowUpNonce(nonce []byte) bool { return len(nonce) == len(ledger.Hash{})+1 }

// BuildNonceKey returns the key under which e records the follow-ups that it has received with nonce.
func (e *End) BuildNonceKey(nonce []byte) []byte {
	return hex.AppendEncode([]byte(noncePrefix), e.ComputeReceivedID(nonce, nil))
}

func (e *End) computeNonce(name string, cause []byte) []byte {
	return new(hashFields("message-nonce", e.key.Salt, []byte(name), cause))[:]
}

func (e *End) buildRecord(nonce, data []byte) *wire.MessageRecord {
	return &wire.MessageRecord{Id: e.ComputeSentID(nonce, data), Nonce: nonce, Data: data}
}

// ComputeSentID returns the ID of a message from e. It covers the channel, the direction and the data.
func (e *End) ComputeSentID(nonce, data []byte) []byte {
	return e.computeMessageID(e.key.PeerAddress, nonce, data)
}

// ComputeReceivedID returns the ID of a message to e.
func (e *End) ComputeReceivedID(nonce, data []byte) []byte {
	return e.computeMessageID(e.key.Address, nonce, data)
}

func (e *End) computeMessageID(recipientAddress, nonce, data []byte) []byte {
	return new(hashFields("message-id", e.id[:], recipientAddress, nonce, data))[:]
}

// ComputeLeaf returns what a cluster attests: the verdict of a message or, without one, that the message was sent.
func ComputeLeaf(messageID []byte, verdict wire.MessageVerdict) ledger.Hash {
	return hashFields("message-leaf", messageID, binary.BigEndian.AppendUint32(nil, uint32(verdict)))
}

// FindLeaf returns the leaf of a stored record. A message that its destination has not decided has none there.
func FindLeaf(key, encodedRecord []byte) (leaf ledger.Hash, found bool) {
	var record wire.MessageRecord
	if record.UnmarshalVTUnsafe(encodedRecord) != nil || len(record.Id) == 0 {
		return leaf, false
	}
	isDecided := bytes.HasPrefix(key, []byte(inboxPrefix)) && record.Verdict != wire.MessageVerdict_MESSAGE_VERDICT_UNSPECIFIED
	return ComputeLeaf(record.Id, record.Verdict), isDecided || bytes.HasPrefix(key, []byte(OutboxPrefix))
}
