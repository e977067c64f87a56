package export

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// FindJoinBlock returns the header of the stored block that added member to collection.
func FindJoinBlock(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, member ledger.CompanyID) (*ledger.Header, error) {
	var progress wire.ExecutorProgress
	encoded, _, err := store.GetProgress(uint64(collection.ID))
	if err = errors.Join(err, progress.UnmarshalVT(encoded)); err != nil {
		return nil, err
	}
	last := ledger.NewGenesisHeader(collection)
	if progress.Height > last.Height {
		if last, err = loadHeader(store, directory, collection, progress.Height); err != nil {
			return nil, err
		}
	}
	height := last.FindJoinHeight(member)
	if height < collection.GetFirstHeight() {
		return nil, fmt.Errorf("%w to collection %q; every earlier member must first update its nodes", ErrNotAdded, collection.Name)
	}
	joinBlocks, err := listExportableBlocks(store, directory, collection, last)
	index := slices.IndexFunc(joinBlocks, func(header *ledger.Header) bool { return header.Height == height })
	if index < 0 {
		return nil, cmp.Or(err, fmt.Errorf("block %d, which added the company, is older than %s or than the retention of versions", height, Window))
	}
	return joinBlocks[index], nil
}

// Window is the log time for which the state after a join block can be exported.
const Window = ledger.JoinWindow

// listExportableBlocks returns the stored join blocks in the Window before last.
func listExportableBlocks(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, last *ledger.Header) (headers []*ledger.Header, _ error) {
	for _, added := range slices.Backward(last.Membership.GetAddedMembers()) {
		if added.Height < collection.GetFirstHeight() || !keepsExport(store.GetBase(uint64(collection.ID)), added.Height) {
			break
		}
		header, err := loadHeader(store, directory, collection, added.Height)
		if err != nil || last.GetLogTimeNs()-header.GetLogTimeNs() > int64(Window) {
			return headers, err
		}
		headers = append(headers, header)
	}
	return headers, nil
}

// keepsExport reports whether the state after the block at height is complete with base, which may be nil. A base reduces
// and omits expiring records as of the checkpoint that scheduled it.
func keepsExport(base *wire.Snapshot, height uint64) bool {
	return height >= base.GetBase().GetHeight()
}

// IsBaseDeferred reports whether installing base would end an export whose join block is within the retention of versions.
func IsBaseDeferred(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, last *ledger.Header, base *wire.Snapshot) (bool, error) {
	joinBlocks, err := listExportableBlocks(store, directory, collection, last)
	return slices.ContainsFunc(joinBlocks, func(header *ledger.Header) bool {
		return header.Height > base.Height && !keepsExport(base, header.Height)
	}), err
}

// ListKeptStates returns the arguments of Store.SetExpiryHorizon that keep the expiring records of every possible export.
func ListKeptStates(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, last *ledger.Header) (kept []*wire.Snapshot, _ error) {
	joinBlocks, err := listExportableBlocks(store, directory, collection, last)
	for _, header := range joinBlocks {
		kept = append(kept, &wire.Snapshot{Position: header.GetLastPosition(), LogSeconds: header.GetLogSeconds()})
	}
	return kept, err
}

// ErrNotAdded is the error of FindJoinBlock until the executor has stored that block.
var ErrNotAdded = errors.New("this executor has no block that adds the company")

func loadHeader(store *records.Store, directory *ledger.Directory, collection *ledger.Collection, height uint64) (*ledger.Header, error) {
	var record wire.BlockRecord
	encoded, found, err := store.GetBlockWithoutWrites(uint64(collection.ID), height)
	if err == nil && !found {
		err = kv.ErrInconsistent
	}
	if err = cmp.Or(err, record.UnmarshalVTUnsafe(encoded)); err != nil {
		return nil, fmt.Errorf("read block %d of collection %q: %w", height, collection.Name, err)
	}
	return directory.ParseHeader(collection, record.Header)
}

// VisitRecords visits this shard's part of the export after joinBlock. A record is valid only during visit.
func VisitRecords(store *records.Store, collection *ledger.Collection, joinBlock *ledger.Header, visit func(records.GenesisRecord) error) error {
	id, position := uint64(collection.ID), joinBlock.GetLastPosition()
	horizon, err := apply.Loader{Store: store, Collection: collection.ID}.LoadHorizon(position)
	if err != nil {
		return err
	}
	if collection.JoinBlock != nil {
		if err := store.UseDeletionDigests(id); err != nil {
			return err
		}
	}
	isUnusedSource, err := contract.NewUnusedSourceFilter(func(key []byte) ([]byte, bool, error) {
		value, err := store.GetRecord(id, records.NamespaceSystem, key, position)
		return value.Data, value.Exists, err
	})
	if err != nil {
		return err
	}
	return store.ExportRecords(id, position, func(record records.GenesisRecord) (err error) {
		isExpiring := record.Namespace == records.NamespaceExpiring
		switch {
		case record.Namespace == records.NamespaceSystem && isUnusedSource(record.Key),
			records.IsDeletionDigest(record) && snapshot.TombstoneExpiry(horizon.TombstoneExpiry).IsExpired(record.Position),
			isExpiring && (plan.IsStagedKey(record.Key) || apply.IsVectorKey(record.Key) || records.IsExpired(record.Value, joinBlock.GetLogSeconds())):
			return nil
		case isExpiring && plan.IsOutcomeKey(record.Key):
			if record.Position <= horizon.GetEarliest().GetPosition() {
				record.Value, _ = records.PruneExpiring(record.Key, record.Value)
			}
			if record.Value, err = removeResult(record.Value); err != nil {
				return fmt.Errorf("%w: outcome record of position %d", kv.ErrInconsistent, record.Position)
			}
		}
		return visit(record)
	})
}

// paddingTag is that of a varint in field 15, which wire.Outcome does not declare.
const paddingTag = 15 << 3

// removeResult returns the data of an outcome record with only what decides whether a later transaction executes. Only
// the client's own company sends the result to a retry. The size stays the same, since it counts towards the budgets of a block.
func removeResult(data []byte) ([]byte, error) {
	expirySeconds, encoded := records.CutExpiry(data)
	var stored wire.Outcome
	if err := stored.UnmarshalVTUnsafe(encoded); err != nil || stored.IsFence {
		return data, err
	}
	apply.HideStatus(&stored)
	marker := records.EncodeReducedOutcome(expirySeconds, &stored)
	// Every omitted field has at least two bytes.
	if (len(data)-len(marker))%2 != 0 {
		marker = append(marker, paddingTag, 0x80, 1)
	}
	return append(marker, bytes.Repeat([]byte{paddingTag, 0}, max(len(data)-len(marker), 0)/2)...), nil
}
