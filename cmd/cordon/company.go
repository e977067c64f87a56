package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/storage/durable"
)

// newGroupCommand returns a command that only has subcommands, and fails for an unknown one.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.AddCommand(subcommands...)
	return command
}

// newDirectoryCommand returns a command that runs on the company directory at --dir, and prints the text that run returns.
func newDirectoryCommand(use, summary string, run func(*company.Directory) (string, error)) *cobra.Command {
	var path string
	var getSecrets func() vault.Secrets
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		directory, err := company.OpenWith(path, getSecrets())
		if err != nil {
			return err
		}
		defer directory.Close()
		text, err := run(directory)
		for _, warning := range directory.ListWarnings() {
			command.PrintErrln("Warning:", warning)
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
		}
		return err
	}}
	addRequiredFlag(command, &path, "dir", "the company's `directory`")
	getSecrets = addSecretFlags(command)
	return command
}

func newCompanyCommand() *cobra.Command {
	return newGroupCommand("company", "Provision one company's keys and machines",
		newCompanyInitCommand(), newManifestCommand(), newAddPeerCommand(), newBundleCommand(),
		newReplaceNodeCommand(), newReplaceExecutorCommand(), newFinishReshareCommand(), newUpdateCommand(), newConfirmCommand(),
		newCompanyStatusCommand(), newRecoverCommand(), newCompanyRestoreCommand(), newResumeClientsCommand(), newProtectCommand(),
		newRotateAuthorityCommand(), newRetireAuthorityCommand())
}

func newCompanyInitCommand() *cobra.Command {
	var path, specPath, consortiumName, manifestPath, name, description string
	var protection company.Protection
	var getSecrets func() vault.Secrets
	command := &cobra.Command{Use: "init", Short: "Generate the company's keys in a new directory", Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		spec, err := specfile.Load(specPath)
		consortiumID := company.ComputeConsortiumID(consortiumName)
		if err == nil && manifestPath != "" {
			consortiumID, err = company.ReadConsortiumID(manifestPath)
		}
		if path := protection.RecoveryKeyPath; err == nil && path != "" && durable.IsAbsent(path) {
			if err = keybackup.CreateRecoveryKey(path, strings.TrimSuffix(path, ".key")+".pub", nil); err == nil {
				command.PrintErrf("Created the recovery key %s. Keep it offline, and apart from all backups.\n", path)
			}
		}
		if err == nil {
			protection.Secrets = getSecrets()
			description, err = company.Initialize(path, spec, consortiumID, name, &protection)
		}
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Generated the keys of %s in %s. Next: cordon company manifest\n%s\n", name, path, description)
		}
		return err
	}}
	addRequiredFlag(command, &path, "dir", "new `directory` for the company's secrets")
	addRequiredFlag(command, &specPath, "config", "consortium `file` with all companies and this company's collections")
	command.Flags().StringVar(&consortiumName, "consortium", "", "`name` of the consortium, the same at every company")
	command.Flags().StringVar(&manifestPath, "join", "", "a member's manifest `file`, to join its running consortium")
	command.MarkFlagsOneRequired("consortium", "join")
	command.MarkFlagsMutuallyExclusive("consortium", "join")
	addRequiredFlag(command, &name, "name", "this company's `name`")
	addRecoveryKeyFlag(command, &protection.RecoveryKeyPath)
	command.Flag("secret-key").Usage += "; created if absent"
	getSecrets = addSecretFlags(command)
	return command
}

func newManifestCommand() *cobra.Command {
	var inventoryPath, exchangeDirectory string
	command := newDirectoryCommand("manifest", "Write the company's public manifest and print its fingerprint", func(directory *company.Directory) (string, error) {
		inventory, err := loadOptionalInventory(inventoryPath)
		if err != nil {
			return "", err
		}
		return directory.WriteManifest(inventory, exchangeDirectory)
	})
	command.Flags().StringVar(&inventoryPath, "inventory", "", "the company's inventory `file` (default: keep the published addresses)")
	addExchangeFlag(command, &exchangeDirectory)
	return command
}

// loadOptionalInventory returns nil for an empty path.
func loadOptionalInventory(path string) (inventory *wiring.Inventory, err error) {
	if path != "" {
		inventory, err = wiring.LoadInventory(path)
	}
	return inventory, err
}

func newAddPeerCommand() *cobra.Command {
	var manifestPath, fingerprint, specPath string
	var replacesKeys bool
	command := newDirectoryCommand("add-peer", "Trust another company's manifest", func(directory *company.Directory) (string, error) {
		if err := replaceCollections(directory, specPath); err != nil {
			return "", err
		}
		if replacesKeys {
			name, err := directory.ReplacePeerKeys(manifestPath, fingerprint)
			return "Accepted the new keys of " + name + ". Next: cordon company update", err
		}
		name, err := directory.AddPeer(manifestPath, fingerprint)
		return "Added " + name, err
	})
	addRequiredFlag(command, &manifestPath, "manifest", "the other company's manifest `file`")
	addRequiredFlag(command, &fingerprint, "fingerprint", "its fingerprint in `hex`, confirmed with that company directly")
	command.Flags().StringVar(&specPath, "config", "", "consortium `file` that lists a newly admitted company")
	command.Flags().BoolVar(&replacesKeys, "replace-keys", false, "accept the company's new authority key, and refuse the earlier one")
	return command
}

