package consensus

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// IncarnationList has at most one incarnation per orderer. Records and messages share it, so it is immutable.
type IncarnationList []*wire.Incarnation

// SignDeferredIncarnation returns an incarnation of config.Self for an epoch in which it cannot vote.
// The height of its recovery orders it.
func SignDeferredIncarnation(config Config, epoch uint32, height uint64) *wire.Incarnation {
	return signIncarnation(config, config.Signer, epoch, height+1)
}

func signIncarnation(config Config, signer crypto.Signer, epoch uint32, number uint64) *wire.Incarnation {
	incarnation := &wire.Incarnation{Epoch: epoch, Number: number}
	signature := signer.Sign(frameIncarnation(config.Collection.ID, incarnation))
	incarnation.Signature = &wire.Signature{Signer: uint32(config.Self), Signature: signature}
	return incarnation
}

func frameIncarnation(collection ledger.CollectionID, incarnation *wire.Incarnation) []byte {
	return frameNumbers("incarnation", uint64(collection), uint64(incarnation.GetEpoch()), incarnation.GetNumber())
}

func getIncarnationVoter(incarnation *wire.Incarnation) ledger.NodeID {
	return ledger.NodeID(incarnation.GetSignature().GetSigner())
}

// compareIncarnations takes nil for the incarnation of a provisioned disk.
func compareIncarnations(a, b *wire.Incarnation) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetNumber(), b.GetNumber()))
}

// copyIncarnation omits unknown fields, which the signature does not cover, and which may be of any size.
func copyIncarnation(incarnation *wire.Incarnation) *wire.Incarnation {
	return &wire.Incarnation{Epoch: incarnation.Epoch, Number: incarnation.Number, Signature: ledger.CopySignature(incarnation.Signature)}
}

// dropDelegation returns incarnation without the certificate of a delegated key, which only the first epoch accepts.
func dropDelegation(incarnation *wire.Incarnation) *wire.Incarnation {
	if signature := incarnation.GetSignature().GetSignature(); len(signature) > crypto.SignatureSize {
		plain := &wire.Signature{Signer: incarnation.Signature.Signer, Signature: signature[:crypto.SignatureSize]}
		return &wire.Incarnation{Epoch: incarnation.Epoch, Number: incarnation.Number, Signature: plain}
	}
	return incarnation
}

func (l IncarnationList) findIncarnation(voter ledger.NodeID) *wire.Incarnation {
	for _, incarnation := range l {
		if getIncarnationVoter(incarnation) == voter {
			return incarnation
		}
	}
	return nil
}

// IsBehind reports whether other has a later incarnation of orderer than l.
func (l IncarnationList) IsBehind(other IncarnationList, orderer ledger.NodeID) bool {
	return compareIncarnations(l.findIncarnation(orderer), other.findIncarnation(orderer)) < 0
}

// DropOrderer returns a copy of l without the incarnation of orderer.
func (l IncarnationList) DropOrderer(orderer ledger.NodeID) IncarnationList {
	return slices.DeleteFunc(slices.Clone(l), func(i *wire.Incarnation) bool { return getIncarnationVoter(i) == orderer })
}

// DropSignatures returns a copy of l for comparisons, which retains no part of a message's frame.
func (l IncarnationList) DropSignatures() (copies IncarnationList) {
	for _, stated := range l {
		signer := &wire.Signature{Signer: stated.GetSignature().GetSigner()}
		copies = append(copies, &wire.Incarnation{Epoch: stated.GetEpoch(), Number: stated.GetNumber(), Signature: signer})
	}
	return copies
}

// SelectCluster returns the incarnations of the orderers of cluster.
func (l IncarnationList) SelectCluster(cluster ledger.ClusterID) IncarnationList {
	return slices.DeleteFunc(slices.Clone(l), func(i *wire.Incarnation) bool { return getIncarnationVoter(i).Cluster() != cluster })
}

// DropRetired returns a copy of l without the incarnations that retired keys of config.Self's cluster have signed.
func (l IncarnationList) DropRetired(config Config) IncarnationList {
	return slices.DeleteFunc(slices.Clone(l), func(i *wire.Incarnation) bool {
		return getIncarnationVoter(i).Cluster() == config.Self.Cluster() && !isSignedByCurrentKey(config, i)
	})
}

// MergeCluster returns l with the later ones of received that current keys of config.Self's cluster have signed, and their signers.
func (l IncarnationList) MergeCluster(config Config, received IncarnationList) (merged IncarnationList, signers []ledger.NodeID) {
	for _, incarnation := range received.SelectCluster(config.Self.Cluster()) {
		signer := getIncarnationVoter(incarnation)
		if compareIncarnations(incarnation, l.findIncarnation(signer)) > 0 && isSignedByCurrentKey(config, incarnation) {
			l, signers = append(l.DropOrderer(signer), copyIncarnation(dropDelegation(incarnation))), append(signers, signer)
		}
	}
	return l, signers
}

func isSignedByCurrentKey(config Config, incarnation *wire.Incarnation) bool {
	verifier, err := config.Directory.GetOrdererVerifier(getIncarnationVoter(incarnation))
	message := frameIncarnation(config.Collection.ID, incarnation)
	return err == nil && verifier.Verify(message, dropDelegation(incarnation).GetSignature().GetSignature())
}
