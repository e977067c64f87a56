package clientcli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"pinegate.example/cordon/client"
)

// expiryNotice is how long before a profile's end the commands warn of it.
const expiryNotice = 90 * 24 * time.Hour

func warnOfExpiry(stderr io.Writer, ledger *client.Client, now time.Time) {
	warn := func(subject string, end time.Time) {
		verb := "expires"
		if end.Before(now) {
			verb = "expired"
		}
		if !end.IsZero() && end.Sub(now) < expiryNotice {
			// A lost warning must not fail the command.
			_, _ = fmt.Fprintf(stderr, "warning: the profile's %s %s at %s; ask the company for a new profile\n", subject, verb, end.UTC().Format(time.RFC3339))
		}
	}
	credentialEnd, certificateEnd := ledger.GetExpiry()
	warn("credential", credentialEnd)
	warn("TLS certificate", certificateEnd)
}

// NewUnknownKeysError returns the error, with ExitUnknown, for a revocation file at path whose keys may belong to no client.
func NewUnknownKeysError(path string, keys []string) error {
	return &OutcomeError{ExitUnknown, fmt.Sprintf("wrote %s, but this directory has no record of issuing %q, and a wrong key revokes nobody; "+
		"compare each with the output of \"cordon receipt verify\" for a receipt of that client, and then submit the file", path, keys)}
}

// SubmitRevocations submits the revocation file at path, and prints a line for each collection.
func SubmitRevocations(ctx context.Context, stdout io.Writer, options Options, path string) error {
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		results, err := ledger.SubmitRevocations(ctx, path)
		failureCount, remedy := 0, ""
		for _, result := range results {
			var line string
			if result.Err == nil {
				line = fmt.Sprintf("revoked after position %d", result.Receipt.ID.Position)
			} else {
				line = "NOT CONFIRMED: " + result.Err.Error()
				failureCount++
				if unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown && unknown.Reason == client.ReasonUnauthorized {
					remedy = `; if the file predates a rotation of the authority key, run "cordon client revoke" again first`
				}
			}
			_, printErr := fmt.Fprintf(stdout, "%s: %s\n", formatText(result.Collection), line)
			err = errors.Join(err, printErr)
		}
		if failureCount > 0 {
			return &OutcomeError{ExitUnknown, fmt.Sprintf("%d of %d collections may still accept the clients; repeat this command, with a valid profile that has those collections%s",
				failureCount, len(results), remedy)}
		}
		return err
	})
}
