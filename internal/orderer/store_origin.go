package orderer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// CheckStoreOrigin returns kv.ErrForeignStore if the stored block 1 of a collection follows another descriptor.
func CheckStoreOrigin(store kv.Store, directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		entry, found, err := store.Get(buildKey(keyCommit, collection.ID), 1)
		if err != nil {
			return err
		}
		var header wire.Header
		if err := ledger.DecodeHeaderFields(&header, entry.Value); err != nil {
			return markInconsistent(err)
		}
		if found && !bytes.Equal(header.ParentHash, collection.GenesisHash[:]) {
			return fmt.Errorf("%w: block 1 of collection %q follows another descriptor", kv.ErrForeignStore, collection.Name)
		}
	}
	return nil
}

// CheckStoredCollections returns kv.ErrForeignStore if store has blocks, but no state of a collection in directory.
func CheckStoredCollections(store kv.Store, directory *ledger.Directory) error {
	for _, collection := range directory.Collections {
		for _, kind := range []byte{keyCommit, keyVotingRecord} {
			if _, found, err := store.Get(buildKey(kind, collection.ID), kv.LatestVersion); err != nil || found {
				return err
			}
		}
	}
	hasBlocks := false
	err := store.Scan([]byte{keyCommit}, []byte{keyCommit + 1}, func(kv.Entry) bool {
		hasBlocks = true
		return false
	})
	if hasBlocks {
		return fmt.Errorf("%w: it has only other collections", kv.ErrForeignStore)
	}
	return err
}

// CheckStoredCluster returns kv.ErrForeignStore if store, which has format 1, has a checkpoint, or a vote for one, of
// another cluster. Without either, it checks the first blocks.
func CheckStoredCluster(store kv.Store, directory *ledger.Directory, cluster ledger.ClusterID) error {
	hasCheckpoint := false
	for _, collection := range directory.Collections {
		for _, kind := range []byte{keyCheckpoint, keyCheckpointVote} {
			entry, _, err := store.Get(buildKey(kind, collection.ID), 0)
			if err != nil {
				return err
			}
			var proof wire.StableCheckpoint
			var statement wire.Statement
			if proof.UnmarshalVT(entry.Value) != nil || statement.UnmarshalVT(proof.Statement) != nil || statement.Company == 0 {
				continue
			}
			if ledger.CompanyID(statement.Company) != cluster.Company || int(statement.Shard) != cluster.Shard {
				return fmt.Errorf("%w: it has a checkpoint of shard %d of company %d", kv.ErrForeignStore, statement.Shard, statement.Company)
			}
			hasCheckpoint = true
		}
	}
	if hasCheckpoint {
		return nil
	}
	for _, collection := range directory.Collections {
		if err := checkFirstBlocks(store, collection, cluster); err != nil {
			return err
		}
	}
	return nil
}

// maxInspectedLogBytes bounds the reads of checkFirstBlocks.
const maxInspectedLogBytes = 256 << 20

// checkFirstBlocks returns kv.ErrForeignStore if an orderer of cluster would have stored a block of epoch 0 differently.
func checkFirstBlocks(store kv.Store, collection *ledger.Collection, cluster ledger.ClusterID) error {
	isVoter := slices.Contains(collection.Committee, cluster)
	for height := uint64(1); ; height++ {
		block, err := readFormat1Block(store, collection.ID, height)
		if err != nil || block == nil || len(block.header.SeatVersions) > 0 || block.header.LogBytes > maxInspectedLogBytes {
			return err
		}
		if !block.isStoredBy(cluster, isVoter) {
			return fmt.Errorf("%w: block %d of collection %q was stored by an orderer of another cluster", kv.ErrForeignStore, height, collection.Name)
		}
	}
}

// maxInspectedBlockCount bounds the reads of checkLastBlocks, as does maxInspectedLogBytes.
const maxInspectedBlockCount = 4096

