package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/ledger"
)

func newRetainCommand() *cobra.Command {
	var collection, logText, versionsText string
	var retention company.Retention
	command := newDirectoryCommand("retain", "Approve that nodes delete a collection's old blocks and versions", func(directory *company.Directory) (string, error) {
		var logErr, versionsErr error
		retention.Log, logErr = parseRetention("log", logText)
		retention.Versions, versionsErr = parseRetention("versions", versionsText)
		if err := errors.Join(logErr, versionsErr); err != nil {
			return "", err
		}
		if retention.Versions == nil && (retention.Log == nil && !retention.EndsHold || len(retention.Purgers) > 0 || retention.Revision > 0) {
			return "", errors.New("expected --log, --versions or --end-hold; --purgers and --revision need --versions")
		}
		revision, err := directory.Retain(collection, retention)
		return describeRetention(retention, revision), err
	})
	addRequiredFlag(command, &collection, "collection", "the collection's `name`")
	flags := command.Flags()
	flags.StringVar(&logText, "log", "", "how long orderers keep a block: a `duration` such as 30d or 36h, or forever")
	flags.StringVar(&versionsText, "versions", "", "how long a past position stays readable: a `duration` as for --log")
	flags.StringSliceVar(&retention.Purgers, "purgers", nil, "the `members` whose clients may purge records (default none)")
	flags.BoolVar(&retention.AllowsProtectedPurges, "purge-protected", false, "accept that, until format 4, --purgers can delete records that a contract protects")
	flags.BoolVar(&retention.EndsHold, "end-hold", false, "delete the versions that a closed collection keeps for one that your nodes had yet to start")
	flags.Uint32Var(&retention.Revision, "revision", 0, "the `number` of this agreement on --versions (default the company's next)")
	return command
}

func describeRetention(retention company.Retention, revision uint32) string {
	text := "Approved."
	if retention.Log != nil {
		text += " The longest --log of all members applies, and a restore needs backups that are younger."
	}
	if versions := retention.Versions; versions != nil && revision > 0 {
		text += fmt.Sprintf(" Every member must approve the same --versions and --purgers with --revision %d.", revision)
		if revision > 1 {
			text += " An earlier revision that your nodes have received can still apply until this one does."
		}
		if *versions > 0 && *versions < ledger.OutcomeRetention {
			text += " A retry that comes later than --versions does not execute again, but gets no receipt that has values or events."
		}
	}
	return text + " Next: cordon company update"
}

// parseRetention returns nil for an empty text.
func parseRetention(flag, text string) (*time.Duration, error) {
	switch text {
	case "":
		return nil, nil
	case "forever":
		return new(time.Duration), nil
	}
	retention, err := time.ParseDuration(text)
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(digits, 10, 16)
		retention = time.Duration(dayCount) * 24 * time.Hour
	}
	// In a retention, "3m" is more likely meant as months than as minutes.
	if err != nil || retention <= 0 || strings.Contains(text, "m") {
		return nil, fmt.Errorf("--%s is %.80q, expected forever or a positive number of days, hours or seconds, such as 30d, 36h or 600s", flag, text)
	}
	return &retention, nil
}

func newRetentionCommand() *cobra.Command {
	advance := &cobra.Command{
		Use:   "advance",
		Short: "Let executors delete the versions that a retention has passed",
		Long: "Read every dependency from each of the company's collections, and cause a checkpoint there.\n" +
			"Executors keep a collection's old versions until all of its dependents have done that. The orderers do the same\n" +
			"by themselves, about hourly, so this command only shortens a wait.",
		Example: "  cordon retention advance --as maker",
		Args:    cobra.NoArgs,
	}
	options := addContractFlags(advance)
	advance.RunE = func(command *cobra.Command, _ []string) error {
		return clientcli.AdvanceRetention(command.Context(), command.OutOrStdout(), *options)
	}
	return newGroupCommand("retention", "Hasten the deletion of old versions", advance)
}
