package clientcli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/contract/testrunner"
)

// ParseCall parses CONTRACT FUNCTION [ARGUMENTS]. If path is set, it holds the arguments.
func ParseCall(operands []string, path string, stdin io.Reader) ([]clientjson.Operation, error) {
	if path != "" {
		text, err := readInput(path, stdin, script.MaxArgumentBytes)
		if err != nil {
			return nil, err
		}
		operands = append(operands, string(trimByteOrderMark(text)))
	}
	if len(operands) == 2 && path == "" {
		operands = append(operands, "null")
	}
	if len(operands) != 3 {
		return nil, errors.New("expected a contract, a function, and JSON arguments either as one quoted word or with --file")
	}
	operation, err := ParseOperation("call", operands)
	return []clientjson.Operation{operation}, err
}

func parseCallArguments(text string) (arguments json.RawMessage, err error) {
	if !utf8.ValidString(text) {
		return nil, errors.New("arguments are not UTF-8")
	}
	if err := json.Unmarshal([]byte(text), &arguments); err != nil {
		return nil, fmt.Errorf(`arguments are not JSON such as '{"lot": "42"}': %w`, err)
	}
	return arguments, nil
}

// runWithClient gives run the selected client, and a context that ends after o.Timeout.
func (o *Options) runWithClient(ctx context.Context, run func(context.Context, *client.Client) error) error {
	ledger, err := o.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	return run(ctx, ledger)
}

// ApproveContract approves the source at path. An empty name selects the file's name without its extension.
// reviewedPosition is as in client.Contract.
func ApproveContract(
	ctx context.Context, stdin io.Reader, stdout io.Writer, options Options, collection, name, path string, reviewedPosition *uint64,
) error {
	if name == "" && path == "-" {
		return errors.New("a source on standard input needs --name")
	}
	source, err := readInput(path, stdin, script.MaxSourceBytes)
	if err == nil {
		source, err = testrunner.BundleSource(path, source)
	}
	if err != nil {
		return err
	}
	name = cmp.Or(name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return runApproval(ctx, stdout, options, collection, name, func(ctx context.Context, ledger *client.Client) (*client.Approval, error) {
		return ledger.ApproveContract(ctx, collection, client.Contract{Name: name, Source: source, ReviewedPosition: reviewedPosition})
	})
}

// RetireContract approves the retirement of the named contract.
func RetireContract(ctx context.Context, stdout io.Writer, options Options, collection, name string) error {
	return runApproval(ctx, stdout, options, collection, name, func(ctx context.Context, ledger *client.Client) (*client.Approval, error) {
		return ledger.RetireContract(ctx, collection, name)
	})
}

// runApproval calls submit, and prints its outcome.
func runApproval(
	ctx context.Context, stdout io.Writer, options Options, collection, name string, submit func(context.Context, *client.Client) (*client.Approval, error),
) error {
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		approval, err := submit(ctx, ledger)
		switch {
		case err != nil:
			return explainApprovalError(err)
		case options.IsJSON:
			return clientjson.WriteLine(stdout, clientjson.DescribeApproval(ctx, ledger, collection, approval))
		case len(approval.WaitingFor) > 0:
			_, err = fmt.Fprintf(stdout, "approved %s at %s; waiting for %s\n", name, approval.Receipt.ID, strings.Join(approval.WaitingFor, ", "))
		case approval.Contract.Version == 0:
			_, err = fmt.Fprintf(stdout, "withdrew the approval of %s at %s\n", name, approval.Receipt.ID)
		case approval.Contract.IsRetired:
			_, err = fmt.Fprintf(stdout, "%s is retired since %s:%d\n", name, collection, approval.Contract.Position)
		default:
			_, err = fmt.Fprintf(stdout, "version %d of %s is installed since %s:%d\n", approval.Contract.Version, name, collection, approval.Contract.Position)
		}
		return errors.Join(err, printProposalHints(ctx, stdout, ledger, collection, approval.Contract))
	})
}

func printProposalHints(ctx context.Context, output io.Writer, ledger *client.Client, collection string, contracts ...client.Contract) error {
	for _, contract := range contracts {
		if hint := clientjson.ExplainProposals(ctx, ledger, collection, &contract); hint != "" {
			if _, err := fmt.Fprintln(output, "hint:", hint); err != nil {
				return err
			}
		}
	}
	return nil
}

