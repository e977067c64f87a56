package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/deploy/company"
)

func newClientListCommand() *cobra.Command {
	var isJSON bool
	command := newDirectoryCommand("list", "Print the clients that the company directory issued", func(directory *company.Directory) (string, error) {
		clients, err := directory.ListClients()
		if err != nil {
			return "", err
		}
		if isJSON {
			encoded, err := json.Marshal(append([]company.IssuedClient{}, clients...))
			return string(encoded), err
		}
		return formatClients(clients)
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print a JSON array")
	return command
}

func formatClients(clients []company.IssuedClient) (string, error) {
	formatDate := func(moment time.Time) string {
		if moment.IsZero() {
			return "-"
		}
		return moment.Format(time.DateOnly)
	}
	rows := []string{"NAME\tACCESS\tSCOPE\tROLE\tISSUED\tEXPIRES\tREVOKED\tKEY"}
	for _, client := range clients {
		access := "read-write"
		if client.ReadOnly {
			access = "read-only"
		} else if client.AdministersContracts {
			access = "contracts"
		}
		if len(client.Readable)+len(client.Writable) > 0 {
			access += ",prefixes"
		}
		if client.ServesUsers {
			access += ",users"
		}
		if client.IsFollower(time.Now()) {
			access += ",follows"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%q\t%s\t%s\t%s\t%s", cmp.Or(client.Name, "?"), access, cmp.Or(strings.Join(client.Scopes, " "), "*"),
			client.Role, formatDate(client.IssuedAt), formatDate(client.ExpiresAt), formatDate(client.RevokedAt), client.Key))
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, err := fmt.Fprint(table, strings.Join(rows, "\n"))
	err = cmp.Or(err, table.Flush())
	return text.String(), err
}

func newClientRevokeCommand() *cobra.Command {
	var names, keys, profilePaths []string
	var outputPath string
	command := newDirectoryCommand("revoke", "Sign the revocation of clients", func(directory *company.Directory) (string, error) {
		profileKeys, err := directory.RecordProfiles(profilePaths)
		if err != nil {
			return "", err
		}
		clients, err := directory.RevokeClients(names, append(keys, profileKeys...), outputPath)
		if err != nil {
			return "", err
		}
		unknownKeys, err := directory.ListUnknownKeys(clients)
		if len(unknownKeys) > 0 {
			return "", clientcli.NewUnknownKeysError(outputPath, unknownKeys)
		}
		var text strings.Builder
		for _, client := range clients {
			fmt.Fprintf(&text, "%s  %s\n", client.Key, cmp.Or(client.Name, "(a profile of the development deployment)"))
		}
		return fmt.Sprintf("%sWrote %s. These clients work until it is submitted: cordon client submit-revocation", &text, outputPath), err
	})
	command.Flags().StringSliceVar(&names, "name", nil, "revoke every client with one of these `names`")
	command.Flags().StringSliceVar(&keys, "key", nil, "revoke the clients with these public `keys`, in hexadecimal")
	command.Flags().StringArrayVar(&profilePaths, "profile", nil, "revoke the client with this profile `file`; repeatable")
	command.MarkFlagsOneRequired("name", "key", "profile")
	addRequiredFlag(command, &outputPath, "output", "new `file` for the signed revocation")
	return command
}

func newSubmitRevocationCommand() *cobra.Command {
	var options clientcli.Options
	command := &cobra.Command{
		Use:   "submit-revocation FILE",
		Short: "Submit the file from \"cordon client revoke\" to every collection of the company",
		Long: "Submit a signed revocation with any other profile that has all collections, also a read-only one. It is harmless to repeat.\n" +
			"Exit codes: 0 in effect in every collection, 5 not confirmed in some, 1 other errors.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return clientcli.SubmitRevocations(command.Context(), command.OutOrStdout(), options, arguments[0])
		},
	}
	addIdentityFlags(command, &options)
	command.Flags().DurationVar(&options.Timeout, "timeout", 30*time.Second, "how long to retry before giving up")
	return command
}
