package company

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/restoreplan"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// A restore can undo revocations and purges. If it may, the orderers refuse every earlier profile until the operator has repeated them.

// suspendClientsIfNeeded suspends the clients if plans undo a known purge, or if the directory is a copy. A copy lacks
// the later revocations. A surviving orderer may have missed them too, and passes on the others only once its links are up.
func (d *Directory) suspendClientsIfNeeded(plans []*restoreplan.Plan) error {
	isOriginal, err := daemon.IsOriginalDirectory(d.path)
	var cause string
	switch {
	case err != nil:
		return err
	case !isOriginal:
		cause = `this directory may be a backup that lacks revocations. Compare "cordon client list" with your records, and revoke any missing client`
	case slices.ContainsFunc(plans, (*restoreplan.Plan).HasLostPurges):
		cause = "the restore undoes purges. Repeat them with a new profile"
	default:
		return nil
	}
	d.state.ClientSuspension = &wire.ClientSuspension{LastIssueSeconds: max(d.env.Now.Unix(), d.state.ClientSuspension.GetLastIssueSeconds()+1)}
	d.warnings = append(d.warnings, "the orderers will refuse every existing profile, because "+cause+
		`. Then run "cordon company resume-clients", and update the nodes`)
	return nil
}

func (d *Directory) hasSuspendedClients() bool {
	return d.state.ClientSuspension != nil && !d.state.ClientSuspension.IsLifted
}

// ResumeClients makes the next update admit the clients from before a restore again. The operator thereby confirms that the
// directory has every revocation. It also lifts a suspension of which the directory, as a recovered copy, knows nothing.
func (d *Directory) ResumeClients() error {
	// A copy that lacks a suspension also lacks the revision of its restore, and so needs a recovery.
	if d.state.ClientSuspension != nil || d.state.RecoveryTimeNs > 0 {
		d.state.ClientSuspension = &wire.ClientSuspension{LastIssueSeconds: max(d.env.Now.Unix(), d.state.ClientSuspension.GetLastIssueSeconds()), IsLifted: true}
	}
	if err := d.saveState(); err != nil {
		return err
	}
	return d.replaceIdentity()
}

// replaceIdentity first empties the identity file, since a backup may have a hard link to it. A crash in between makes the directory count as a copy.
func (d *Directory) replaceIdentity() error {
	path := filepath.Join(d.path, daemon.IdentityFileName)
	if !durable.IsAbsent(path) {
		if err := errors.Join(os.Truncate(path, 0), durable.SyncPath(path)); err != nil {
			return err
		}
	}
	return daemon.WriteIdentityFile(d.path)
}

// renewIdentity makes every earlier backup of the original directory count as a copy, also once it is written over that directory.
func (d *Directory) renewIdentity() error {
	if isOriginal, err := daemon.IsOriginalDirectory(d.path); err != nil || !isOriginal {
		return err
	}
	return d.replaceIdentity()
}
