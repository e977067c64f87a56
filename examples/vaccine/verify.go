package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/supplychain"
)

const verificationTimeout = time.Minute

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "verify PACK",
		Short:   "Print the status of a pack and of its lot, also while partners are offline",
		Example: "  vaccine verify urn:epc:id:sgtin:9521234.000017.2 --as hospital-a",
		Args:    cobra.ExactArgs(1),
	}
	return runWithClient(command, func(ledger *client.Client, arguments []string) error {
		pack, err := epcis.CanonicalizeIdentifier(arguments[0])
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), verificationTimeout)
		defer cancel()
		verification, err := supplychain.Company{Client: ledger}.VerifyPack(ctx, pack)
		if err != nil {
			return err
		}
		if verification.Status == "" {
			return errors.New(ledger.GetCompany() + " has never had the pack")
		}
		if !verification.HasRecentHeartbeat {
			command.PrintErrln("warning: there is no recent heartbeat, so a recall may be missing")
		}
		// A partner has written the lot and its expiry.
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s; lot %q is %s, and expires on %q\n", verification.Status, verification.Lot, verification.LotStatus, verification.ExpiresOn)
		return err
	})
}
