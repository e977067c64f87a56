package transport

import (
	"encoding/json"
	"errors"
	"fmt"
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

	mutex sync.Mutex
	// byNode has the hash of the CA in its keys, because the file may be that of an earlier consortium on this machine.
	byNode map[string]uint32
}

// loadPartnerGenerations reads the file beside dataDirectory, which outlasts a replacement of the store.
// It returns nil if dataDirectory is empty.
func loadPartnerGenerations(dataDirectory string, logger *slog.Logger) *partnerGenerations {
	if dataDirectory == "" {
		return nil
	}
	g := &partnerGenerations{path: filepath.Clean(dataDirectory) + ".certificates", logger: logger, byNode: map[string]uint32{}}
	var stored map[string]uint32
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
func decodeGenerations(content []byte, generations *map[string]uint32) error {
	const checksumSize = len(ledger.Hash{})
	if len(content) < checksumSize || ledger.Hash(content) != computeGenerationsChecksum(content[checksumSize:]) {
		return errors.New("checksum mismatch")
	}
	return json.Unmarshal(content[checksumSize:], generations)
}

// observeGeneration records that authority, the CA of node, has issued a certificate of generation, and returns the highest one.
func (g *partnerGenerations) observeGeneration(authority []byte, node ledger.NodeID, generation uint32) uint32 {
	authorityHash := ledger.ComputeHash("tls-authority", authority)
	key := fmt.Sprintf("%x/%d", authorityHash[:], uint32(node))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if generation > g.byNode[key] {
		g.byNode[key] = generation
		content, _ := json.Marshal(g.byNode) // A map of integers is encodable.
		checksum := computeGenerationsChecksum(content)
		err := durable.ReplaceFile(g.path, append(checksum[:], content...), 0o600)
		if err := errors.Join(err, durable.SyncPath(filepath.Dir(g.path))); err != nil {
			g.logger.Error("storing the certificate generations of partners failed", "cause", err)
		}
	}
	return g.byNode[key]
}
