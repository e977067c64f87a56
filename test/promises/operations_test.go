package promises

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// operationRounds names the procedures of the operators' guide.
var operationRounds = []string{
	"update-nodes", "create-collection", "revoke-client", "revoke-client-at-executors", "restore-backup", "rotate-keys",
	"move-seat", "replace-orderer", "replace-filter", "replace-executor",
}

// runOperation performs a procedure of one company while, in the clusters that it does not restart, nodes are down.
func (in *injector) runOperation(name string) {
	company := drawElement(in.random, in.Spec.Companies...)
	directory, err := os.MkdirTemp(getScratchPath(in.Deployment, ""), name)
	require.NoError(in.t, err)
	defer func() { require.NoError(in.t, os.RemoveAll(directory)) }()
	isRevocation := strings.HasPrefix(name, "revoke-client")
	for _, other := range in.Spec.Companies {
		if isRevocation && in.load.revocable[company].Revocation != nil {
			company = other
		}
	}
	if name == "create-collection" && in.hasNewCollection || isRevocation && in.load.revocable[company].Revocation != nil {
		name = "update-nodes"
	}
	// A stopped node loads its update when it starts.
	in.killNodeOfEachTier(func(other string) bool { return other != company || isRevocation })
	cluster := drawElement(in.random, in.ListCompanyNodes(company)...).ID.Cluster()
	switch name {
	case "update-nodes":
		in.updateNodes(company, directory)
	case "create-collection":
		in.createCollection(directory)
	case "revoke-client", "revoke-client-at-executors":
		in.revokeClient(company, directory, name == "revoke-client")
	case "replace-executor":
		in.replaceExecutor(cluster, directory)
	case "rotate-keys":
		in.rotateKeys(company, directory)
	case "move-seat":
		in.moveSeat(company, directory)
	case "replace-orderer":
		in.replaceNode(in.GetNode(cluster.Orderer(in.random.IntN(4))), directory)
	case "replace-filter":
		in.replaceNode(in.GetNode(cluster.Filter(in.random.IntN(2), in.random.IntN(2))), directory)
	case "restore-backup":
		in.restoreBackups(directory, in.GetNode(cluster.Orderer(in.random.IntN(4))), in.GetNode(cluster.Executor(in.random.IntN(3))))
	}
	in.waitForProgress("")
}

// killNodeOfEachTier kills a leader, an executor and a filter in each cluster of the selected companies.
func (in *injector) killNodeOfEachTier(isSelected func(company string) bool) {
	for _, leader := range in.FindClusterLeaders() {
		if cluster := leader.ID.Cluster(); isSelected(leader.Company) {
			in.KillNodes(leader, in.GetNode(cluster.Executor(in.random.IntN(3))), in.GetNode(cluster.Filter(in.random.IntN(2), in.random.IntN(2))))
		}
	}
}

// runAs runs a command, whose words are separated by spaces, on a company's directory.
func (in *injector) runAs(company, format string, arguments ...any) {
	in.t.Helper()
	harness.RunCommand(in.t, append(strings.Fields(fmt.Sprintf(format, arguments...)), "--dir", in.GetCompanyDirectory(company))...)
}

// updateNodes also rotates the company's TLS certificates.
func (in *injector) updateNodes(company, directory string) {
	updates := filepath.Join(directory, company+"-updates")
	in.runAs(company, "company update --output %s", updates)
	harness.RunCommand(in.t, "dev", "apply", "--dir", in.Directory, updates)
}

// newCollection is the name of the collection that createCollection adds.
const newCollection = "b+c"

// createCollection creates b+c, and waits until the collections b and c have adopted it as a dependency.
func (in *injector) createCollection(directory string) {
	in.hasNewCollection = true
	members, specPath := []string{"b", "c"}, filepath.Join(directory, "consortium.yaml")
	spec := fmt.Sprintf("companies: [%s]\nshards: %d\ncheckpoint_bytes: %d\ncollections:\n- members: [b, c]\n",
		strings.Join(in.Spec.Companies, ", "), in.Spec.ShardCount, in.Spec.CheckpointBytes)
	for _, name := range slices.Sorted(maps.Keys(in.load.layout.Members)) {
		if existing := in.load.layout.Members[name]; len(existing) > 1 {
			spec += fmt.Sprintf("- {name: %s, members: [%s]}\n", name, strings.Join(existing, ", "))
		}
	}
	require.NoError(in.t, os.WriteFile(specPath, []byte(spec), 0o600))
	for _, step := range []string{"company manifest", "collection propose --config " + specPath, "collection sign", "collection accept"} {
		for _, member := range members {
			in.runAs(member, "%s --exchange %s", step, directory)
		}
	}
	for _, member := range members {
		in.updateNodes(member, directory)
	}
	in.StartNodes(in.Nodes...)
	for _, member := range members {
		harness.WaitUntil(in.t, func() error {
			if _, isAdopted := auditLog(in.t, in.Deployment, member, member).DependencyHeights[newCollection]; !isAdopted {
				return fmt.Errorf("collection %s has not adopted %s", member, newCollection)
			}
			return nil
		})
	}
}

