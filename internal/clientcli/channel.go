package clientcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"slices"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/logqueue"
)

// ExitRejected is the exit code of an applied transaction one of whose messages its destination has rejected.
const ExitRejected = 7

// CreateChannel prints the lines that declare a new channel, one for each end.
func CreateChannel(stdin io.Reader, stdout, stderr io.Writer, options Options, name string, ends [2]client.ChannelEnd, keyPaths []string) error {
	var keyFiles [][]byte
	for _, path := range keyPaths {
		content, err := readInput(path, stdin, maxKeyFileBytes)
		if err != nil {
			return err
		}
		keyFiles = append(keyFiles, trimByteOrderMark(content))
	}
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	declarations, err := ledger.CreateChannel(name, ends[0], ends[1], keyFiles...)
	if err != nil {
		return err
	}
	if options.IsJSON {
		return clientjson.WriteLine(stdout, declarations)
	}
	fmt.Fprintf(stderr, "Add the first line to contract %s of %s and the second to contract %s of %s, and have their members approve them.\n",
		ends[0].Contract, ends[0].Collection, ends[1].Contract, ends[1].Collection)
	_, err = fmt.Fprint(stdout, declarations[0], declarations[1])
	return err
}

// ListOpenMessages prints the messages that collection has sent, and whose verdicts it has not applied.
func ListOpenMessages(ctx context.Context, stdout io.Writer, options Options, collection string) error {
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	for message, err := range ledger.ListOpenMessages(ctx, collection) {
		if err == nil && options.IsJSON {
			err = clientjson.WriteLine(stdout, message)
		} else if err == nil {
			_, err = fmt.Fprintln(stdout, message.ID, formatText(message.Channel), formatText(message.Name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ReportOpenMessageCount prints how many open messages collection has, unless it certainly has none.
// A stalled collection answers no query, so it waits for only a few seconds, and a failure to count is no error.
func ReportOpenMessageCount(ctx context.Context, stdout io.Writer, options Options, collection string) error {
	options.Timeout = 5 * time.Second
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		return printOpenMessageCount(stdout, collection, ledger.ListOpenMessages(ctx, collection))
	})
}

func printOpenMessageCount(stdout io.Writer, collection string, messages iter.Seq2[client.Message, error]) (err error) {
	messageCount := 0
	for _, listErr := range messages {
		if listErr != nil {
			_, err = fmt.Fprintf(stdout, "Open messages of %s: unknown, since the count failed after %d: %s\n", collection, messageCount, clientjson.EscapeUnprintable([]byte(listErr.Error())))
			return err
		}
		messageCount++
	}
	if messageCount > 0 {
		_, err = fmt.Fprintf(stdout, "Open messages of %s: %d. Let a relay settle them first; \"cordon channel pending\" lists them.\n", collection, messageCount)
	}
	return err
}

// RunRelay delivers messages until ctx ends. Its log has their IDs, and neither their names nor a contract's text.
func RunRelay(ctx context.Context, stderr io.Writer, options Options) error {
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	logqueue.IgnoreBrokenPipes()
	queuedLog := logqueue.NewWriter(stderr, func(lineCount uint64) {
		fmt.Fprintln(stderr, lineCount, "lines were dropped, because the log was not read")
	})
	defer queuedLog.Close()
	logger := slog.New(slog.NewTextHandler(queuedLog, nil))
	logger.Info("relaying", "company", ledger.GetCompany())
	return options.runAcrossRenewals(ctx, ledger, func() { logger.Info("reloaded the profile") }, func(ctx context.Context, current *client.Client) error {
		current.Relay(ctx, func(message client.Message, err error) {
			if err == nil {
				logger.Info("settled", "collection", message.Collection, "id", message.ID)
			} else {
				logger.Warn("will retry", "collection", message.Collection, "id", message.ID, "cause", describeRelayError(err))
			}
		})
		return nil
	})
}

// describeRelayError omits what may quote a record.
func describeRelayError(err error) string {
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return fmt.Sprintf(`%s; "cordon outcome %s %s" shows the contract's message`, refused.Receipt.Reason, refused.Receipt.ID.Collection, refused.Receipt.GetIdempotencyKey())
	}
	if failure, isDelivery := errors.AsType[*client.DeliveryError](err); isDelivery {
		err = failure.Cause
	}
	return err.Error()
}

// explainMessages returns nil unless one of the messages of an applied transaction is pending or rejected.
func explainMessages(receipt *client.Receipt, messages []client.Message, deliveryErr error) error {
	if deliveryErr != nil {
		explanation := fmt.Sprintf("applied %s, but %s", receipt.ID, clientjson.EscapeUnprintable([]byte(deliveryErr.Error())))
		if failure, found := errors.AsType[*client.DeliveryError](deliveryErr); !found || !failure.NeedsOperator() {
			explanation += fmt.Sprintf("\nNothing is lost. \"cordon relay\" completes the delivery, as does repeating the command with --idempotency-key %q", receipt.GetIdempotencyKey())
		}
		return &OutcomeError{ExitUnknown, explanation}
	}
	if index := slices.IndexFunc(messages, clientjson.IsRejected); index >= 0 {
		return &OutcomeError{ExitRejected, fmt.Sprintf("applied %s, but %s", receipt.ID, clientjson.ExplainRejection(messages[index]))}
	}
	return nil
}
