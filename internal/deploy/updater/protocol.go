package updater

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
)

const (
	statePath   = daemon.UpdaterPath + "state"
	keysPath    = daemon.UpdaterPath + "keys"
	updatesPath = daemon.UpdaterPath + "updates/"

	// RecoveryKeyName is the optional file beside a node's configuration with the public key for its key backups.
	// The caller cannot name a key, or an operator host could read the node's secrets.
	RecoveryKeyName = "recovery.pub"

	// MaxTimeout bounds how long the updater waits for its node after an update.
	MaxTimeout = time.Hour
	// minUploadBytesPerSecond is the slowest upload that neither side aborts, after a first uploadLatency.
	minUploadBytesPerSecond = 1 << 20
	uploadLatency           = 30 * time.Second
	maxRecordsFileCount     = 1 << 16
)

var (
	idPattern = regexp.MustCompile(`^(\d{1,20})-[0-9a-f]{64}$`)
	// recordsPathPattern matches a file of imported records, relative to its update's directory.
	recordsPathPattern = regexp.MustCompile(`^` + envelope.RecordsPrefix + `[0-9a-f]{16}/\w[\w.-]{0,127}$`)
)

// Phase is how far a node has got with one update.
type Phase string

// The phases.
const (
	// PhaseNotApplied means that the node's configuration precedes the update.
	PhaseNotApplied Phase = "not_applied"
	PhaseApplying   Phase = "applying"
	// PhaseInterrupted means that the configuration has the update, but the node was not seen to work with it.
	PhaseInterrupted Phase = "interrupted"
	PhaseApplied     Phase = "applied"
)

// Progress describes one update at one node.
type Progress struct {
	Phase Phase `json:"phase"`
	// Outcome and Error are the result of the last attempt. Both are empty after a restart of the updater.
	Outcome string `json:"outcome,omitempty"`
	Error   string `json:"error,omitempty"`
}

// formatID names an update in requests and in the spool directory.
func formatID(sealed *envelope.Envelope) string {
	hash := sealed.ComputeID()
	return fmt.Sprintf("%d-%x", sealed.Revision, hash[:])
}

// parseRevision returns the revision in a result of formatID.
func parseRevision(id string) (uint64, error) {
	match := idPattern.FindStringSubmatch(id)
	if match == nil {
		return 0, fmt.Errorf("the update's ID does not match %s", idPattern)
	}
	return strconv.ParseUint(match[1], 10, 64)
}

func computeUploadTimeout(byteCount int64) time.Duration {
	return uploadLatency + time.Duration(byteCount/minUploadBytesPerSecond)*time.Second
}
