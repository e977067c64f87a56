package byzantine

import (
	"bytes"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/wire"
)

// vectorExpander makes a leader's headers self-contained, so that a forgery can edit any entry.
type vectorExpander struct {
	node *Node
	// bases holds the last self-contained header that the node has proposed or loaded.
	bases map[ledger.CollectionID]*ledger.Header
}

// forgeHeader is editHeader for the self-contained form of encoded. It returns encoded if that form is unknown, or edit changes nothing.
func (e *vectorExpander) forgeHeader(collection *ledger.Collection, encoded []byte, edit func(*wire.Header)) []byte {
	expanded := e.expandHeader(collection, encoded)
	if expanded == nil {
		return encoded
	}
	if forged := editHeader(expanded, edit); !bytes.Equal(forged, expanded) {
		return forged
	}
	return encoded
}

func (e *vectorExpander) expandHeader(collection *ledger.Collection, encoded []byte) []byte {
	directory := e.node.Directory
	header, err := directory.ParseHeader(collection, encoded)
	if err != nil || header.HasVector() {
		e.bases[collection.ID] = header
		return encoded
	}
	baseHeight, _ := header.GetVectorBase()
	if page, _ := orderer.ReadCertifiedHeaders(e.node.store, directory.Parameters, collection, baseHeight, 1); len(page.GetBlocks()) > 0 {
		e.bases[collection.ID], _ = directory.ParseHeader(collection, page.Blocks[0].Header) // The store has parsed it.
	}
	if base := e.bases[collection.ID]; base == nil || header.ResolveVector(base) != nil {
		return nil
	}
	header.VectorDelta = nil
	return wire.Encode(&header.Header)
}
