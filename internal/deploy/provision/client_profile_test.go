package provision_test

import (
	"reflect"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestClientWithoutScopeListsOnlyCurrentCollections(t *testing.T) {
	options := provision.Options{GetAddress: provisiontest.GetUnusedAddress}
	member := require.Value(provision.ProvisionConsortium(newEnvironment(), provisiontest.NewPairSpec(1, 1<<30), options)).Members[0]
	profile := require.Value(member.BuildClientProfile(newEnvironment(), provision.ClientSpec{Name: "0"}, options.GetAddress))
	for index, collection := range member.Directory.Collections {
		var credential wire.Credential
		require.NoError(t, credential.UnmarshalVT(profile.Credentials[index].Credential))
		// The flag covers only the descriptor's dependencies, which are all current supersets.
		if credential.Collection != uint64(collection.ID) || credential.ReadsAllDependencies || !credential.ReadsDescriptorDependencies ||
			len(credential.ReadableDependencies) > 0 || !slices.Equal(collection.Dependencies, collection.Supersets) {
			t.Fatalf("the credential for %q is %v", collection.Name, &credential)
		}
	}
}

func TestProfileOpensWithMaximumDependencyCount(t *testing.T) {
	env := newEnvironment()
	member := provisiontest.NewConsortium(env.Suite, provisiontest.NewPairSpec(1, 1<<30)).Members[0]
	collection := member.Directory.Collections[0]
	collection.Supersets = nil
	for id := range ledger.CollectionID(provision.MaxCollectionCount + ledger.MaxFormat2AddedDependencies) {
		collection.Supersets = append(collection.Supersets, id+1)
	}
	collection.Dependencies = collection.Supersets[:provision.MaxCollectionCount]
	profile := require.Value(member.BuildClientProfile(env, provision.ClientSpec{Name: "0"}, provisiontest.GetUnusedAddress))
	identity, err := submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials)
	require.NoError(t, err)

	const laterID = 1 << 20
	collection.Supersets = append(collection.Supersets, laterID)
	for _, id := range collection.Supersets {
		read := &contract.Transaction{Keys: []contract.Key{{Collection: id}}}
		if isPermitted := identity.FindCredential(collection, read, env.Now) >= 0; isPermitted != (id != laterID) {
			t.Fatalf("dependency %d: isPermitted is %v", id, isPermitted)
		}
	}
}

func TestReissuedWildcardCoversNoLaterCollection(t *testing.T) {
	env, spec := newEnvironment(), provision.Spec{ShardCount: 1, ExecutorFaults: 1, Companies: []string{"a", "b"}}
	spec.Collections = []provision.Collection{{Name: "all", Members: spec.Companies}}
	spec.AddPrivateCollections()
	member := require.Value(provision.ProvisionConsortium(env, spec, provision.Options{GetAddress: provisiontest.GetUnusedAddress})).GetMember(1)
	// The collection all was added after the private one, and after the profile.
	private := member.Directory.FindCollection(member.Directory.ComputeCollectionID("a"))
	private.Format, private.Dependencies = ledger.Format1, nil
	profile := require.Value(member.BuildClientProfile(env, provision.ClientSpec{Name: "app"}, provisiontest.GetUnusedAddress))
	for _, credential := range []*wire.Credential{{}, {Collection: uint64(private.ID), ReadsAllDependencies: true}} {
		credential.Company, credential.PublicKey = 1, require.Value(crypto.DerivePublicKey(profile.SigningSeed))
		profile.Credentials = []*wire.SignedCredential{submission.IssueCredential(require.Value(env.Suite.NewSigner(member.AuthoritySeed)), credential)}
		reissued := require.Value(member.ReissueClientProfile(env, profile, provision.ClientSpec{Name: "app"}, false, provisiontest.GetUnusedAddress))
		require.NoError(t, submission.CheckProfileFormat(reissued))
		if scopes := member.ListScopes(require.Value(member.VerifyCredentials(reissued))); !reflect.DeepEqual(scopes, []provision.Scope{{Collection: "a"}}) {
			t.Errorf("the scopes are %v, expected only a, without a dependency", scopes)
		}
	}
}
