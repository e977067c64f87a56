package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
)

func newRotateKeysCommand() *cobra.Command {
	var exchangeDirectory string
	var names []string
	var isAll bool
	command := newDirectoryCommand("rotate-keys", "Approve new keys of collections, and send them to the other members", func(directory *company.Directory) (string, error) {
		if isAll == (len(names) > 0) {
			return "", errors.New("pass either --all or --collection")
		}
		rotations, err := directory.RotateKeys(exchangeDirectory, names)
		return formatRotations(rotations) + "Next: cordon company update. Each other member first runs: cordon collection accept-keys", err
	})
	command.Flags().StringSliceVar(&names, "collection", nil, "rotate the keys of these `collections`")
	command.Flags().BoolVar(&isAll, "all", false, "rotate the keys of all of the company's collections")
	command.Flags().StringVar(&exchangeDirectory, "exchange", "", "`directory` of the files to other companies; needed for a shared collection")
	return command
}

func newAcceptKeysCommand() *cobra.Command {
	var exchangeDirectory, sender string
	command := newDirectoryCommand("accept-keys", "Approve the keys that another member has sent", func(directory *company.Directory) (string, error) {
		rotations, err := directory.AcceptKeys(exchangeDirectory, sender)
		return formatRotations(rotations) + "Next: cordon company update, and send the partners the new manifest", err
	})
	addExchangeFlag(command, &exchangeDirectory)
	addRequiredFlag(command, &sender, "from", "`name` of the company that ran rotate-keys")
	return command
}

func formatRotations(rotations []company.KeyRotation) string {
	var text strings.Builder
	for _, rotation := range rotations {
		fmt.Fprintf(&text, "Approved key epoch %d of %s\n", rotation.KeyEpoch, rotation.Collection)
	}
	return text.String()
}
