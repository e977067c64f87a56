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
	"slices"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// partnerGenerations holds the highest certificate generation of each orderer of another company that a handshake has
// shown. A node gets no update when a partner replaces one, so it keeps these in a file. It is safe for concurrent use.
type partnerGenerations struct {
	path   string
	logger *slog.Logger

	// changeCount is the number of increases in byNode.
	changeCount atomic.Uint64

	mutex sync.Mutex
	// byNode has the hash of the CA in its keys, because the file may be that of an earlier consortium on this machine.
	byNode map[string]uint32
}

// clientGenerations is shared by the clients of a process, and has no file.
var clientGenerations = &partnerGenerations{byNode: map[string]uint32{}}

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
		if g.changeCount.Add(1); g.path == "" {
			return generation
		}
		content, _ := json.Marshal(g.byNode) // A map of integers is encodable.
		checksum := computeGenerationsChecksum(content)
		err := durable.ReplaceFile(g.path, append(checksum[:], content...), 0o600)
		if err := errors.Join(err, durable.SyncPath(filepath.Dir(g.path))); err != nil {
			g.logger.Error("storing the certificate generations of partners failed", "cause", err)
		}
	}
	return g.byNode[key]
}

// announceReplacements connects to every orderer of the partners if this node's cluster has replaced an orderer.
// One that shares no committee with the cluster would otherwise never see a certificate that retires the old one.
func (n *Network) announceReplacements() {
	company := n.directory.FindCompany(n.self.Cluster().Company)
	if !slices.ContainsFunc(n.directory.ListOrderers(n.self.Cluster()), func(id ledger.NodeID) bool { return company.GetKeyGeneration(id) > 0 }) {
		return
	}
	for _, l := range n.links {
		if n.isBetweenCompanies(l) {
			n.startDial(l)
		}
	}
}

// closeRetiredConnections ends the connections with those certificates of partner that a later handshake has retired.
func (n *Network) closeRetiredConnections(partner ledger.CompanyID) {
	for shard := range n.directory.ShardCount {
		for _, peer := range n.directory.ListOrderers(ledger.ClusterID{Company: partner, Shard: shard}) {
			l := n.links[peer]
			if l != nil && l.connection != nil && n.authenticator.isRetired(peer, l.connection.tls.ConnectionState().PeerCertificates[0]) {
				n.failConnection(l.connection, errCertificateReplaced)
			}
		}
	}
}

// isRetired reports whether a later handshake has retired the certificate of c's orderer.
func (c *ClientConn) isRetired() bool {
	changeCount := clientGenerations.changeCount.Load()
	if changeCount == c.checkedChangeCount.Load() {
		return false
	}
	if c.authenticator.isRetired(c.session.peer, c.session.tls.ConnectionState().PeerCertificates[0]) {
		return true
	}
	c.checkedChangeCount.Store(changeCount)
	return false
}
