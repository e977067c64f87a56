package orderer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/rejoin"
)

func (o *Orderer) buildRejoinConfig() rejoin.Config {
	return rejoin.Config{Self: o.self, Directory: o.directory, ClusterPeers: o.clusterPeers, Fetcher: o.fetcher}
}

// needsAnchors reports whether the disk has neither a voting record nor a block, and peers can supply anchors.
func (o *Orderer) needsAnchors() (bool, error) {
	for _, collection := range o.directory.Collections {
		store := newLogStore(o, collection)
		height, heightErr := store.readLastHeight(keyCommit)
		hasRecord, recordErr := store.hasVotes()
		if err := errors.Join(heightErr, recordErr); err != nil {
			return false, fmt.Errorf("load collection %s: %w", collection.Name, err)
		}
		if hasRecord || height > 0 {
			return false, nil
		}
	}
	return len(o.directory.Collections) > 0 && len(o.clusterPeers) > 0, nil
}

// startAtAnchors stores the anchors, atomically since in one event, and then starts the logs as after a restart.
func (o *Orderer) startAtAnchors(anchors map[ledger.CollectionID]*rejoin.Anchor) {
	for _, collection := range o.directory.Collections {
		if anchor := anchors[collection.ID]; anchor != nil {
			o.env.Logger().Info("starting at an anchor", "collection", collection.Name, "height", anchor.Header.Height)
			newLogStore(o, collection).saveAnchor(anchor)
		}
	}
	o.disk.AwaitSync(o.disk.CountWrites(), func() {
		if err := o.loadLogs(); err != nil {
			o.env.Fail(err)
			return
		}
		o.anchorFetcher = nil
		o.Start()
	})
}

func (o *Orderer) getStatusWithoutLogs() (status node.Status) {
	for _, collection := range o.directory.Collections {
		status.Collections = append(status.Collections, node.CollectionStatus{
			Name: collection.Name, WaitingFor: "a recent block from this cluster's other orderers, since this orderer's disk is empty",
		})
	}
	return status
}

func (s *logStore) saveAnchor(anchor *rejoin.Anchor) {
	for epoch, proof := range anchor.EpochEnds {
		s.SaveEpochEnd(consensus.GetFirstEpoch(s.collection)+uint32(epoch), proof)
		s.saveAttestations(anchor.EndBlocks[epoch].Header.Height, anchor.EndBlocks[epoch].Attestations)
	}
	s.saveFirstBlocks(&anchor.Block)
}

// saveFirstBlocks writes delivered blocks in descending height, below every stored one.
func (s *logStore) saveFirstBlocks(blocks ...*rejoin.Block) (firstHeight uint64) {
	for _, block := range blocks {
		firstHeight = block.Header.Height
		s.saveContent(&block.Block)
		s.saveUnconfirmedHeights(&block.Block)
		s.SaveCommit(&block.Block)
		s.saveAttestations(firstHeight, block.Attestations)
	}
	s.disk.SetRecord(s.buildKey(keyFirstHeight), 0, binary.BigEndian.AppendUint64(nil, firstHeight))
	return firstHeight
}

// readHeight returns the height in the record of kind, or the collection's first height if there is none.
func (r recordReader) readHeight(kind byte) (uint64, error) {
	value, found, err := r.source.GetRecord(r.buildKey(kind), 0)
	if err != nil || !found {
		return r.collection.GetFirstHeight(), err
	}
	if len(value) != 8 {
		return 1, markInconsistent(fmt.Errorf("record %q has %d bytes, expected 8", kind, len(value)))
	}
	return binary.BigEndian.Uint64(value), nil
}

// prependBlocks lowers the first height only once blocks are durable, since an operator replaces the next disk at readiness.
func (l *collectionLog) prependBlocks(blocks []*rejoin.Block, then func()) {
	if l.outdated.hasStoredAnchor {
		then()
		return
	}
	firstHeight := l.store.saveFirstBlocks(blocks...)
	l.store.Sync(func() {
		l.store.firstHeight = firstHeight
		l.laneWait.reloadHeights()
		l.firewall.extendWindow()
		l.horizon.scheduleTick()
		l.notifyDependents()
		then()
	})
}
