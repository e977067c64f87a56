package release

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// CountReleases returns how many releases a block has. The bundle precedes the checkpoint.
func (b *Builder) CountReleases(header *ledger.Header, hasBundle bool) (count uint64) {
	if hasBundle {
		count++
	}
	if b.Directory.IsCheckpoint(header) {
		count++
	}
	return count
}

func (b *Builder) newStatement(header *ledger.Header, sequence uint64) *wire.Statement {
	return &wire.Statement{
		Collection: uint64(b.Collection.ID), Company: uint32(b.Cluster.Company), Shard: uint32(b.Cluster.Shard),
		Sequence: sequence, Height: header.Height, RestartPosition: header.Restarts.GetPosition(),
	}
}

// SignCheckpoint returns the message with this executor's share of the checkpoint at record, which must be synced.
func (b *Builder) SignCheckpoint(record *Record) *wire.Message {
	header := record.ParsedHeader
	statement := b.newStatement(header, record.Sequence)
	statement.KeyEpoch, statement.StateMac = header.KeyEpoch, b.Keys.ComputeStateMAC(header.KeyEpoch, record.Digest)
	statement.LogBytes, statement.Generation = header.LogBytes, header.GetGeneration(b.Cluster.Company)
	return b.signRelease(wire.Encode(statement), nil)
}

// signStoredReleases returns the messages with this executor's shares of a record's releases.
func (b *Builder) signStoredReleases(record *Record, bundleBody []byte) (messages []*wire.Message) {
	if len(record.BundleStatement) > 0 {
		messages = append(messages, b.signRelease(record.BundleStatement, bundleBody))
	}
	if b.Directory.IsCheckpoint(record.ParsedHeader) {
		messages = append(messages, b.SignCheckpoint(record))
	}
	return messages
}

func (b *Builder) signRelease(statement, body []byte) *wire.Message {
	release := &wire.Release{
		Statement:       statement,
		Body:            body,
		Signature:       b.Signer.Sign(ledger.FrameStatement(statement)),
		ShareGeneration: b.ShareGeneration,
	}
	if b.NextSigner != nil {
		release.NextSignature = b.NextSigner.Sign(ledger.FrameStatement(statement))
	}
	return &wire.Message{Collection: uint64(b.Collection.ID), Body: &wire.Message_Release{Release: release}}
}
