package main

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/clientjson"
)

const exitCodeHelp = `

Exit codes: 0 applied, 3 refused (final, nothing changed), 4 not sent,
5 unknown (it may have applied; repeat it with the printed --idempotency-key),
7 applied, but another collection rejected its message, 1 other errors.`

// parseFunc turns the arguments after the collection into operations.
type parseFunc func(operands []string) ([]clientjson.Operation, error)

// configureTransactionCommand adds the shared flags to command, whose first argument is a collection.
func configureTransactionCommand(command *cobra.Command, parse parseFunc) *clientcli.Options {
	options, flags := &clientcli.Options{}, command.Flags()
	addIdentityFlags(command, options)
	flags.StringVar(&options.IdempotencyKey, "idempotency-key", "", "`key` under which a repeated command applies at most once (default: a new one)")
	flags.DurationVar(&options.Timeout, "timeout", 15*time.Second, "how long to retry before giving up")
	flags.BoolVar(&options.IsJSON, "json", false, "print the outcome as JSON")
	flags.StringVar(&options.ReceiptPath, "receipt", "", "save the receipt in a new `file`, for \"cordon receipt verify\"")
	flags.StringSliceVar(&options.Disclosure, "disclose", nil,
		"the `parts` that the receipt shows: request, result, position, dependency:COLLECTION (default request,result,position)")
	command.Long += exitCodeHelp
	command.DisableFlagParsing = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		arguments, err := parseFlagsAroundNumbers(command, arguments)
		if isHelp, _ := flags.GetBool("help"); err == nil && isHelp {
			return command.Help()
		}
		if err == nil && len(arguments) == 0 {
			err = errors.New("the collection is missing")
		}
		var operations []clientjson.Operation
		if err == nil {
			operations, err = parse(arguments[1:])
		}
		if err != nil && command.Context().Err() != nil {
			return interruptedInputError{err}
		}
		if err != nil {
			return fmt.Errorf("%w\nusage: %s", err, command.UseLine())
		}
		return clientcli.RunTransaction(options.BuildContext(command.Context()), command.OutOrStdout(), command.ErrOrStderr(), *options, arguments[0], operations)
	}
	return options
}

// interruptedInputError is the error of a command that was interrupted before it had its operations.
type interruptedInputError struct{ error }

func (interruptedInputError) GetExitCode() int { return clientcli.ExitNotSent }

func addIdentityFlags(command *cobra.Command, options *clientcli.Options) {
	flags := command.Flags()
	options.GetStderr = command.ErrOrStderr
	flags.StringVar(&options.ProfilePath, "profile", "", "client profile `file` (default $"+clientcli.ProfileVariable+")")
	flags.StringVar(&options.Company, "as", "", "use the first client of `company` in the deployment at --dir")
	flags.StringVar(&options.Directory, "dir", ".cordon", "`directory` of the deployment for --as")
	markFlagPrerequisite(command, "dir", "as")
}

func addAfterFlag(command *cobra.Command, options *clientcli.Options) {
	command.Flags().StringArrayVar(&options.After, "after", nil, "read a dependency at `COLLECTION:POSITION` or later; of a transaction ID, every entry counts")
	addAllowStaleFlag(command, options)
}

func addAllowStaleFlag(command *cobra.Command, options *clientcli.Options) {
	command.Flags().BoolVar(&options.AllowsStaleReads, "allow-stale", false, "read the company's own copy of a dependency, instead of waiting while it is cut off")
}

var negativeNumber = regexp.MustCompile(`^-[0-9]`)

// parseFlagsAroundNumbers returns the positional arguments. It masks negative
// numbers, which pflag would take for flags, with a byte that no argument can hold.
func parseFlagsAroundNumbers(command *cobra.Command, arguments []string) ([]string, error) {
	const mask = "\x00"
	masked, isFlagValue := slices.Clone(arguments), false
	for index, argument := range arguments {
		if !isFlagValue && negativeNumber.MatchString(argument) {
			masked[index] = mask + argument
		}
		name, isLongFlag := strings.CutPrefix(argument, "--")
		flag := command.Flags().Lookup(name)
		isFlagValue = !isFlagValue && isLongFlag && flag != nil && flag.NoOptDefVal == ""
	}
	if err := command.Flags().Parse(masked); err != nil {
		return nil, err
	}
	positional := command.Flags().Args()
	for index := range positional {
		positional[index] = strings.TrimPrefix(positional[index], mask)
	}
	return positional, checkFlagPrerequisites(command, positional)
}
