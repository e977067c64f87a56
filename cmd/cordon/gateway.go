package main

import (
	"cmp"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/gateway"
)

func newGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve a client's profile and its users over HTTP and JSON",
		Long: "Serve transactions, queries, contracts and the change feed over HTTP, with one client's profile and key.\n" +
			"Every request needs the bearer token in --token-file, or a user's. /v1/openapi.yaml specifies the interface.",
		Example: "  cordon gateway --as maker-a --token-file gateway.token",
		Args:    cobra.NoArgs,
	}
	var identity clientcli.Options
	var options gateway.Options
	addIdentityFlags(command, &identity)
	flags := command.Flags()
	flags.StringVar(&options.Address, "listen", "127.0.0.1:8470", "`address` to listen on; any but a loopback address needs TLS")
	flags.StringVar(&options.TokenPath, "token-file", "", "`file` of the bearer token, created if absent (default: the profile's name with .token)")
	flags.StringVar(&options.UsersPath, "users", "", "YAML `file` of roles, and of users with tokens or an OpenID Connect provider")
	flags.StringVar(&options.CertificatePath, "tls-cert", "", "PEM `file` of the TLS certificate chain")
	flags.StringVar(&options.KeyPath, "tls-key", "", "PEM `file` of the TLS private key")
	flags.DurationVar(&options.Timeout, "timeout", 15*time.Second, "how long a request waits for the ledger")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.ProfilePath, err = identity.FindProfile(); err != nil {
			return err
		}
		options.TokenPath = cmp.Or(options.TokenPath, strings.TrimSuffix(options.ProfilePath, filepath.Ext(options.ProfilePath))+".token")
		return gateway.Run(command.Context(), options, command.ErrOrStderr())
	}
	return command
}
