package statesync

import (
	"fmt"
	"math"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
)

// LoadGenesisRoot returns the root of the stored genesis. An empty genesis needs
// no peer, so it is installed here. A base counts as complete, and has no such root.
func (r *Replica) LoadGenesisRoot() (root records.GenesisRoot, isComplete bool, err error) {
	store, id := r.scope.store, r.scope.getID()
	if r.scope.getBase() != nil {
		return root, true, nil
	}
	if root, isComplete, err = store.GetGenesisRoot(id); err != nil {
		return root, false, err
	}
	if isComplete {
		if !r.isGenesisRoot(root) {
			return root, false, fmt.Errorf("%w: stored genesis does not match the descriptor", kv.ErrForeignStore)
		}
		return root, true, nil
	}
	if root, err = records.ComputeGenesisRoot(nil); err != nil || !r.isGenesisRoot(root) {
		return root, false, err
	}
	root, err = store.InstallGenesisRecords(id, nil)
	return root, err == nil, err
}

// FetchGenesis copies the genesis, and passes its root to done once it is durable. If a base has
// replaced it at the peers, the transfer ends incomplete as soon as canFetchBase returns true.
func (r *Replica) FetchGenesis(canFetchBase func() bool, done func(root records.GenesisRoot, isComplete bool)) {
	var root records.GenesisRoot
	var receiver *records.GenesisReceiver
	r.isFetching = true
	finishFetching := func(isComplete bool) {
		r.isFetching = false
		done(root, isComplete)
	}
	if len(r.scope.peers) == 0 && r.scope.store.HasSalvagedSnapshot(r.scope.getID()) {
		r.awaitBaseCheckpoint(canFetchBase, func() { finishFetching(false) })
		return
	}
	var transfer *partTransfer
	transfer = r.fetchParts(genesisHeight, math.MaxInt, func(list records.ChunkList) (_ chunkReceiver, err error) {
		if root, err = list.ComputeRoot(); err != nil || !r.isGenesisRoot(root) {
			return nil, fmt.Errorf("%w: chunk list does not match the descriptor", records.ErrInvalidChunk)
		}
		receiver, err = r.scope.store.NewGenesisReceiver(r.scope.getID(), root, list)
		return receiver, err
	}, func(isComplete bool) {
		if isComplete {
			r.scope.runJob(receiver.Finish, func() { finishFetching(true) })
		} else {
			r.refusedOrigins[genesisHeight] = transfer.isRefusedByAll()
			finishFetching(false)
		}
	})
	transfer.canSkip = canFetchBase
	transfer.startTableRecovery(func(chunkIndex int, copies [][]byte, faultBound int) (map[int][]byte, error) {
		return r.scope.store.CombineTableCopies(r.scope.getID(), chunkIndex, copies, faultBound)
	})
}
