package transport

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// partnerGenerations holds the highest certificate generation that each orderer of another company has shown. A node
// gets no update when a partner replaces one, so it keeps these in a file. It is safe for concurrent use.
type partnerGenerations struct {
	path   string
	logger *slog.Logger

	mutex  sync.Mutex
	byNode map[ledger.NodeID]uint32
}

// loadPartnerGenerations reads the file beside dataDirectory, which outlasts a replacement of the store.
// It returns nil if dataDirectory is empty.
func loadPartnerGenerations(dataDirectory string, logger *slog.Logger) *partnerGenerations {
	if dataDirectory == "" {
		return nil
	}
	g := &partnerGenerations{path: filepath.Clean(dataDirectory) + ".certificates", logger: logger, byNode: map[ledger.NodeID]uint32{}}
	var stored map[ledger.NodeID]uint32
	content, err := os.ReadFile(g.path)
	if err == nil {
		err = decodeGenerations(content, &stored)
	}
	if err == nil {
		maps.Copy(g.byNode, stored)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Error("ignoring the certificate generations of partners", "path", g.path, "cause", err)
	}
	return g
}

func computeGenerationsChecksum(content []byte) ledger.Hash {
	return ledger.ComputeHash("certificate-generations", content)
}

// decodeGenerations checks the checksum that precedes the JSON object, since a number that is too high would shut out a peer.
func decodeGenerations(content []byte, generations *map[ledger.NodeID]uint32) error {
	const checksumSize = len(ledger.Hash{})
	if len(content) < checksumSize || ledger.Hash(content) != computeGenerationsChecksum(content[checksumSize:]) {
		return errors.New("checksum mismatch")
	}
	return json.Unmarshal(content[checksumSize:], generations)
}

// observeGeneration records that the CA of node has issued a certificate of generation, and returns the highest one.
func (g *partnerGenerations) observeGeneration(node ledger.NodeID, generation uint32) uint32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if generation > g.byNode[node] {
		g.byNode[node] = generation
		content, _ := json.Marshal(g.byNode) // A map of integers is encodable.
		checksum := computeGenerationsChecksum(content)
		err := durable.ReplaceFile(g.path, append(checksum[:], content...), 0o600)
		if err := errors.Join(err, durable.SyncPath(filepath.Dir(g.path))); err != nil {
			g.logger.Error("storing the certificate generations of partners failed", "cause", err)
		}
	}
	return g.byNode[node]
}
