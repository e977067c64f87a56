package submission

import (
	"bytes"
	"encoding/binary"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
)

// The statements of a request precede its CertifiedRequest, as fields that an earlier format skips.
const (
	// keyClaimedPrefix stands for Draft.IsKeyClaimed. It is field 5 with the varint 1.
	keyClaimedPrefix = "\x28\x01"
	// checkedShardsTag is that of field 6, a varint with Draft.CheckedShards. It follows keyClaimedPrefix.
	checkedShardsTag = "\x30"
	// announcementPrefix begins field 7, with the 32 bytes of an announced encapsulation. It is the last statement.
	announcementPrefix = "\x3a\x20"
)

func (d *Draft) appendStatements(prefix, announced []byte) []byte {
	if d.IsKeyClaimed {
		prefix = append(prefix, keyClaimedPrefix...)
	}
	if d.CheckedShards != 0 {
		prefix = binary.AppendUvarint(append(prefix, checkedShardsTag...), d.CheckedShards)
	}
	if announced != nil {
		prefix = append(append(prefix, announcementPrefix...), announced...)
	}
	return prefix
}

func (o *Opened) parseStatements(plaintext []byte) {
	plaintext, o.IsKeyClaimed = bytes.CutPrefix(plaintext, []byte(keyClaimedPrefix))
	if encoded, found := bytes.CutPrefix(plaintext, []byte(checkedShardsTag)); found {
		var size int
		o.checkedShards, size = binary.Uvarint(encoded) // An invalid varint names no shard.
		plaintext = encoded[max(size, 0):]
	}
	if encoded, found := bytes.CutPrefix(plaintext, []byte(announcementPrefix)); found && len(encoded) >= seal.EncapsulationSize {
		o.announced = new(seal.Encapsulation(encoded))
	}
}

// GetCheckedShards returns the Draft.CheckedShards that apply to the well-formed transaction at index, in a block with rules.
func (o *Opened) GetCheckedShards(index int, rules *ledger.Rules) uint64 {
	if t := o.Transactions[index]; o.checkedShards == 0 || !rules.ChecksOtherEncodings || !t.HasCall() || t.IsReadOnly() {
		return 0
	}
	return o.checkedShards & (1<<o.opener.directory.ShardCount - 1)
}
