package records

import (
	"encoding/binary"
	"fmt"
)

// Namespace separates the keys of one collection. Callers may define more, below 0xf0.
type Namespace byte

// The predefined namespaces.
const (
	NamespaceUser   Namespace = 0
	NamespaceSystem Namespace = 1
	// NamespaceExpiring holds outcomes and read markers, which merges drop. See expiry.go.
	NamespaceExpiring Namespace = 2
	// NamespaceSummary holds the block summaries of package query.
	NamespaceSummary Namespace = 8
	// NamespaceExchange holds the load records of package apply.
	NamespaceExchange Namespace = 9
)

// The store's own namespaces. Their keys are big-endian numbers at position 0 unless stated.
const (
	// namespaceBlock maps a height to its block record without the writes.
	namespaceBlock Namespace = 0xf0 + iota
	// namespaceWrites maps a height to its encoded writes. In the log it follows them, and holds their length.
	namespaceWrites
	// namespaceBundle maps a height to a pointer into the bundle log.
	namespaceBundle
	// namespaceRelease maps a release sequence number to its height.
	namespaceRelease
	// namespaceDependencies has only the empty key. Its version at a block's first position is that
	// block's dependency vector, in uvarints.
	namespaceDependencies
	// namespaceProgress has only the empty key, and is not indexed.
	namespaceProgress
)

// appendQualifiedKey appends the form in which indexes and tables hold a key.
func appendQualifiedKey(buffer []byte, namespace Namespace, key []byte) []byte {
	return append(append(buffer, byte(namespace)), key...)
}

func encodeNumber(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// A key of the kv.Store is one of these bytes, and the collection's big-endian ID.
const (
	// metadataChunkBounds is followed by a chunk's index, and holds its first and last key once its table is synced.
	metadataChunkBounds = 'C'
	// metadataSalvagedBounds is metadataChunkBounds for the chunks of a salvaged table.
	metadataSalvagedBounds = 'D'
	// metadataChunkList is written before any chunk of the genesis.
	metadataChunkList = 'L'
	// metadataGenesisRoot is present once the genesis is complete.
	metadataGenesisRoot = 'G'
	// metadataManifest holds a wire.IndexManifest.
	metadataManifest = 'M'
	// metadataSyncedEnd holds a length of the value log that was synced.
	metadataSyncedEnd = 'S'
	// metadataFirstBundle holds the height before which a missing bundle was dropped, and is no damage.
	metadataFirstBundle = 'B'
	// The bundle log must hold the offsets from that in metadataBundlesStart to that in metadataBundlesEnd.
	metadataBundlesStart, metadataBundlesEnd = 'A', 'Z'
	// metadataSnapshot is followed by a height, and holds the wire.Snapshot that was computed there.
	metadataSnapshot = 'P'
	// metadataSnapshotChunk is followed by a height and a chunk's index, and holds a wire.SnapshotChunk.
	metadataSnapshotChunk = 'Q'
	// metadataSnapshotTable is followed by a height and a table's index. It is present once that received table is synced.
	metadataSnapshotTable = 'T'
	// metadataHistory holds a wire.HistoryState.
	metadataHistory = 'H'
	// metadataRecovering is present from a start with an empty disk until the recovery ends.
	metadataRecovering = 'e'
	// metadataReplayHeight holds a state digest. Its highest version is the height that the collection had before DiscardBlocks.
	metadataReplayHeight = 'Y'
)

func buildMetadataKey(kind byte, collection uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, collection)
}

// The kinds of files.
const (
	kindGenesis  = "genesis"
	kindValues   = "values"
	kindIndex    = "index"
	kindBundles  = "bundles"
	kindSnapshot = "snapshot"
	// kindChunks describes the chunks of a genesis. See genesis_chunk_files.go.
	kindChunks = "chunks"
	// These kinds hold what a repair has discarded. See salvage.go.
	kindSalvagedValues, kindSalvagedGenesis = "salvagedvalues", "salvagedgenesis"
	kindSalvagedSnapshot                    = "salvagedsnapshot"
)

// fileSeries is the common prefix of the names of a collection's numbered files of one kind.
type fileSeries string

func newFileSeries(kind string, collection uint64) fileSeries {
	return fileSeries(fmt.Sprintf("%s-%016x-", kind, collection))
}

func (s fileSeries) formatName(number uint64) string {
	return fmt.Sprintf("%s%016x", string(s), number)
}