// CheckStoredVoter returns kv.ErrForeignStore if store, which has format 1, has the votes of another orderer of self's cluster.
func CheckStoredVoter(store kv.Store, directory *ledger.Directory, self ledger.NodeID) error {
	for _, collection := range directory.Collections {
		entry, found, err := store.Get(buildKey(keyVotingRecord, collection.ID), 0)
		var record wire.VotingRecord
		if found && record.UnmarshalVT(entry.Value) == nil && !record.Recovering && slices.Contains(collection.Committee, self.Cluster()) {
			err = checkLastBlocks(store, collection, self)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLastBlocks uses that a voter of v0.1.0 always stored its own attestation of a block. It stops at
// a recovery batch of self, since the earlier blocks may come from a peer's backup. It inspects only a log in epoch 0.
func checkLastBlocks(store kv.Store, collection *ledger.Collection, self ledger.NodeID) error {
	last, _, err := store.Get(buildKey(keyCommit, collection.ID), kv.LatestVersion)
	if err != nil {
		return err
	}
	isOwn := func(attestation *wire.Signature) bool { return ledger.NodeID(attestation.GetSigner()) == self }
	var logBytes uint64
	for offset := range min(last.Version, maxInspectedBlockCount) {
		block, err := readFormat1Block(store, collection.ID, last.Version-offset)
		if err != nil || block == nil || len(block.header.SeatVersions) > 0 || slices.Contains(block.recoveryOrigins, self) {
			return err
		}
		if attestations := block.delivery.Attestations; block.isDelivered && !slices.ContainsFunc(attestations, isOwn) {
			return fmt.Errorf("%w: block %d of collection %q was stored by another orderer", kv.ErrForeignStore, last.Version-offset, collection.Name)
		}
		if logBytes = max(logBytes, block.header.LogBytes); logBytes-block.header.LogBytes > maxInspectedLogBytes {
			break
		}
	}
	return nil
}

// format1Block holds the parts of a committed block that differ between the stores of orderers.
type format1Block struct {
	header         wire.Header
	delivery       wire.Delivery
	hasCertificate bool
	// hasSection is keyed by shard.
	hasSection map[int]bool
	// isDelivered is false if delivery is that of an earlier block, or empty.
	isDelivered     bool
	recoveryOrigins []ledger.NodeID
}

// isStoredBy applies the rules of v0.1.0: a voter stores the certificate and every section, and a follower only its own
// shard's section. Both store the attestations of their own company.
func (b *format1Block) isStoredBy(cluster ledger.ClusterID, isVoter bool) bool {
	for shard, section := range b.header.Sections[:max(len(b.header.Sections)-1, 0)] {
		if section.GetTransactionCount() > 0 && b.hasSection[shard] != (isVoter || shard == cluster.Shard) {
			return false
		}
	}
	return b.hasCertificate == isVoter && !slices.ContainsFunc(b.delivery.Attestations, func(attestation *wire.Signature) bool {
		return ledger.NodeID(attestation.GetSigner()).Cluster().Company != cluster.Company
	})
}

// readFormat1Block returns nil if store has no committed block at height.
func readFormat1Block(store kv.Store, collection ledger.CollectionID, height uint64) (*format1Block, error) {
	commit, found, err := store.Get(buildKey(keyCommit, collection), height)
	if err != nil || !found || commit.Version != height {
		return nil, err
	}
	hash := ledger.ComputeHash("header", commit.Value)
	key := append(binary.BigEndian.AppendUint64(buildKey(keyBlock, collection), height), hash[:]...)
	content, found, contentErr := store.Get(key, versionBlockContent)
	certificate, _, certificateErr := store.Get(key, versionBlockCertificate)
	attestations, _, attestationsErr := store.Get(buildKey(keyAttestations, collection), height)
	block := &format1Block{hasCertificate: certificate.Version == versionBlockCertificate, hasSection: map[int]bool{}}
	block.isDelivered = attestations.Version == height
	var stored wire.Block
	err = errors.Join(contentErr, certificateErr, attestationsErr, ledger.DecodeHeaderFields(&block.header, bytes.Clone(commit.Value)),
		stored.UnmarshalVTUnsafe(content.Value), block.delivery.UnmarshalVT(attestations.Value))
	for _, encoded := range stored.Batches {
		var batch wire.Batch
		if err = errors.Join(err, batch.UnmarshalVTUnsafe(encoded)); !batch.CrossShard {
			block.hasSection[ledger.NodeID(batch.Origin).Cluster().Shard] = true
		}
		if len(batch.RecoveryNonce) > 0 {
			block.recoveryOrigins = append(block.recoveryOrigins, ledger.NodeID(batch.Origin))
		}
	}
	if err != nil || !found {
		return nil, err
	}
	return block, nil
}