// replaceCollections loads the consortium file at specPath into directory, unless specPath is empty.
func replaceCollections(directory *company.Directory, specPath string) error {
	if specPath == "" {
		return nil
	}
	spec, err := specfile.Load(specPath)
	if err != nil {
		return err
	}
	return directory.ReplaceCollections(spec)
}

func newBundleCommand() *cobra.Command {
	var inventoryPath string
	var options company.BundleOptions
	command := newDirectoryCommand("bundle", "Write each machine's files, and erase its key from the directory", func(directory *company.Directory) (_ string, err error) {
		if options.Inventory, err = wiring.LoadInventory(inventoryPath); err != nil {
			return "", err
		}
		bundleCount, err := directory.WriteBundles(options)
		return fmt.Sprintf("Bundles in %s: %d. They hold their nodes' keys unencrypted. Next, on each machine: cordon node install", options.OutputDirectory, bundleCount), err
	})
	addRequiredFlag(command, &inventoryPath, "inventory", "the company's inventory `file`")
	addRequiredFlag(command, &options.OutputDirectory, "output", "new `directory` for the bundles")
	command.Flags().StringSliceVar(&options.NodeNames, "node", nil, "bundle only these `nodes` (default: all)")
	command.Flags().StringVar(&options.ReusedConfigPath, "reuse-keys", "", "bundle the node of this earlier configuration `file` again, without data")
	command.Flags().BoolVar(&options.IsDevelopment, "development", false, "skip the nodes' separation checks, to rehearse on one machine")
	command.MarkFlagsMutuallyExclusive("node", "reuse-keys")
	return command
}

func newCollectionCommand() *cobra.Command {
	var exchangeDirectory, specPath string
	propose := newDirectoryCommand("propose", "Send each peer this company's terms of the collections that they share", func(directory *company.Directory) (string, error) {
		if err := replaceCollections(directory, specPath); err != nil {
			return "", err
		}
		return "Proposed. Once the peers' proposals have arrived: cordon collection sign", directory.Propose(exchangeDirectory)
	})
	propose.Flags().StringVar(&specPath, "config", "", "consortium `file` with new or corrected collections")
	sign := newDirectoryCommand("sign", "Check the peers' terms, and sign the descriptors", func(directory *company.Directory) (string, error) {
		return "Signed. Once the peers' signatures have arrived: cordon collection accept", directory.Sign(exchangeDirectory)
	})
	accept := newDirectoryCommand("accept", "Verify every member's signature, and fix the collections", func(directory *company.Directory) (string, error) {
		collections, err := directory.Accept(exchangeDirectory)
		return fmt.Sprintf("Collections accepted: %d. Next: cordon company bundle, or update if the nodes exist", len(collections)), err
	})
	for _, command := range []*cobra.Command{propose, sign, accept} {
		addExchangeFlag(command, &exchangeDirectory)
	}
	return newGroupCommand("collection", "Agree on collections and their keys with other companies", propose, sign, accept,
		newCloseCommand(), newChangeMembersCommand(), newInviteCommand(), newJoinCommand(), newMoveSeatCommand(), newRetainCommand(),
		newRotateKeysCommand(), newAcceptKeysCommand(), newUpgradeCommand())
}

func addExchangeFlag(command *cobra.Command, path *string) {
	addRequiredFlag(command, path, "exchange", "`directory` of the public files to and from other companies")
}

func newClientCommand() *cobra.Command {
	var client provision.ClientSpec
	var scopes []string
	var outputPath string
	var isFixed bool
	issue := newDirectoryCommand("issue", "Write the profile of a new client", func(directory *company.Directory) (string, error) {
		for _, scope := range scopes {
			client.Scopes = append(client.Scopes, company.ParseScope(scope))
		}
		client.Follows = !isFixed && !client.NamesCollection()
		text := "Wrote " + outputPath + "\nIt will learn no later collection."
		if client.Follows {
			text = "Wrote " + outputPath + "\nIt will learn every later collection, until it expires or is revoked."
		}
		return text, directory.IssueClient(client, outputPath)
	})
	addRequiredFlag(issue, &client.Name, "name", "the client's `name`, which its collections' members see")
	addRequiredFlag(issue, &outputPath, "output", "new profile `file`")
	issue.Flags().StringArrayVar(&scopes, "scope", nil, "allow only `COLLECTION[:DEPENDENCY,...]`; repeatable (default: all of the company's collections)")
	issue.Flags().BoolVar(&isFixed, "current-collections", false, "allow no later collection")
	issue.Flags().BoolVar(&client.ReadOnly, "read-only", false, "allow no writes")
	issue.Flags().StringArrayVar(&client.Roles, "role", nil, "a `label` that contracts see in ctx.roles; repeatable")
	issue.Flags().StringArrayVar(&client.Readable, "read", nil, "allow reading the keys under `COLLECTION:PREFIX`, and no others; repeatable")
	issue.Flags().StringArrayVar(&client.Writable, "write", nil, "allow reading and writing the keys under `COLLECTION:PREFIX`, and no others; repeatable")
	issue.Flags().BoolVar(&client.ServesUsers, "serve-users", false, "allow acting for any user with some of these roles and keys, as a gateway does")
	issue.Flags().BoolVar(&client.AdministersContracts, "administer-contracts", false, "allow approving contracts for the company")
	issue.Flags().DurationVar(&client.Lifetime, "lifetime", provision.DefaultCredentialLifetime, "how long the credential is valid")
	return newGroupCommand("client", "Issue, list and revoke client credentials", issue, newClientReissueCommand(),
		newClientListCommand(), newClientRevokeCommand(), newSubmitRevocationCommand())
}
