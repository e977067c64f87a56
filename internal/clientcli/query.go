package clientcli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"sync"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

// ExitNotFound is the exit code of an outcome that is not recorded.
const ExitNotFound = 6

const (
	outputBufferBytes = 64 << 10
	// flushDelay bounds how long a line waits in the buffer.
	flushDelay = 2 * time.Millisecond
	// feedProgressInterval keeps the position at which a feed without changes resumes within the retention.
	feedProgressInterval = time.Minute
)

// QueryOptions are the flags of the query commands.
type QueryOptions struct {
	// Of Options, Timeout applies to each page.
	Options
	Limit int
	// Start, End and IsReversed are those of a scan.
	Start, End string
	IsReversed bool
}

// QueryCommand runs one query and prints its answer.
type QueryCommand struct {
	ledger         *client.Client
	query          client.Query
	options        QueryOptions
	stdout, stderr io.Writer
}

// RunQuery opens a client and calls run, usually a method of QueryCommand.
func RunQuery(stdout, stderr io.Writer, options QueryOptions, collection string, run func(*QueryCommand) error) error {
	query := client.Query{Collection: collection, Via: options.Via, Limit: options.Limit, PageTimeout: options.Timeout}
	query.Start, query.End, query.IsReversed = options.Start, options.End, options.IsReversed
	if options.At != "" {
		position, err := clientjson.ParsePosition(options.At, collection)
		if err != nil {
			return err
		}
		query.At = &position
	}
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	return explainQueryError(run(&QueryCommand{ledger, query, options, stdout, stderr}))
}

func explainQueryError(err error) error {
	failure, isFailure := errors.AsType[*client.QueryError](err)
	switch {
	case !isFailure, errors.Is(err, client.ErrHistoryPruned), errors.Is(err, client.ErrPositionLost):
		// The explanations of these two reasons are those for a transaction.
		return err
	case clientjson.ExplainReason(failure.Reason) != "":
		return fmt.Errorf("%w\n%s", err, clientjson.ExplainReason(failure.Reason))
	case errors.Is(err, client.ErrUnreachable):
		return fmt.Errorf("%w\n%s", err, connectionAdvice)
	case errors.Is(err, client.ErrNoCredential):
		return fmt.Errorf("%w\nA scoped profile reads a dependency with --via and its own collection.", err) //nolint:revive,staticcheck // The second line is advice.
	default:
		return err
	}
}

// runGetQuery answers get operations, all of one collection, as of options.At.
func runGetQuery(ctx context.Context, stdout, stderr io.Writer, options Options, collection string, operations []clientjson.Operation) error {
	if options.ReceiptPath != "" || options.Disclosure != nil || options.IdempotencyKey != "" {
		return errors.New("--at excludes --receipt, --disclose and --idempotency-key")
	}
	keys := make([]string, len(operations))
	for index, operation := range operations {
		keys[index] = operation.Key
	}
	options.Via = collection
	return RunQuery(stdout, stderr, QueryOptions{Options: options}, cmp.Or(string(operations[0].From), collection),
		func(q *QueryCommand) error { return q.printRecords(ctx, keys) })
}

func (q *QueryCommand) printRecords(ctx context.Context, keys []string) error {
	snapshot, err := q.ledger.GetAt(ctx, q.query, keys...)
	if err != nil {
		return err
	}
	location := fmt.Sprintf("%s:%d", q.query.Collection, snapshot.Position)
	switch {
	case q.options.IsJSON:
		return clientjson.WriteLine(q.stdout, clientjson.ConvertSnapshot(q.query.Collection, snapshot))
	case q.options.IsRaw:
		return printRaw(q.stdout, snapshot.Values, location)
	default:
		fmt.Fprintln(q.stderr, "at", location)
		return printValues(q.stdout, snapshot.Values)
	}
}

// PrintScan prints one line per record with prefix.
func (q *QueryCommand) PrintScan(ctx context.Context, prefix string) error {
	return printItems(q, q.ledger.Scan(ctx, q.query, prefix), "records", appendRecordText, clientjson.ConvertRecord)
}

// PrintHistory prints one line per version of key.
func (q *QueryCommand) PrintHistory(ctx context.Context, key string) error {
	return printItems(q, q.ledger.GetHistory(ctx, q.query, key), "versions", appendVersionText, clientjson.ConvertVersion)
}

// PrintChanges prints the feed after a position, or from now if after is empty, until ctx ends.
func (q *QueryCommand) PrintChanges(ctx context.Context, prefix, after string) (err error) {
	var position uint64
	if after != "" {
		if position, err = clientjson.ParsePosition(after, q.query.Collection); err != nil {
			return fmt.Errorf("--after: %w", err)
		}
	} else {
		latest := q.query
		latest.At = nil
		snapshot, err := q.ledger.GetAt(ctx, latest)
		if err != nil {
			return err
		}
		position = snapshot.Position
	}
	fmt.Fprintf(q.stderr, "watching %s after position %d\n", q.query.Collection, position)
	err = printItems(q, q.watchAcrossRenewals(ctx, prefix, &position), "changes", appendChangeText, clientjson.ConvertChange)
	if _, isQueryFailure := errors.AsType[*client.QueryError](err); isQueryFailure && !errors.Is(err, client.ErrPositionNotReached) &&
		!errors.Is(err, client.ErrPositionLost) && !errors.Is(err, client.ErrHistoryPruned) {
		fmt.Fprintf(q.stderr, "resume with --after %d\n", position)
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) && q.query.At == nil && q.query.Limit == 0 {
		return nil
	}
	return err
}

