package clientcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/bulk"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/deploy/console"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/importer"
)

// Load writes the records of files to collection or, with isCheck, only validates them.
func Load(ctx context.Context, stdout, stderr io.Writer, options Options, collection string, files *importer.Files, isCheck bool) error {
	totalBytes, err := files.MeasureFiles()
	if err != nil {
		return err
	}
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	display, totalCount := console.NewProgressDisplay(stderr), 0
	load := importer.LoadOptions{IsCheck: isCheck, Options: bulk.Options{
		Collection: collection, IdempotencyKey: cmp.Or(options.IdempotencyKey, client.NewIdempotencyKey()), Timeout: options.Timeout,
		OnProgress: func(writtenCount int) {
			display.Update(local.Progress{Stage: "Writing records", Done: int64(writtenCount), Total: int64(totalCount)})
		},
	}}
	load.OnRead = func(recordCount int, isComplete bool) {
		readBytes := files.ReadBytes.Load()
		if display.Update(local.Progress{Stage: "Reading bytes", Done: readBytes, Total: max(totalBytes, readBytes)}); isComplete {
			display.Finish()
			// A killed process could not print the key later.
			if totalCount = recordCount; !isCheck && options.IdempotencyKey == "" {
				fmt.Fprintf(stderr, "To resume this load after an interruption, add --idempotency-key %s\n", load.IdempotencyKey)
			}
		}
	}
	report, err := files.Load(ctx, ledger, load)
	display.Finish()
	for _, line := range report.SkippedRows {
		fmt.Fprintln(stderr, line)
	}
	switch incomplete, isIncomplete := errors.AsType[*bulk.IncompleteError](err); {
	case isIncomplete:
		return explainTransferError(incomplete, load.IdempotencyKey)
	case err != nil:
		return explainQueryError(err)
	case options.IsJSON:
		return clientjson.WriteLine(stdout, report)
	case isCheck:
		_, err = fmt.Fprintf(stdout, "Checked %d records, and wrote none.\n", report.RecordCount)
	default:
		_, err = fmt.Fprintf(stdout, "Loaded %d records through %s:%d.\n", report.RecordCount, collection, report.Position)
	}
	return err
}

// explainTransferError gives the error of a command with several transactions the exit code of the one that failed.
func explainTransferError(err error, idempotencyKey string) error {
	if refusal, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return &OutcomeError{ExitRefused, strings.TrimSuffix(formatText(err.Error())+"\n"+clientjson.ExplainReason(refusal.Receipt.Reason), "\n")}
	}
	advice := fmt.Sprintf("To complete it without applying anything twice, repeat the command with --idempotency-key %q", idempotencyKey)
	if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
		if unknown.Execution != nil {
			return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s", err, clientjson.ExplainUnknownReason(unknown.Reason))}
		}
		return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s\n%s", err, clientjson.ExplainUnknownReason(unknown.Reason), advice)}
	}
	_, isIncomplete := errors.AsType[*bulk.IncompleteError](err)
	if _, isQuery := errors.AsType[*client.QueryError](err); isIncomplete || isQuery {
		return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s", explainQueryError(err), advice)}
	}
	if _, isNotSent := errors.AsType[*client.NotSentError](err); isNotSent {
		return explainOutcome(client.Result{Err: err}, idempotencyKey, nil)
	}
	return err
}
