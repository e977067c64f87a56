package main

import (
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/console"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/importer"
	"pinegate.example/cordon/internal/storage/records"
)

func newImportCommand() *cobra.Command {
	var command *cobra.Command
	var specPath string
	var isRepair bool
	var files importer.Files
	const summary = "Load CSV or JSON Lines files as the records with which a new collection starts"
	command = newDirectoryCommand("import COLLECTION FILE...", summary, func(directory *company.Directory) (string, error) {
		collection := command.Flags().Arg(0)
		files.Paths = command.Flags().Args()[1:]
		totalBytes, err := files.MeasureFiles()
		progress := &importProgress{display: console.NewProgressDisplay(command.ErrOrStderr()), files: &files, totalBytes: totalBytes}
		if err := errors.Join(replaceCollections(directory, specPath), err); err != nil {
			return "", err
		}
		importRecords, nextStep := directory.ImportRecords, "cordon collection propose"
		if isRepair {
			importRecords, nextStep = directory.RepairImport, `"Supplying imported records" in docs/internals/repair.md`
		}
		recordCount, digest, err := importRecords(command.Context(), collection, files.GetSource(), progress)
		progress.display.Finish()
		if duplicate, isDuplicate := errors.AsType[*records.DuplicateKeyError](err); isDuplicate {
			err = files.LocateDuplicate(duplicate.Key)
		}
		if err != nil {
			return "", err
		}
		for _, line := range files.DescribeSkippedRows() {
			command.PrintErrln(line)
		}
		return fmt.Sprintf("Imported %d records with the digest %s. Next: %s", recordCount, digest, nextStep), nil
	})
	command.Args = cobra.MinimumNArgs(2)
	command.Example = "  cordon import maker+supplier lots.csv --dir company --config consortium.yaml --key 'Lot number' --prefix lot/"
	command.Flags().StringVar(&specPath, "config", "", "consortium `file` that has the new collection")
	command.Flags().BoolVar(&isRepair, "repair", false, "supply the records with which an existing collection started, for executors that have lost them")
	addInputFlags(command, &files.Options)
	return command
}

// addInputFlags adds the flags that say how rows become records.
func addInputFlags(command *cobra.Command, files *importer.Options) {
	flags := command.Flags()
	flags.StringArrayVar(&files.KeyColumns, "key", nil, "the `column` of the key; repeat it to join several with / (default: key)")
	flags.StringVar(&files.KeyPrefix, "prefix", "", "`text` to put before every key")
	flags.StringVar(&files.ValueColumn, "value", "", "the `column` of the value (default: value if there is no other, else the row as a JSON object)")
	flags.StringVar(&files.Format, "format", "", "the files' `format`, csv or jsonl (default: by extension)")
	flags.StringVar(&files.Encoding, "encoding", "", "the `encoding` of files without a byte-order mark, such as windows-1252 (default: UTF-8)")
	flags.IntVar(&files.HeaderLine, "header-line", 0, "the line `number` of the header in each CSV file (default: detected)")
	flags.StringArrayVar(&files.SkipLines, "skip-lines", nil, "skip the CSV rows on the lines `[FILE:]FIRST[-LAST]`; repeatable")
	flags.StringArrayVar(&files.RecordLines, "record-lines", nil, "import the CSV rows on the lines `[FILE:]FIRST[-LAST]` as records; repeatable")
}

// importProgress is a genesis.Progress that shows the bytes read, since the number of records is unknown.
type importProgress struct {
	mutex      sync.Mutex
	display    *console.ProgressDisplay
	files      *importer.Files
	totalBytes int64
}

func (p *importProgress) AddRead(int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	readBytes := p.files.ReadBytes.Load()
	p.display.Update(local.Progress{Stage: "Reading bytes", Done: readBytes, Total: max(p.totalBytes, readBytes)})
}

func (p *importProgress) FinishReading() { p.display.Finish() }
