package provision_test

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestClientWithoutScopeListsOnlyCurrentCollections(t *testing.T) {
	options := provision.Options{GetAddress: provisiontest.GetUnusedAddress}
	member := require.Value(provision.ProvisionConsortium(newEnvironment(), provisiontest.NewPairSpec(1, 1<<30), options)).Members[0]
	profile := require.Value(member.BuildClientProfile(newEnvironment(), provision.ClientSpec{Name: "0"}, options.GetAddress))
	for index, collection := range member.Directory.Collections {
		var credential wire.Credential
		require.NoError(t, credential.UnmarshalVT(profile.Credentials[index].Credential))
		isSameID := func(a uint64, b ledger.CollectionID) bool { return a == uint64(b) }
		if !isSameID(credential.Collection, collection.ID) || credential.ReadsAllDependencies ||
			!slices.EqualFunc(credential.ReadableDependencies, collection.Supersets, isSameID) {
			t.Fatalf("the credential for %q is %v", collection.Name, &credential)
		}
	}
}
