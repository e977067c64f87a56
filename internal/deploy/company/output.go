package company

import (
	"fmt"

	"pinegate.example/cordon/internal/storage/durable"
)

// commitOutput creates outputDirectory with the files of write, which also erases from the state
// what it hands out. The files are durable before that state is saved, and get their final name
// only afterwards. A crash therefore neither loses a key nor hands out an initial voting state twice.
func (d *Directory) commitOutput(outputDirectory string, write func(stagingDirectory string) error) error {
	if err := durable.CheckAbsent(outputDirectory); err != nil {
		return err
	}
	staged, err := durable.StageDirectory(outputDirectory, write)
	if err != nil {
		return err
	}
	if err := d.saveState(); err != nil {
		return fmt.Errorf("%w; keep %s until a repetition of this command succeeds", err, staged.StagingPath)
	}
	if err := staged.Commit(); err != nil {
		return err
	}
	return d.removeIssuedRecords()
}
