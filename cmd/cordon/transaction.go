package main

import (
	"errors"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/clientjson"
)

func newTransactionCommands() []*cobra.Command {
	return []*cobra.Command{
		newPutCommand(), newGetCommand(), newDeleteCommand(), newPurgeCommand(), newAddCommand(), newTransferCommand(), newCopyCommand(), newTxCommand(),
	}
}

// parseOneOperation parses the operands of the operation that command is named after.
func parseOneOperation(command *cobra.Command, operands []string) ([]clientjson.Operation, error) {
	operation, err := clientcli.ParseOperation(command.Name(), operands)
	return []clientjson.Operation{operation}, err
}

// parseOperationPerKey returns a copy of template for each of keys.
func parseOperationPerKey(template clientjson.Operation, keys []string) (operations []clientjson.Operation, err error) {
	if len(keys) == 0 {
		return nil, errors.New("the key is missing")
	}
	for _, template.Key = range keys {
		operations = append(operations, template)
	}
	return operations, nil
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "put COLLECTION KEY {VALUE | --file FILE}",
		Short:   "Store a record",
		Long:    "Store a record of up to 256 KiB. Use --file for binary data.",
		Example: "  cordon put all lot/42 released --as maker-a\n  cordon put maker-a certificate/42 --file certificate.pdf --as maker-a",
	}
	path := command.Flags().String("file", "", "read the value from `file`, or from standard input if it is -")
	configureTransactionCommand(command, func(operands []string) ([]clientjson.Operation, error) {
		if *path != "" {
			value, err := clientcli.ReadValue(*path, command.InOrStdin())
			if err != nil {
				return nil, err
			}
			operands = append(operands, value)
		}
		return parseOneOperation(command, operands)
	})
	return command
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get COLLECTION KEY...",
		Short: "Read records",
		Long: "Read records in one transaction, and print one line for each. A missing record prints as (absent),\n" +
			"and a value that is not plain text is quoted. With --from, partners do not see the read.\n" +
			"With --at, the records are those of an earlier position of the collection that is read.",
		Example: "  cordon get all lot/42 --as supplier\n  cordon get maker-a lot/42 --from all --as maker-a\n" +
			"  cordon get all lot/42 --at 12 --as supplier\n  cordon get maker-a certificate/42 --raw --as maker-a > certificate.pdf",
	}
	source := command.Flags().String("from", "", "read from `collection`, which COLLECTION depends on")
	options := configureTransactionCommand(command, func(keys []string) ([]clientjson.Operation, error) {
		return parseOperationPerKey(clientjson.Operation{Name: "get", From: clientjson.SourceName(*source)}, keys)
	})
	addAtFlag(command, &options.At)
	command.Flags().BoolVar(&options.IsRaw, "raw", false, "write exactly the bytes of one record")
	addAfterFlag(command, options)
	return command
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete COLLECTION KEY...",
		Short:   "Delete records",
		Long:    "Delete records in one transaction. Their earlier versions stay in the ledger's history.",
		Example: "  cordon delete maker-a draft/1 draft/2 --as maker-a",
	}
	configureTransactionCommand(command, func(keys []string) ([]clientjson.Operation, error) {
		return parseOperationPerKey(clientjson.Operation{Name: "delete"}, keys)
	})
	return command
}

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge COLLECTION KEY...",
		Short: "Delete records and erase their history",
		Long: "Delete records or files, also those of a contract, and hide all their versions at once. This cannot be undone.\n" +
			"The nodes delete the bytes once the collection's retention has passed the printed position.\n" +
			"The profile needs the role purger, and its company the members' approval from \"cordon collection retain\".",
		Example: "  cordon purge hospital patient/17 --profile privacy-officer.json",
	}
	configureTransactionCommand(command, func(keys []string) ([]clientjson.Operation, error) {
		return parseOperationPerKey(clientjson.Operation{Name: "purge"}, keys)
	})
	return command
}

func newAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add COLLECTION KEY AMOUNT",
		Short:   "Add to an integer record",
		Long:    "Add AMOUNT, which may be negative, to a decimal integer and print the sum. A missing record is zero.",
		Example: "  cordon add maker-a stock/basel 100 --as maker-a\n  cordon add maker-a stock/basel -5 --min 0 --as maker-a",
	}
	minimum := command.Flags().Int64("min", 0, "refuse a sum below this `integer`")
	maximum := command.Flags().Int64("max", 0, "refuse a sum above this `integer`")
	configureTransactionCommand(command, func(operands []string) ([]clientjson.Operation, error) {
		operations, err := parseOneOperation(command, operands)
		if command.Flags().Changed("min") {
			operations[0].Minimum = minimum
		}
		if command.Flags().Changed("max") {
			operations[0].Maximum = maximum
		}
		return operations, err
	})
	return command
}

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer COLLECTION SOURCE AMOUNT DESTINATION...",
		Short: "Move an amount between integer records",
		Long: "Move AMOUNT from SOURCE to each DESTINATION, and print the new balances, the source's first.\n" +
			"The transfer is refused if the source would be negative.",
		Example: "  cordon transfer maker-a stock/basel 5 stock/lyon --as maker-a",
	}
	configureTransactionCommand(command, func(operands []string) ([]clientjson.Operation, error) { return parseOneOperation(command, operands) })
	return command
}

func newCopyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "copy COLLECTION SOURCE DESTINATION...",
		Short:   "Copy a record, also from a larger collection",
		Long:    "Store the record SOURCE under each DESTINATION in COLLECTION, and print it.",
		Example: "  cordon copy maker-a lot/42 archive/lot/42 --from all --as maker-a",
	}
	source := command.Flags().String("from", "", "read SOURCE from `collection`, which COLLECTION depends on")
	addAfterFlag(command, configureTransactionCommand(command, func(operands []string) ([]clientjson.Operation, error) {
		operations, err := parseOneOperation(command, operands)
		operations[0].From = clientjson.SourceName(*source)
		return operations, err
	}))
	return command
}

func newTxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tx COLLECTION {OPERATION [, OPERATION]... | --file FILE}",
		Short: "Apply several operations, all or nothing",
		Long: `Apply several operations in order, all or nothing. A comma between spaces separates them:

  get KEY [from=COLLECTION]
  put KEY VALUE
  delete KEY
  purge KEY
  add KEY AMOUNT [min=N] [max=N]
  transfer KEY AMOUNT TO...
  copy KEY TO... [from=COLLECTION]
  call CONTRACT FUNCTION JSON
  require-exists KEY [from=COLLECTION]
  require-absent KEY [from=COLLECTION]
  require-equals KEY VALUE [from=COLLECTION]
  require-unchanged-since KEY POSITION [from=COLLECTION]

A file holds a JSON array of objects with "op" and the same fields in lower case.
There "to" is an array, and "value_base64" may replace "value". A call has
its contract in "key" and its JSON in "arguments".`,
		Example: "  cordon tx maker-a require-equals lot/42 released from=all , add stock/basel -5 min=0 --as maker-a\n" +
			`  echo '[{"op":"put","key":"k","value_base64":"AAE="},{"op":"get","key":"k"}]' | cordon tx maker-a --file - --as maker-a`,
	}
	path := command.Flags().String("file", "", "read the operations from a JSON `file`, or from standard input if it is -")
	addAfterFlag(command, configureTransactionCommand(command, func(arguments []string) ([]clientjson.Operation, error) {
		switch {
		case (*path == "") == (len(arguments) == 0):
			return nil, errors.New("give the operations either as arguments or with --file")
		case *path != "":
			return clientcli.ReadOperations(*path, command.InOrStdin())
		default:
			return clientcli.ParseOperations(arguments)
		}
	}))
	return command
}