func explainApprovalError(err error) error {
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return &OutcomeError{ExitRefused, formatText(refused.Error())}
	}
	unknown, isUnknown := errors.AsType[*client.UnknownError](err)
	switch {
	case !isUnknown:
		return explainOutcome(client.Result{Err: err}, "", nil)
	case unknown.Reason == client.ReasonUnauthorized:
		return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\nAn approval needs a current profile from \"cordon client issue --administer-contracts\".", err)}
	}
	return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s\nIt may have applied; it is harmless to repeat the command.", err, clientjson.ExplainReason(unknown.Reason))}
}

// ListContracts prints the contracts of collection.
func ListContracts(ctx context.Context, stdout io.Writer, options Options, collection string) error {
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		contracts, err := ledger.ListContracts(ctx, collection)
		if err != nil {
			return err
		}
		if options.IsJSON {
			return clientjson.WriteLine(stdout, contracts)
		}
		table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tVERSION\tSHA-256\tSTATE")
		for _, listed := range contracts {
			if listed.Version > 0 {
				fmt.Fprintf(table, "%s\t%d\t%s\t%s at position %d\n", listed.Name, listed.Version, listed.Digest, describeInstallation(&listed), listed.Position)
			}
			for _, proposal := range listed.Proposals {
				fmt.Fprintf(table, "%s\t-\t%s\twaiting for %s\n", listed.Name, proposal.Digest, strings.Join(proposal.WaitingFor, ", "))
			}
		}
		return errors.Join(table.Flush(), printProposalHints(ctx, stdout, ledger, collection, contracts...))
	})
}

// ShowContract prints a contract's state to stderr and a source to stdout: that with digest,
// or else the installed one, or else the only proposed one. It is exact if options.IsRaw.
func ShowContract(ctx context.Context, stdout, stderr io.Writer, options Options, collection, name, digest string) error {
	if options.IsRaw && options.IsJSON {
		return errors.New("--raw excludes --json")
	}
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		shown, err := clientjson.LoadContract(ctx, ledger, collection, name, digest)
		if err != nil {
			return err
		}
		if options.IsJSON {
			return clientjson.WriteLine(stdout, shown)
		}
		printContractState(stderr, shown.Contract, shown.SourceDigest)
		source := []byte(shown.Source)
		if err := script.CheckSourceText(name+".star", source); err != nil {
			fmt.Fprintf(stderr, "warning: this source may run differently from how it is displayed: %v\n", err)
		}
		if !options.IsRaw {
			source = escapeSource(source)
		}
		_, err = stdout.Write(source)
		return err
	})
}

func describeInstallation(installed *client.Contract) string {
	if installed.IsRetired {
		return "retired"
	}
	return "installed"
}

func printContractState(output io.Writer, shown *client.Contract, sourceDigest string) {
	if shown.Version > 0 {
		fmt.Fprintf(output, "version %d, %s, %s at position %d on %s\nfunctions: %s\nprotected prefixes: %q\n", shown.Version, shown.Digest,
			describeInstallation(shown), shown.Position, shown.InstalledAt.Format(time.RFC3339), strings.Join(shown.Functions, ", "), shown.ProtectedPrefixes)
	}
	if len(shown.PurgeablePrefixes) > 0 {
		fmt.Fprintf(output, "purgeable prefixes: %q\n", shown.PurgeablePrefixes)
	}
	for _, proposal := range shown.Proposals {
		fmt.Fprintf(output, "proposal %s, approved by %s\n", proposal.Digest, strings.Join(proposal.ApprovedBy, ", "))
	}
	fmt.Fprintf(output, "source %s:\n", sourceDigest)
}

// escapeSource shows the characters with which another member's source could hide code from its reviewer.
func escapeSource(source []byte) (escaped []byte) {
	for _, character := range strings.ReplaceAll(string(trimByteOrderMark(source)), "\r\n", "\n") {
		if character != '\n' && character != '\t' && clientjson.IsUnprintable(character) {
			escaped = fmt.Appendf(escaped, "<%U>", character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	return escaped
}
