package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/deploy/company"
)

// newMembershipCommand returns a command that passes options to approve.
func newMembershipCommand(
	use, summary string, options *company.MembershipOptions, approve func(*company.Directory, company.MembershipOptions) (company.MembershipPlan, error),
) (command *cobra.Command) {
	clientOptions := clientcli.Options{Timeout: time.Minute}
	command = newDirectoryCommand(use, summary, func(directory *company.Directory) (string, error) {
		plan, err := approve(directory, *options)
		if err == nil && clientOptions.ProfilePath != "" {
			err = clientcli.ListDependentContracts(command.Context(), command.OutOrStdout(), clientOptions, options.Collection, plan.Dependents)
		}
		return formatMembershipPlan(plan, *options), err
	})
	clientOptions.GetStderr = command.ErrOrStderr
	addRequiredFlag(command, &options.Collection, "collection", "the collection's `name`")
	command.Flags().BoolVar(&options.IsCheckOnly, "check", false, "print the effects, and approve nothing")
	command.Flags().StringVar(&clientOptions.ProfilePath, "profile", "", "client profile `file`, with which --check finds the affected contracts")
	markFlagPrerequisite(command, "profile", "check")
	return command
}

func newCloseCommand() *cobra.Command {
	var options company.MembershipOptions
	command := newMembershipCommand("close", "Approve that a shared collection becomes read-only, for good", &options, (*company.Directory).CloseCollection)
	command.Flags().StringSliceVar(&options.OmittedMembers, "without", nil, "close it without these `members`, which are gone or unwilling")
	command.Flags().BoolVar(&options.IsAlone, "alone", false, "close it without any other member")
	command.MarkFlagsMutuallyExclusive("without", "alone")
	return command
}

func newChangeMembersCommand() *cobra.Command {
	var options company.MembershipOptions
	command := newMembershipCommand("change-members", "Approve that a collection continues without some members", &options, (*company.Directory).RemoveMembers)
	command.Flags().StringSliceVar(&options.OmittedMembers, "remove", nil, "the `members` to remove")
	command.Flags().StringVar(&options.ExchangeDirectory, "exchange", "", "`directory` of the files to and from other companies")
	command.Flags().StringVar(&options.Sender, "from", "", "`name` of the member that ran this command first, and sent the new key")
	command.Flags().BoolVar(&options.NeedsNewKey, "new-key", false, "send another key, if the first one was lost or refused")
	command.MarkFlagsOneRequired("remove")
	command.MarkFlagsMutuallyExclusive("from", "new-key")
	return command
}

func formatMembershipPlan(plan company.MembershipPlan, options company.MembershipOptions) string {
	var text strings.Builder
	if len(plan.Dependents) > 0 {
		fmt.Fprintf(&text, "These collections will no longer read %s: %s\n", options.Collection, strings.Join(plan.Dependents, ", "))
	}
	if plan.SameMembers != "" {
		fmt.Fprintf(&text, "The remaining members also share %s. Both collections continue, each with its own records.\n", plan.SameMembers)
	}
	if len(plan.OtherApprovers) > 0 {
		fmt.Fprintf(&text, "The change also needs the approval and the update of: %s\n", strings.Join(plan.OtherApprovers, ", "))
	}
	if options.IsCheckOnly {
		return text.String() + "Nothing was approved."
	}
	return text.String() + "Approved. Next: cordon company update"
}
