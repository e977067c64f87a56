package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/ledger"
)

const upgradeConsequences = `The approval cannot be undone:
  - Earlier versions can no longer use the company directory, or run a node that has applied a later update.
  - A collection switches once all of its members have updated their nodes, so a private one switches at once.
  - Clients and gateways of v0.4.0 keep working.
`

func newUpgradeCommand() *cobra.Command {
	var exchangeDirectory string
	var options company.FormatOptions
	summary := fmt.Sprintf("Approve format %d for the company's collections, once all of its nodes run this program", ledger.CurrentFormat)
	command := newDirectoryCommand("upgrade", summary, func(directory *company.Directory) (string, error) {
		if directory.NeedsFormat1Exit() {
			return leaveFormat1(directory, exchangeDirectory, options.IsCheckOnly)
		}
		names, err := directory.ApproveFormat(options)
		switch list := strings.Join(names, ", "); {
		case len(names) == 0:
			return fmt.Sprintf("Format %d is already approved. If the nodes lack the approval: cordon company update", ledger.CurrentFormat), err
		case options.IsCheckOnly:
			return fmt.Sprintf("Format %d can be approved for %s.\n%sNothing has changed. To approve, omit --check.", ledger.CurrentFormat, list, upgradeConsequences), err
		default:
			next := "Next: cordon company update"
			if !directory.IsEncrypted() {
				next = "The directory is not encrypted yet: cordon company protect\n" + next
			}
			return fmt.Sprintf("Approved format %d for %s.\n%s%s", ledger.CurrentFormat, list, upgradeConsequences, next), err
		}
	})
	command.Long = summary + ".\nIt first checks the states that \"cordon company confirm\" has stored.\n\n" + upgradeConsequences
	command.Flags().BoolVar(&options.IsCheckOnly, "check", false, "only check whether the format can be approved")
	command.Flags().StringVar(&exchangeDirectory, "exchange", "", "`directory` of the files to other companies; needed only for collections of v0.1.0")
	return command
}

// leaveFormat1 is step 1 of docs/upgrade-v0.1.0.md.
func leaveFormat1(directory *company.Directory, exchangeDirectory string, isCheckOnly bool) (string, error) {
	if exchangeDirectory == "" || isCheckOnly {
		return "", errors.New("the company has collections of v0.1.0, which need format 2 first; " +
			"pass --exchange without --check, and see docs/upgrade-v0.1.0.md")
	}
	rotations, err := directory.UpgradeCollections(exchangeDirectory)
	return formatRotations(rotations) + "v0.1.0 can no longer use the company directory. Next: send the partners the new manifest, " +
		"run cordon collection accept-keys for each partner that sends keys, and then cordon company update", err
}
