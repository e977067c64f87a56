package plan

import (
	"encoding/binary"

	"pinegate.example/cordon/internal/submission"
)

// The first bytes of the system keys that transactions use. Packages contract and apply have further ones.
const (
	format1OutcomeTag = 'o'
	shardDebtTag      = 'd'
	crossDebtTag      = 'x'
	clientIndexTag    = 'i'
	// No record has a key with siblingLookupTag.
	siblingLookupTag = 'n'
)

// prefixBytes is the length of a system key's tag and client.
const prefixBytes = 17

func buildClientKey(tag byte, client [prefixBytes - 1]byte, suffix []byte) []byte {
	key := append(make([]byte, 0, prefixBytes+len(suffix)), tag)
	return append(append(key, client[:]...), suffix...)
}

// BuildShardDebtKey returns the key of a client's step debt in a shard's own sections.
func BuildShardDebtKey(opened *submission.Opened) []byte {
	return buildClientKey(shardDebtTag, opened.GetClientID(), nil)
}

// locateCrossDebt selects the shard by the client alone, so that its rate limit does not grow with shardCount.
func locateCrossDebt(opened *submission.Opened, shardCount int) (shard int, name []byte) {
	return int(
			binary.BigEndian.Uint16(opened.ClientHash[:]),
		) % shardCount, buildClientKey(
			crossDebtTag,
			opened.GetClientID(),
			nil,
		)
}
