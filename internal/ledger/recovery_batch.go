package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// EncodeRecoveryBatch returns the signed, empty batch by which an orderer that lost its disk rejoins collection.
func EncodeRecoveryBatch(signer crypto.Signer, collection CollectionID, origin NodeID, baseHeight uint64, nonce []byte) []byte {
	fields, message := frameRecoveryBatch(collection, origin, baseHeight, nonce)
	fields.RecoverySignature = signer.Sign(message)
	return wire.Encode(fields)
}

// frameRecoveryBatch returns the unsigned batch, and the message that its origin signs.
func frameRecoveryBatch(collection CollectionID, origin NodeID, baseHeight uint64, nonce []byte) (*wire.Batch, []byte) {
	fields := &wire.Batch{Origin: uint32(origin), CrossShard: true, BaseHeight: baseHeight, RecoveryNonce: nonce}
	return fields, FrameMessage("recovery-batch", binary.BigEndian.AppendUint64(wire.Encode(fields), uint64(collection)))
}

// VerifyRecoveryBatch checks that a recovery batch is what its origin signed, with a key that is valid in
// generation. The encoding must be canonical, so that nobody can replay the signature under another digest.
func (d *Directory) VerifyRecoveryBatch(collection CollectionID, generation uint32, batch *Batch) error {
	var received wire.Batch
	if err := received.UnmarshalVTUnsafe(batch.Encoded); err != nil {
		return fmt.Errorf("decode batch: %w", err)
	}
	fields, message := frameRecoveryBatch(collection, batch.Origin, batch.BaseHeight, received.RecoveryNonce)
	fields.RecoverySignature = received.RecoverySignature
	if !bytes.Equal(wire.Encode(fields), batch.Encoded) {
		return errors.New("recovery batch is not encoded canonically")
	}
	signature := &wire.Signature{Signer: received.Origin, Signature: received.RecoverySignature}
	return d.VerifyOrdererSignatures(generation, message, []*wire.Signature{signature})
}
