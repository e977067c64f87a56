package submission

import (
	"bytes"
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// digestPaddingCount hides how many collections a revocation file covers, up to a multiple of this number.
const digestPaddingCount = 128

// BuildRevocationFile returns a file of at least one revocation. It identifies each of
// collections only to a reader who has that collection's descriptor.
func BuildRevocationFile(revocations []*wire.SignedRevocation, collections []*ledger.Collection) *wire.RevocationFile {
	file, hashes := &wire.RevocationFile{Revocations: revocations}, concatenateGenesisHashes(collections)
	file.CollectionSetDigest = computeSaltedDigest(file, "revocation-set", hashes)
	for _, collection := range collections {
		file.CollectionDigests = append(file.CollectionDigests, computeCollectionDigest(file, collection))
	}
	for index := len(collections); index%digestPaddingCount != 0; index++ {
		padding := computeSaltedDigest(file, "revocation-padding", binary.BigEndian.AppendUint32(hashes, uint32(index)))
		file.CollectionDigests = append(file.CollectionDigests, padding)
	}
	slices.SortFunc(file.CollectionDigests, bytes.Compare)
	return file
}

// ListRevocationCollections returns the sorted names of those of known that file covers, and whether it covers no others.
// For a file of v0.1.0 it returns all names in the file.
func ListRevocationCollections(file *wire.RevocationFile, known []*ledger.Collection) (names []string, isComplete bool) {
	if len(file.Collections) > 0 {
		return file.Collections, true
	}
	var covered []*ledger.Collection
	for _, collection := range known {
		expected := computeCollectionDigest(file, collection)
		if slices.ContainsFunc(file.CollectionDigests, func(digest []byte) bool { return bytes.Equal(digest, expected) }) {
			covered, names = append(covered, collection), append(names, collection.Name)
		} else if file.CoversLaterCollections {
			names = append(names, collection.Name)
		}
	}
	slices.Sort(names)
	return names, bytes.Equal(file.CollectionSetDigest, computeSaltedDigest(file, "revocation-set", concatenateGenesisHashes(covered)))
}

func computeCollectionDigest(file *wire.RevocationFile, collection *ledger.Collection) []byte {
	return computeSaltedDigest(file, "revocation-collection", collection.GenesisHash[:])
}

func computeSaltedDigest(file *wire.RevocationFile, domain string, content []byte) []byte {
	digest := ledger.ComputeHash(domain, slices.Concat(file.Revocations[0].GetSignature(), content))
	return digest[:]
}

func concatenateGenesisHashes(collections []*ledger.Collection) []byte {
	var hashes [][]byte
	for _, collection := range collections {
		hashes = append(hashes, collection.GenesisHash[:])
	}
	slices.SortFunc(hashes, bytes.Compare)
	return slices.Concat(hashes...)
}
