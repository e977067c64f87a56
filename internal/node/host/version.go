package host

import (
	"runtime/debug"
	"sync"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// GetProgramVersion returns the tag or pseudo-version that the Go toolchain recorded in the binary.
var GetProgramVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})

// addConfiguredFormat completes the status of a node that sees no offers, or has seen no block, from its configuration.
func (h *host) addConfiguredFormat(status *node.CollectionStatus) {
	switch collection := h.directory.FindCollection(h.directory.ComputeCollectionID(status.Name)); {
	case collection == nil:
	case collection.Format == ledger.CurrentFormat:
		status.Format = collection.Format
	case collection.GetApprovedFormat() < ledger.CurrentFormat && status.Format < ledger.CurrentFormat && status.Leader == "":
		status.MissingFormatApprovals = []string{h.directory.FindCompany(h.self.Cluster().Company).Name}
	}
}
