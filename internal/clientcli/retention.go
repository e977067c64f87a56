package clientcli

import (
	"cmp"
	"context"
	"fmt"
	"io"
)

// AdvanceRetention runs client.Client.AdvanceRetention in each collection of the profile. The timeout applies to each.
func AdvanceRetention(ctx context.Context, stdout io.Writer, options Options) error {
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	ledger.LearnCollections(ctx)
	failureCount := 0
	for _, collection := range ledger.ListCollections() {
		collectionContext, cancel := context.WithTimeout(ctx, options.Timeout)
		line := "advanced"
		if err := ledger.AdvanceRetention(collectionContext, collection); err != nil {
			line, failureCount = "NOT ADVANCED: "+err.Error(), failureCount+1
		}
		cancel()
		if _, err := fmt.Fprintf(stdout, "%s: %s\n", formatText(collection), line); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	if failureCount > 0 {
		return &OutcomeError{ExitUnknown, fmt.Sprintf("%d collections did not advance; repeat this command with a profile that can read all of them", failureCount)}
	}
	return nil
}
