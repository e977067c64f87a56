package clientcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"
	"unicode/utf8"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

// ProfileVariable is the environment variable that names the default profile.
const ProfileVariable = "CORDON_PROFILE"

// commandGCPercent lets a small command finish without a garbage collection. A long one holds only a few pages.
const commandGCPercent = 400

func setDefaultGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// Options are the flags that all transaction commands share.
type Options struct {
	// ProfilePath, or else Company in Directory, or else ProfileVariable selects the profile.
	ProfilePath, Company, Directory string
	IdempotencyKey                  string
	// After holds minimum positions of dependencies, as COLLECTION:POSITION.
	After []string
	// AllowsStaleReads applies client.WithStaleReads in BuildContext.
	AllowsStaleReads bool
	Timeout          time.Duration
	// IsJSON prints the outcome as one JSON object, and IsRaw the bytes of the only value.
	IsJSON, IsRaw bool
	// At is the position or the transaction ID as of which a get or a query reads, or empty for the latest.
	At string
	// IsDryRun evaluates a call instead of submitting it. Time and Via are those of a client.EvaluationQuery, and Via also of a query.
	IsDryRun  bool
	Time, Via string
	// ReceiptPath, if set, names a new file for a receipt that shows the parts in Disclosure.
	ReceiptPath string
	Disclosure  []string
	// GetStderr, if set, returns the writer of warnings.
	GetStderr func() io.Writer

	// profileInfo describes the file from before the last client was opened, or is nil.
	profileInfo os.FileInfo
}

// openClient returns the client of the selected profile, which has observed the positions in o.After.
func (o *Options) openClient() (*client.Client, error) {
	if o.Timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %s, expected a positive duration such as 30s", o.Timeout)
	}
	path, err := o.FindProfile()
	if err != nil {
		return nil, err
	}
	setDefaultGCPercent(commandGCPercent)
	o.profileInfo, _ = os.Stat(path) // Open reports the error.
	ledger, err := client.Open(path)
	if err != nil {
		return nil, err
	}
	if o.GetStderr != nil {
		warnOfExpiry(o.GetStderr(), ledger, time.Now())
	}
	if err := observePositions(ledger, o.After); err != nil {
		return nil, errors.Join(err, ledger.Close())
	}
	return ledger, nil
}

// FindProfile returns the path of the selected profile.
func (o *Options) FindProfile() (string, error) {
	switch {
	case o.ProfilePath != "" && o.Company != "":
		return "", errors.New("--profile and --as exclude each other")
	case o.Company == "":
		if path := cmp.Or(o.ProfilePath, os.Getenv(ProfileVariable)); path != "" {
			return path, nil
		}
		return "", fmt.Errorf("no identity: pass --profile FILE or --as COMPANY, or set %s", ProfileVariable)
	}
	clientsDirectory := filepath.Join(o.Directory, "clients")
	entries, err := os.ReadDir(clientsDirectory)
	if err != nil {
		return "", fmt.Errorf("no deployment in %s; run \"cordon dev up\" or pass --dir: %w", o.Directory, err)
	}
	var companies []string
	for _, entry := range entries {
		if entry.Name() == o.Company {
			return filepath.Join(clientsDirectory, o.Company, "0.json"), nil
		}
		companies = append(companies, entry.Name())
	}
	return "", fmt.Errorf("no company %q in %s; it has %s", o.Company, o.Directory, strings.Join(companies, ", "))
}

// BuildContext returns the context for the transactions and queries of a command.
func (o *Options) BuildContext(ctx context.Context) context.Context {
	if o.AllowsStaleReads {
		return client.WithStaleReads(ctx)
	}
	return ctx
}

// RunTransaction submits operations to collection and prints the outcome. Unless
// the transaction applied, it returns an error, which may be an *OutcomeError.
func RunTransaction(ctx context.Context, stdout, stderr io.Writer, options Options, collection string, operations []clientjson.Operation) error {
	if options.IsRaw && (options.IsJSON || len(operations) != 1) {
		return errors.New("--raw needs exactly one key and excludes --json")
	}
	if options.IsJSON && !utf8.ValidString(options.IdempotencyKey) {
		return errors.New("--idempotency-key is not UTF-8, so --json cannot print it")
	}
	if options.IsDryRun {
		if options.ReceiptPath != "" || options.Disclosure != nil || options.IdempotencyKey != "" {
			return errors.New("--dry-run excludes --receipt, --disclose and --idempotency-key, since it has no receipt")
		}
		return runEvaluation(ctx, stdout, stderr, options, collection, operations[0])
	}
	if options.At != "" {
		return runGetQuery(ctx, stdout, stderr, options, collection, operations)
	}
	converted, err := clientjson.ConvertOperations(operations)
	if err != nil {
		return err
	}
	transaction := client.Transaction{Collection: collection, Operations: converted, IdempotencyKey: options.IdempotencyKey}
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	saveReceipt, err := prepareReceiptFile(ledger, options, collection)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	var result client.Result
	result.Receipt, result.Err = ledger.Submit(ctx, transaction)
	if result.Receipt != nil {
		transaction.IdempotencyKey = result.Receipt.GetIdempotencyKey()
	} else if unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown {
		transaction.IdempotencyKey = unknown.IdempotencyKey
	}
	saveErr := saveReceipt(result.Receipt)
	outcomeErr := explainOutcome(result, transaction.IdempotencyKey, operations)
	outcome := clientjson.ConvertResult(result, transaction.IdempotencyKey)
	if outcomeErr == nil {
		var deliveryErr error
		outcome.Messages, deliveryErr = ledger.DeliverMessages(ctx, result.Receipt)
		outcomeErr = explainMessages(result.Receipt, outcome.Messages, deliveryErr)
	}
	switch {
	case options.IsJSON:
		err = clientjson.WriteLine(stdout, outcome)
	case outcomeErr == nil && options.IsRaw:
		err = printRaw(stdout, result.Receipt.Values, result.Receipt.ID.String())
	case outcomeErr == nil:
		err = printText(stdout, stderr, result.Receipt, operations)
		if outcome.FilesPurgedAt > 0 {
			fmt.Fprintf(stderr, "purged the chunks of files through %s:%d\n", collection, outcome.FilesPurgedAt)
		}
		for _, message := range outcome.Messages {
			fmt.Fprintln(stderr, "message", formatText(message.Channel), formatText(message.Name), message.Status)
		}
	}
	return errors.Join(outcomeErr, err, saveErr)
}

func observePositions(ledger *client.Client, ids []string) error {
	for _, id := range ids {
		entries, err := clientjson.ParseTransactionID(id)
		if err != nil {
			return fmt.Errorf("--after %w", err)
		}
		for index, entry := range entries {
			// A dependency's entry fails only for a collection that the profile cannot read.
			if err := ledger.ObservePosition(entry.Collection, entry.Position); err != nil && index == 0 {
				return fmt.Errorf("--after: %w", err)
			}
		}
	}
	return nil
}