// watchAcrossRenewals yields the feed after *position, which it advances, and continues it with each renewed profile.
func (q *QueryCommand) watchAcrossRenewals(ctx context.Context, prefix string, position *uint64) iter.Seq2[client.Change, error] {
	return func(yield func(client.Change, error) bool) {
		query, isFinished := q.query, false
		query.ProgressInterval = feedProgressInterval
		err := q.options.runAcrossRenewals(ctx, q.ledger, q.reportRenewal, func(ctx context.Context, ledger *client.Client) error {
			if isFinished {
				return nil
			}
			for change, err := range ledger.Watch(ctx, query, prefix, *position) {
				if err != nil {
					return err
				}
				if len(change.Writes)+len(change.Events) > 0 {
					if isFinished = !yield(change, nil) || query.Limit == 1; isFinished {
						return nil
					}
					query.Limit = max(query.Limit-1, 0)
				}
				*position = change.ID.Position
			}
			return nil
		})
		if err != nil {
			yield(client.Change{}, err)
		}
	}
}

func (q *QueryCommand) reportRenewal() { fmt.Fprintln(q.stderr, "reloaded the profile") }

// PrintOutcome prints each execution of the client's transaction with idempotencyKey.
func (q *QueryCommand) PrintOutcome(ctx context.Context, idempotencyKey string) error {
	ctx, cancel := context.WithTimeout(ctx, q.options.Timeout)
	defer cancel()
	outcome, err := q.ledger.GetOutcome(ctx, q.query.Collection, idempotencyKey)
	if errors.Is(err, client.ErrHistoryPruned) {
		return fmt.Errorf("%w\n%s", err, clientjson.ExplainReason(client.ReasonHistoryPruned))
	} else if err != nil {
		return err
	}
	if len(outcome.Executions) == 0 {
		if q.options.IsJSON {
			err = clientjson.WriteLine(q.stdout, map[string]any{
				"status": "not_found", "searched_position": outcome.Position, "searched_since": outcome.Since, "time": outcome.Time,
			})
		}
		return errors.Join(err, &OutcomeError{ExitNotFound, fmt.Sprintf(
			"not found: through %s:%d, no transaction of this profile with that idempotency key was applied or refused.\n"+
				"That covers transactions first sent after %s; older outcomes may have expired.\n"+
				"A copy that was signed after %s may still execute. Read-only transactions are not recorded.",
			q.query.Collection, outcome.Position, outcome.Since.Format(timeLayout),
			outcome.Time.Add(-submissionLifetime).Format(timeLayout))})
	}
	var refusal error
	isApplied := false
	for _, execution := range outcome.Executions {
		result := clientjson.BuildExecutionResult(execution)
		receipt := result.Receipt
		refusal = explainOutcome(result, idempotencyKey, nil)
		if isApplied = isApplied || receipt.Status == client.StatusApplied; q.options.IsJSON {
			err = errors.Join(err, clientjson.WriteLine(q.stdout, clientjson.ConvertResult(result, idempotencyKey)))
		} else {
			_, writeErr := fmt.Fprintln(q.stdout, strings.TrimSpace(fmt.Sprint(receipt.Status, " ", receipt.ID, " ", receipt.Reason)))
			err = errors.Join(err, writeErr, printOutcomeValues(q.stdout, receipt.Values))
		}
	}
	if !isApplied {
		return errors.Join(err, refusal)
	}
	return err
}

// submissionLifetime is the SDK's, and the second to which an expiry is rounded.
const submissionLifetime = 61 * time.Second

// printItems streams items as text or as JSON Lines.
func printItems[T, J any](q *QueryCommand, items iter.Seq2[T, error], pluralName string, appendText func([]byte, T) []byte, convertItem func(T) J) (err error) {
	output := &delayedWriter{buffer: bufio.NewWriterSize(q.stdout, outputBufferBytes)}
	// A failed write replaces the query's error, which would imply that the earlier items were printed.
	defer func() { err = cmp.Or(output.flush(), err) }()
	var line []byte
	isEmpty := true
	for item, err := range items {
		if err != nil {
			return err
		}
		if isEmpty = false; q.options.IsJSON {
			err = clientjson.WriteLine(output, convertItem(item))
		} else {
			line = appendText(line[:0], item)
			_, err = output.Write(line)
		}
		if err != nil {
			return err
		}
	}
	if isEmpty {
		fmt.Fprintln(q.stderr, "no", pluralName)
	}
	return nil
}

// delayedWriter buffers what is written for at most flushDelay.
type delayedWriter struct {
	mutex       sync.Mutex
	buffer      *bufio.Writer
	isScheduled bool
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isScheduled {
		w.isScheduled = true
		// The buffer keeps an error for the next call.
		time.AfterFunc(flushDelay, func() { _ = w.flush() })
	}
	return w.buffer.Write(data)
}

func (w *delayedWriter) flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isScheduled = false
	return w.buffer.Flush()
}
