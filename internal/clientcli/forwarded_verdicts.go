package clientcli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/strictjson"
)

// maxVerdictFileBytes holds about 1,500 verdicts of the largest messages. The lines are independent, so a longer file can be split.
const maxVerdictFileBytes = 256 << 20

// ExportVerdicts prints a line for each decided open message of collection.
func ExportVerdicts(ctx context.Context, stdout io.Writer, options Options, collection string) error {
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	for verdict, err := range ledger.ExportVerdicts(ctx, collection, options.Timeout) {
		if err == nil {
			err = clientjson.WriteLine(stdout, verdict)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ImportVerdicts applies the output of ExportVerdicts at path, and prints each message's status. A verdict that fails stops no other.
func ImportVerdicts(ctx context.Context, stdin io.Reader, stdout io.Writer, options Options, path string) error {
	content, err := readInput(path, stdin, maxVerdictFileBytes)
	if err != nil {
		return err
	}
	verdicts, err := parseVerdicts(content)
	if err != nil {
		return err
	}
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	return applyVerdicts(ctx, stdout, options, verdicts, ledger.ImportVerdict)
}

// applyVerdicts gives each verdict options.Timeout, and stops at the first that exceeds it.
func applyVerdicts(
	ctx context.Context, stdout io.Writer, options Options, verdicts []client.ForwardedVerdict,
	importVerdict func(context.Context, client.ForwardedVerdict) (client.Message, error),
) error {
	var failures []error
	for index, verdict := range verdicts {
		attempt, cancel := context.WithTimeout(ctx, options.Timeout)
		message, err := importVerdict(attempt, verdict)
		hasEnded := attempt.Err() != nil
		if cancel(); err == nil {
			err = printImportedMessage(stdout, message, options.IsJSON)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("verdict %d: %s", index+1, clientjson.EscapeUnprintable([]byte(err.Error()))))
		}
		if err != nil && hasEnded {
			break
		}
	}
	return errors.Join(failures...)
}

func parseVerdicts(content []byte) (verdicts []client.ForwardedVerdict, _ error) {
	lineNumber := 0
	for line := range bytes.Lines(trimByteOrderMark(content)) {
		if lineNumber++; len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		var verdict client.ForwardedVerdict
		if strictjson.Unmarshal(line, &verdict) != nil || verdict.Collection == "" || len(verdict.Delivery) == 0 {
			return nil, fmt.Errorf(`line %d is not one that "cordon channel export-verdicts" prints in UTF-8`, lineNumber)
		}
		verdicts = append(verdicts, verdict)
	}
	if len(verdicts) == 0 {
		return nil, errors.New("the file has no verdict; export them as a signer, after its relay has delivered the messages")
	}
	return verdicts, nil
}

func printImportedMessage(stdout io.Writer, message client.Message, isJSON bool) error {
	if isJSON {
		return clientjson.WriteLine(stdout, message)
	}
	status := string(message.Status)
	if len(message.WaitingFor) > 0 {
		status += ", and waits for the verdicts of " + strings.Join(message.WaitingFor, ", ")
	}
	_, err := fmt.Fprintln(stdout, "message", formatText(message.Channel), formatText(message.Name), status)
	return err
}
