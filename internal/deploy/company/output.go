package company

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/storage/durable"
)

// pendingOutputName exists from before commitOutput creates a staging directory until that is renamed or deleted.
const pendingOutputName = "pending-output.json"

// pendingOutput is the content of pendingOutputName.
type pendingOutput struct {
	FormatVersion int    `json:"format_version"`
	Path          string `json:"path"`
	// OutputCount is that of the state which goes with the output.
	OutputCount uint64 `json:"output_count"`
}

// commitOutput creates outputDirectory with the files of write, which also erases from the state
// what it hands out. The files are durable before that state is saved, and get their final name
// only afterwards. A crash therefore neither loses a key nor hands out an initial voting state twice.
func (d *Directory) commitOutput(outputDirectory string, write func(stagingDirectory string) error) error {
	path, err := d.resolveOutputPath(outputDirectory)
	if err != nil {
		return err
	}
	if err := errors.Join(durable.CheckAbsent(outputDirectory), durable.CheckAbsent(durable.GetStagingPath(outputDirectory))); err != nil {
		return err
	}
	d.state.OutputCount++
	if err := writeJSON(filepath.Join(d.path, pendingOutputName), pendingOutput{formatVersion, path, d.state.OutputCount}, 0o600); err != nil {
		return err
	}
	staged, err := durable.StageDirectory(outputDirectory, write)
	if err != nil {
		return errors.Join(err, d.removePendingOutput())
	}
	if err := d.saveState(); err != nil {
		return fmt.Errorf("%w; keep %s, and repeat this command", err, staged.StagingPath)
	}
	if err := staged.Commit(); err != nil {
		return err
	}
	return d.finishOutput()
}

// commitUpdates is commitOutput for a directory in which "cordon node apply" leaves the nodes' states.
func (d *Directory) commitUpdates(outputDirectory string, write func(stagingDirectory string) error) (err error) {
	if d.state.UpdateDirectory, err = filepath.Abs(outputDirectory); err != nil {
		return err
	}
	d.withheldNodes, d.unencryptedNodes = nil, nil
	return d.commitOutput(outputDirectory, func(stagingDirectory string) error {
		if err := write(stagingDirectory); err != nil {
			return err
		}
		return d.checkMissingEnvelopeKeys()
	})
}

// resolveOutputPath returns the absolute path of outputDirectory, or an error if Open has completed that output.
func (d *Directory) resolveOutputPath(outputDirectory string) (string, error) {
	path, err := filepath.Abs(outputDirectory)
	if err == nil && path == d.recoveredOutput {
		err = fmt.Errorf("%s now has the complete output of the command that was interrupted; use that", outputDirectory)
	}
	return path, err
}

// finishOutput deletes the files that the saved state no longer needs.
func (d *Directory) finishOutput() (err error) {
	if d.state.ShareSwitch == nil {
		err = d.removeReshareUpdates()
	}
	return errors.Join(err, d.removeIssuedRecords(), d.removeResharedKeys(), d.removePendingOutput())
}

func (d *Directory) removePendingOutput() error {
	return errors.Join(os.Remove(filepath.Join(d.path, pendingOutputName)), durable.SyncPath(d.path))
}

// recoverOutput completes an interrupted commitOutput if that had saved the state, and otherwise deletes its files.
func (d *Directory) recoverOutput() error {
	var pending pendingOutput
	if err := readJSON(filepath.Join(d.path, pendingOutputName), &pending, &pending.FormatVersion); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	stagingPath := durable.GetStagingPath(pending.Path)
	if pending.OutputCount != d.state.OutputCount {
		return errors.Join(os.RemoveAll(stagingPath), d.removePendingOutput())
	}
	if !durable.IsAbsent(stagingPath) {
		if err := errors.Join(os.Rename(stagingPath, pending.Path), durable.SyncPath(filepath.Dir(pending.Path))); err != nil {
			return fmt.Errorf("complete the output of an interrupted command: %w", err)
		}
		d.recoveredOutput = pending.Path
	}
	return d.finishOutput()
}
