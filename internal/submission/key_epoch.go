package submission

import (
	"bytes"
	"errors"
	"io"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A submission that names another key epoch than its block is not decrypted. Each of its
// replies is a key notice: the block's public key, in clear, certified like any other reply.

// PublicKey is a collection's public key in one key epoch.
type PublicKey struct {
	Epoch uint32
	Bytes []byte
}

// SealKeyProbe returns a submission without content, to which cluster replies with a key notice.
func SealKeyProbe(random io.Reader, suite crypto.Suite, collection *ledger.Collection, cluster ledger.ClusterID, expiry time.Time) (*Sealed, error) {
	encoded, err := ledger.KeyProbe{Collection: collection.ID, Cluster: cluster, Expiry: expiry}.Sign(random, suite)
	if err != nil {
		return nil, err
	}
	return &Sealed{
		Encoded: encoded, ID: ledger.ComputeSubmissionID(encoded), Cluster: cluster,
		session: &Session{Key: PublicKey{Epoch: ledger.ProbeKeyEpoch}, collection: collection}, transactions: make([]*contract.Transaction, 1),
	}, nil
}

// GetKeyEpoch returns the epoch of the key that the submission is encrypted to.
func (s *Sealed) GetKeyEpoch() uint32 { return s.session.Key.Epoch }

func (o *Opened) buildKeyNotice(position uint64) []byte {
	id := o.GetID()
	return wire.Encode(&wire.Reply{Position: position, Commitment: id[:], KeyEpoch: o.opener.keyEpoch, PublicKey: o.opener.key.GetPublicKey()})
}

func (s *Sealed) openKeyNotice(receipt *Receipt, reply *wire.Reply) error {
	if !bytes.Equal(reply.Commitment, s.ID[:]) || len(reply.PublicKey) != seal.PublicKeySize {
		return errors.New("reply is not a key notice for this submission")
	}
	receipt.Result.Verdict, receipt.Result.Reason = wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_WRONG_KEY_EPOCH
	receipt.Position, receipt.Key = reply.Position, PublicKey{reply.KeyEpoch, bytes.Clone(reply.PublicKey)}
	return nil
}
