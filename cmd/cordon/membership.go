package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/nodestate"
)

// newMembershipCommand returns a command that passes options to approve.
func newMembershipCommand(
	use, summary string, options *company.MembershipOptions, approve func(*company.Directory, company.MembershipOptions) (company.MembershipPlan, error),
) (command *cobra.Command) {
	clientOptions := clientcli.Options{Timeout: time.Minute}
	command = newDirectoryCommand(use, summary, func(directory *company.Directory) (string, error) {
		plan, err := approve(directory, *options)
		for _, each := range append([]company.MembershipPlan{plan}, plan.OtherPlans...) {
			if err == nil && clientOptions.ProfilePath != "" {
				err = reportAffectedContracts(command, clientOptions, each, options.AddedMember != "")
			}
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

// reportAffectedContracts prints the contract lines whose reads will fail, and the open messages of a collection that loses members.
func reportAffectedContracts(command *cobra.Command, options clientcli.Options, plan company.MembershipPlan, isAddition bool) (err error) {
	dependencies, readers := []string{plan.Collection}, plan.Dependents
	if isAddition {
		dependencies, readers = plan.LostDependencies, dependencies
	}
	for _, dependency := range dependencies {
		err = errors.Join(err, clientcli.ListDependentContracts(command.Context(), command.OutOrStdout(), options, dependency, readers))
	}
	if !isAddition {
		err = errors.Join(err, clientcli.ReportOpenMessageCount(command.Context(), command.OutOrStdout(), options, plan.Collection))
	}
	return err
}

func newCloseCommand() *cobra.Command {
	var options company.MembershipOptions
	command := newMembershipCommand("close", "Approve that a shared collection becomes read-only, for good", &options, (*company.Directory).CloseCollection)
	command.Flags().StringSliceVar(&options.OmittedMembers, "without", nil, "close it without these `members`, which are gone or unwilling")
	command.Flags().BoolVar(&options.IsAlone, "alone", false, "close it without any other member")
	command.Flags().StringSliceVar(&options.OtherCollections, "together", nil, "also close these `collections`, as is required if they and this one can read each other")
	command.MarkFlagsMutuallyExclusive("without", "alone")
	return command
}

func newChangeMembersCommand() *cobra.Command {
	var options company.MembershipOptions
	command := newMembershipCommand("change-members", "Approve that a collection gains a member, or loses some", &options, (*company.Directory).ChangeMembers)
	addMemberFlags(command, &options)
	command.Flags().StringVar(&options.ExchangeDirectory, "exchange", "", "`directory` of the files to and from other companies")
	command.Flags().StringVar(&options.Sender, "from", "", "`name` of the member that ran this command first, and sent the new key")
	command.Flags().BoolVar(&options.NeedsNewKey, "new-key", false, "send another key, if the first one was lost or refused")
	command.MarkFlagsMutuallyExclusive("from", "new-key")
	return command
}

func formatMembershipPlan(plan company.MembershipPlan, options company.MembershipOptions) string {
	var text strings.Builder
	for _, each := range append([]company.MembershipPlan{plan}, plan.OtherPlans...) {
		if len(each.Dependents) > 0 {
			fmt.Fprintf(&text, "These collections will no longer read %s: %s\n", each.Collection, strings.Join(each.Dependents, ", "))
		}
	}
	if len(plan.LostDependencies) > 0 {
		fmt.Fprintf(&text, "%s will not read these collections until they have %s too: %s\n", options.Collection, options.AddedMember, strings.Join(plan.LostDependencies, ", "))
	}
	if plan.NeedsAddedMember {
		fmt.Fprintf(&text, "Every quorum will include %s, so %s pauses from the members' updates until that company has joined.\n", options.AddedMember, options.Collection)
	}
	if plan.SameMembers != "" {
		fmt.Fprintf(&text, "The resulting members also share %s. Both continue, each with its own records; to keep one, close the other.\n", plan.SameMembers)
	}
	if len(plan.OtherApprovers) > 0 {
		fmt.Fprintf(&text, "The change also needs the approval and the update of: %s\n", strings.Join(plan.OtherApprovers, ", "))
	}
	for _, other := range plan.OtherPlans {
		if len(other.OtherApprovers) > 0 {
			fmt.Fprintf(&text, "The closure of %s also needs the approval and the update of: %s\n", other.Collection, strings.Join(other.OtherApprovers, ", "))
		}
	}
	if options.IsCheckOnly {
		return text.String() + "Nothing was approved."
	}
	return text.String() + "Approved. Next: cordon company update"
}

func newExportStateCommand() *cobra.Command {
	var configPath, collection, member, outputPath string
	command := &cobra.Command{
		Use:   "export-state",
		Short: "Write this executor's part of the records with which an added member starts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			recordCount, err := nodestate.WriteExport(command.Context(), configPath, collection, member, outputPath)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Records in %s: %d. Next: cordon collection invite\n", outputPath, recordCount)
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "the executor's configuration `file`")
	addRequiredFlag(command, &collection, "collection", "the collection's `name`")
	addRequiredFlag(command, &member, "member", "`name` of the added company")
	addRequiredFlag(command, &outputPath, "output", "new `directory`, which holds the records unencrypted")
	return command
}

func addJoinFlags(command *cobra.Command, options *company.JoinOptions, exportsUsage string) {
	addRequiredFlag(command, &options.Collection, "collection", "the collection's `name`")
	addRequiredFlag(command, &options.ExchangeDirectory, "exchange", "`directory` of the files to and from other companies")
	command.Flags().StringSliceVar(&options.ExportPaths, "exports", nil, "`directories` from \"cordon node export-state\": "+exportsUsage)
}

func newInviteCommand() *cobra.Command {
	var options company.JoinOptions
	command := newDirectoryCommand("invite", "Certify to an added member the records with which it starts", func(directory *company.Directory) (string, error) {
		recipient, err := directory.InviteMember(options)
		return fmt.Sprintf("Wrote the invitation. Next, at %s: cordon collection join --exports", recipient), err
	})
	addJoinFlags(command, &options, "those of g+1 executors of each shard")
	command.MarkFlagsOneRequired("exports")
	return command
}

func newJoinCommand() *cobra.Command {
	var options company.JoinOptions
	var senders []string
	var isAbandoned bool
	command := newDirectoryCommand("join", "Accept a collection to which its members add this company", func(directory *company.Directory) (string, error) {
		if isAbandoned {
			return "Deleted the key. Next: cordon company update", directory.AbandonAddition(options.Collection)
		}
		if len(options.ExportPaths) == 0 {
			return "Stored the key. The members can now update their nodes.", directory.JoinCollection(options, senders)
		}
		return "Joined. Next: cordon company update", directory.JoinCollection(options, senders)
	})
	addJoinFlags(command, &options, "one of each shard, from any member; without them, only the key is stored")
	command.Flags().StringSliceVar(&senders, "from", nil, "the `members` whose invitations must agree, including the sender of the key")
	command.Flags().BoolVar(&isAbandoned, "abandon", false, "delete the stored key, after which this company cannot join, and keeps no versions for the collection")
	command.MarkFlagsOneRequired("from", "abandon")
	command.MarkFlagsMutuallyExclusive("from", "abandon")
	command.MarkFlagsMutuallyExclusive("exports", "abandon")
	return command
}

func (f *devFlags) newChangeMembersCommand() *cobra.Command {
	var options company.MembershipOptions
	command := &cobra.Command{
		Use:   "change-members",
		Short: "Add a company to a collection or remove some, by every operator's steps",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			deployment, err := local.Open(f.directory)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
			defer cancel()
			members, err := deployment.ChangeMembers(ctx, options)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "The members of %s are %s.\n", options.Collection, strings.Join(members, ", "))
			}
			return err
		},
	}
	addRequiredFlag(command, &options.Collection, "collection", "the collection's `name`")
	addMemberFlags(command, &options)
	f.addTimeoutFlag(command)
	return command
}

func addMemberFlags(command *cobra.Command, options *company.MembershipOptions) {
	command.Flags().StringVar(&options.AddedMember, "add", "", "the `company` to add, which gets the current records but no history")
	command.Flags().StringSliceVar(&options.OmittedMembers, "remove", nil, "the `members` to remove")
	command.MarkFlagsOneRequired("add", "remove")
	command.MarkFlagsMutuallyExclusive("add", "remove")
}
