package clientcli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"pinegate.example/cordon/client"
)

// ListDependentContracts prints each installed contract of collections, and the lines of its source that quote dependency.
func ListDependentContracts(ctx context.Context, stdout io.Writer, options Options, dependency string, collections []string) error {
	return options.runWithClient(ctx, func(ctx context.Context, ledger *client.Client) error {
		table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintf(table, "COLLECTION\tCONTRACT\tLINES WITH %q\n", dependency)
		for _, collection := range collections {
			contracts, err := ledger.ListContracts(ctx, collection)
			if err != nil {
				return fmt.Errorf("list the contracts of %q: %w", collection, err)
			}
			for _, listed := range slices.DeleteFunc(contracts, func(listed client.Contract) bool { return listed.Version == 0 }) {
				installed, err := ledger.GetContract(ctx, collection, listed.Name)
				if err != nil {
					return err
				}
				fmt.Fprintf(table, "%s\t%s\t%s\n", collection, listed.Name, formatQuotingLines(string(installed.Source), dependency))
			}
		}
		return table.Flush()
	})
}

func formatQuotingLines(source, text string) string {
	var numbers []string
	for index, line := range strings.Split(source, "\n") {
		if strings.Contains(line, `"`+text+`"`) || strings.Contains(line, "'"+text+"'") {
			numbers = append(numbers, strconv.Itoa(index+1))
		}
	}
	return cmp.Or(strings.Join(numbers, ", "), "none, but it may compute the name")
}