// revokeClient submits the file that the command wrote if informsOrderers. Otherwise only the executors stop the client.
func (in *injector) revokeClient(company, directory string, informsOrderers bool) {
	path := filepath.Join(directory, "revocation.json")
	in.runAs(company, "client revoke --name revocable --output %s", path)
	if !informsOrderers {
		harness.RemoveCertificateRevocations(in.t, path)
	}
	// The submitting profile must have all of the company's collections, also one that a round has created.
	profilePath := filepath.Join(directory, "operator.json")
	in.runAs(company, "client issue --name operator --read-only --output %s", profilePath)
	operator, err := client.Open(profilePath)
	require.NoError(in.t, err)
	defer func() { _ = operator.Close() }()
	ctx, cancel := context.WithTimeout(in.t.Context(), finalTimeout)
	defer cancel()
	revoked := &revocation{Start: in.load.getTime(), Positions: map[string]uint64{}}
	results, err := operator.SubmitRevocations(ctx, path)
	require.NoError(in.t, err)
	for _, each := range results {
		require.NoError(in.t, each.Err)
		revoked.Positions[each.Collection] = each.Receipt.ID.Position
	}
	revoked.End, in.load.revocable[company].Revocation = in.load.getTime(), revoked
}

func (in *injector) replaceExecutor(cluster ledger.ClusterID, directory string) {
	index := in.random.IntN(3)
	replaced, transcriptPath := in.GetNode(cluster.Executor(index)), filepath.Join(directory, "replacement", "reshare.json")
	in.KillNodes(replaced)
	harness.EraseDisk(in.t, replaced.GetDataDirectory())
	in.runAs(replaced.Company, "company replace-executor --reuse-addresses %s --output %s/replacement", replaced.GetConfigPath(), directory)
	require.NoError(in.t, os.Rename(filepath.Join(directory, "replacement", replaced.Name, "config.json"), replaced.GetConfigPath()))
	for _, offset := range []int{1, 0, 2, 1, 0, 2} {
		harness.RunCommand(in.t, "node", "reshare", "--config", in.GetNode(cluster.Executor((index+offset)%3)).GetConfigPath(), transcriptPath)
	}
	in.runAs(replaced.Company, "company finish-reshare --transcript %s --output %s/filters", transcriptPath, directory)
	harness.RunCommand(in.t, "dev", "apply", "--dir", in.Directory, filepath.Join(directory, "filters"))
	in.StartNodes(replaced)
	in.updateNodes(replaced.Company, directory)
}

// listCollections returns the collections of company that the load uses.
func (in *injector) listCollections(company string) []string {
	return append(in.load.layout.listDependencies(company), company)
}

// rotateKeys rotates the keys of all of company's collections, and waits until each has switched.
func (in *injector) rotateKeys(company, directory string) {
	oldEpochs, members := map[string]uint32{}, in.load.layout.Members["all"]
	for _, collection := range in.listCollections(company) {
		oldEpochs[collection] = in.getKeyEpoch(collection, company)
	}
	for _, member := range members {
		in.runAs(member, "company manifest --exchange %s", directory)
	}
	in.runAs(company, "collection rotate-keys --all --exchange %s", directory)
	for _, member := range members {
		if member != company {
			in.runAs(member, "collection accept-keys --from %s --exchange %s", company, directory)
		}
		in.updateNodes(member, directory)
	}
	harness.WaitUntil(in.t, func() error {
		for collection, oldEpoch := range oldEpochs {
			if in.getKeyEpoch(collection, company) == oldEpoch {
				return fmt.Errorf("collection %s still has key epoch %d", collection, oldEpoch)
			}
		}
		return nil
	})
}

func (in *injector) getKeyEpoch(collection, company string) uint32 {
	return auditLog(in.t, in.Deployment, collection, company).KeyEpoch
}

// moveSeat moves the seat in one of company's collections to its other cluster.
func (in *injector) moveSeat(company, directory string) {
	collection, shard := drawElement(in.random, in.listCollections(company)...), 0
	if in.GetCollectionStatuses(in.FindNode(company + "-s0-orderer0"))[collection].Leader != "" {
		shard = 1
	}
	in.runAs(company, "collection move-seat --collection %s --shard %d", collection, shard)
	in.updateNodes(company, directory)
	in.waitForChanges(company)
}

// waitForChanges waits until the logs have every change that company has approved.
func (in *injector) waitForChanges(company string) {
	harness.WaitUntil(in.t, func() error {
		for _, node := range in.ListActiveNodes() {
			if node.Company != company || !isOrderer(node) {
				continue
			}
			for name, status := range in.GetCollectionStatuses(node) {
				if status.PendingChangeCount > 0 {
					return fmt.Errorf("%s has a pending change in %s", node.Name, name)
				}
			}
		}
		return nil
	})
}

// replaceNode replaces an orderer or a filter.
func (in *injector) replaceNode(replaced local.Node, directory string) {
	output := filepath.Join(directory, "replacement")
	in.KillNodes(replaced)
	in.runAs(replaced.Company, "company replace-node --reuse-addresses %s --output %s", replaced.GetConfigPath(), output)
	if isOrderer(replaced) {
		harness.RunCommand(in.t, "dev", "apply", "--dir", in.Directory, output)
		harness.EraseDisk(in.t, replaced.GetDataDirectory())
	}
	require.NoError(in.t, os.Rename(filepath.Join(output, replaced.Name, "config.json"), replaced.GetConfigPath()))
	in.StartNodes(replaced)
	if !isOrderer(replaced) {
		harness.RunCommand(in.t, "dev", "apply", "--dir", in.Directory, output)
	}
	in.waitForChanges(replaced.Company)
}

// restoreBackups returns nodes to their state of a second ago.
func (in *injector) restoreBackups(directory string, nodes ...local.Node) {
	for _, node := range nodes {
		harness.RunCommand(in.t, "node", "backup", "--config", node.GetConfigPath(), "--output", filepath.Join(directory, node.Name))
	}
	time.Sleep(minFaultDuration)
	in.KillNodes(nodes...)
	for _, node := range nodes {
		harness.EraseDisk(in.t, node.GetDataDirectory())
		harness.RunCommand(in.t, "node", "restore", "--config", node.GetConfigPath(), filepath.Join(directory, node.Name))
	}
	in.LaunchNodes(nodes...)
}
